package io.arimadb.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.GuardedTask;
import io.arimadb.model.draw.DrawWarmUp;
import io.arimadb.model.kernel.KernelWarmUp;
import io.arimadb.model.likelihood.filter.FilterWarmUp;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.worker.chunk.ChunkStore;
import io.arimadb.worker.chunk.GapWarmUp;
import io.arimadb.worker.chunk.RedistributionWarmUp;
import io.arimadb.worker.chunk.SearchActivity;
import io.arimadb.worker.series.SeriesWarmUp;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares code and memory for searches on background threads, which pause while the worker sorts or searches. */
final class WorkerWarmUp implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmUp.class);
    private static final long MIN_BLOCK_BYTES = 16 << 20;
    private static final long MIN_REDISTRIBUTION_BLOCK_BYTES = 48 << 20;
    private static final long MIN_FILTER_BLOCK_BYTES = 48 << 20;
    private static final long MIN_GAP_BLOCK_BYTES = 96 << 20;
    private static final long MIN_SERIES_BLOCK_BYTES = 256 << 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Longer than the usual interval between the calls of one search. */
    private static final Duration CODE_IDLE_DURATION = Duration.ofMillis(300);

    /** The reserve is refilled after every cold search, so it also waits out the interval between two searches. */
    private static final Duration MEMORY_IDLE_DURATION = Duration.ofSeconds(1);

    private interface Step {
        void run() throws InterruptedException;

        default Step andThen(Step next) {
            return () -> {
                run();
                next.run();
            };
        }
    }

    private final LongSupplier expectedBlockBytes;
    private final List<Thread> threads;

    /** Each step starts once {@code expectedBlockBytes} is large enough for it to pay. */
    WorkerWarmUp(
            LongSupplier expectedBlockBytes,
            SearchActivity activity,
            ChunkStore store,
            RedistributionWarmUp redistribution,
            WorkerDirectory peers) {
        this.expectedBlockBytes = expectedBlockBytes;
        KernelWarmUp.IdleWait idleWait = () -> activity.waitUntilIdle(CODE_IDLE_DURATION);
        Thread kernelThread = startStep(
                "Kernel", MIN_BLOCK_BYTES, () -> KernelWarmUp.compileKernels(SummaryTask::warmUpLoops, idleWait));
        // Every search needs the kernels, and after a restart it needs little else. So they get a single core first.
        Step kernelWait = Runtime.getRuntime().availableProcessors() == 1 ? kernelThread::join : () -> {};
        CountDownLatch redistributionEnd = new CountDownLatch(1);
        Thread gapThread = startStep("Gap", MIN_FILTER_BLOCK_BYTES, () -> {
            redistributionEnd.await();
            FilterWarmUp.compileSparseLoops(idleWait);
            waitForBlocks(MIN_GAP_BLOCK_BYTES);
            try (GapWarmUp gaps = new GapWarmUp(redistribution.budget(), idleWait)) {
                gaps.runSearch();
            }
        });
        threads = List.of(
                kernelThread,
                gapThread,
                startStep("Memory", MIN_BLOCK_BYTES, kernelWait.andThen(() -> maintainMemoryReserve(store, activity))),
                startStep("Redistribution", MIN_REDISTRIBUTION_BLOCK_BYTES, kernelWait.andThen(() -> {
                    try {
                        redistribution.runRounds(idleWait);
                    } finally {
                        redistributionEnd.countDown();
                    }
                    LOGGER.info("Redistribution warm-up finished");
                    redistribution.connectToPeers(idleWait, peers);
                })),
                startStep("Draw", MIN_BLOCK_BYTES, kernelWait.andThen(() -> DrawWarmUp.runRounds(idleWait))),
                startStep("Filter", MIN_FILTER_BLOCK_BYTES, () -> FilterWarmUp.compileLoops(idleWait)),
                startStep("Series", MIN_SERIES_BLOCK_BYTES, () -> {
                    gapThread.join();
                    SeriesWarmUp.runSearches(idleWait, redistribution.budget());
                }));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    /** Runs until the thread is interrupted. */
    private static void maintainMemoryReserve(ChunkStore store, SearchActivity activity) throws InterruptedException {
        GuardedTask growth = new GuardedTask("memory reserve", () -> {
            do {
                activity.waitUntilIdle(MEMORY_IDLE_DURATION);
            } while (store.growMemoryReserve());
        });
        while (true) {
            growth.run();
            Thread.sleep(MEMORY_IDLE_DURATION);
        }
    }

    private void waitForBlocks(long minBlockBytes) throws InterruptedException {
        while (expectedBlockBytes.getAsLong() < minBlockBytes) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Thread startStep(String name, long minBlockBytes, Step step) {
        return Thread.ofPlatform().name("warm-up-" + name).daemon().start(() -> {
            try {
                waitForBlocks(minBlockBytes);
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
