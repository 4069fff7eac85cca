package io.arimadb.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.kernel.KernelWarmUp;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.worker.chunk.ChunkStore;
import io.arimadb.worker.chunk.RedistributionWarmUp;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares code and memory for long series on background threads, which pause while the worker sorts or searches. */
final class WorkerWarmUp implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmUp.class);
    private static final long MIN_BLOCK_BYTES = 16 << 20;
    private static final long MIN_REDISTRIBUTION_BLOCK_BYTES = 48 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private interface Step {
        void run() throws InterruptedException;
    }

    private final LongSupplier expectedBlockBytes;
    private final List<Thread> threads;

    /** Each step starts once {@code expectedBlockBytes} is large enough for it to pay. */
    WorkerWarmUp(
            LongSupplier expectedBlockBytes,
            ChunkStore store,
            RedistributionWarmUp redistribution,
            WorkerDirectory peers) {
        this.expectedBlockBytes = expectedBlockBytes;
        threads = List.of(
                startStep(
                        "Kernel",
                        MIN_BLOCK_BYTES,
                        () -> KernelWarmUp.compileKernels(SummaryTask::warmUpLoops, store::waitUntilIdle)),
                startStep("Memory", MIN_BLOCK_BYTES, store::maintainMemoryReserve),
                startStep(
                        "Redistribution",
                        MIN_REDISTRIBUTION_BLOCK_BYTES,
                        () -> redistribution.runRounds(store, peers)));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private Thread startStep(String name, long minBlockBytes, Step step) {
        return Thread.ofPlatform().name("warm-up-" + name).daemon().start(() -> {
            try {
                while (expectedBlockBytes.getAsLong() < minBlockBytes) {
                    Thread.sleep(POLL_INTERVAL);
                }
                step.run();
                LOGGER.info("{} warm-up finished", name);
            } catch (ArimadbException e) {
                LOGGER.info("{} warm-up stopped: {}", name, e.getMessage());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }
}
