package io.arimadb.coordinator.pass;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.common.Memo;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.TaskResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PassBatcherTest {
    private static final Duration NEVER = Duration.ofHours(1);
    private static final RecurrenceTask SUMS = RecurrenceTask.of(
            new Recurrence(Order.of(0, 1, 1), new double[] {-0.999}, DerivativeOrder.GRADIENT), 1000, Seeding.LANES);
    private static final RecurrenceTask STATES = SUMS.withOutput(Output.END_STATE);

    private final BlockingQueue<StartedPass> passes = new LinkedBlockingQueue<>();
    private final ExecutorService fits = Executors.newVirtualThreadPerTaskExecutor();

    private final AtomicInteger contentionCheckCount = new AtomicInteger();
    private volatile int contendedCheckLimit;

    private record StartedPass(List<PassTask> tasks, SettableFuture<PassResult> result) {
        void completeAfterCheck(RecurrenceTask... expectedTasks) {
            assertThat(tasks).extracting(PassTask::task).containsExactly(expectedTasks);
            result.set(new PassResult(
                    tasks.stream()
                            .map(_ -> new TaskResult(new double[0], List.of()))
                            .toList(),
                    new PassReport(1, 1000, 0, Duration.ZERO)));
        }
    }

    @AfterEach
    void stopFits() {
        fits.shutdownNow();
    }

    @Test
    void fitsWithAndWithoutPreparationShareOneScan() throws InterruptedException {
        startFits(NEVER, List.of(List.of(SUMS), List.of(STATES, SUMS), List.of(STATES, SUMS)));
        passes.take().completeAfterCheck(STATES, STATES);
        passes.take().completeAfterCheck(SUMS, SUMS, SUMS);
    }

    @Test
    void scanStartsWhenAFailedPreparationEndsItsFit() throws InterruptedException {
        startFits(NEVER, List.of(List.of(SUMS), List.of(STATES, SUMS)));
        passes.take().result().setException(new IllegalStateException("the pass failed"));
        passes.take().completeAfterCheck(SUMS);
    }

    @Test
    void scanOutlastsItsTimeoutOnlyDuringAPreparation() throws InterruptedException {
        PassBatcher batcher = startFits(Duration.ofMillis(1), List.of(List.of(STATES)));
        StartedPass preparation = passes.take();
        // The third participant never has a task.
        batcher.addParticipant();
        batcher.addParticipant();
        fits.execute(() -> runFit(batcher, List.of(SUMS)));
        assertThat(passes.poll(100, TimeUnit.MILLISECONDS)).isNull();
        preparation.completeAfterCheck(STATES);
        passes.take().completeAfterCheck(SUMS);
    }

    @Test
    void scanOutlastsItsTimeoutWhileAnotherFitWaitsForASummary() throws InterruptedException {
        PassBatcher batcher = startFits(Duration.ofMillis(1), List.of());
        batcher.addParticipant();
        batcher.addParticipant();
        StartedPass earlyPass = batcher.callSummary(() -> {
            fits.execute(() -> runFit(batcher, List.of(SUMS)));
            Blocking.sleep(Duration.ofMillis(100));
            return passes.poll();
        });
        assertThat(earlyPass).isNull();
        passes.take().completeAfterCheck(SUMS);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 3", "1000, 5"})
    void contendedWorkersRestartTheTimeoutAFewTimes(int contendedCount, int expectedTimeoutCount)
            throws InterruptedException {
        contendedCheckLimit = contendedCount;
        PassBatcher batcher = startFits(Duration.ofMillis(1), List.of());
        batcher.addParticipant();
        batcher.addParticipant();
        fits.execute(() -> runFit(batcher, List.of(SUMS)));
        passes.take().completeAfterCheck(SUMS);
        assertThat(contentionCheckCount).hasValue(expectedTimeoutCount);
    }

    @Test
    void fitThatWaitsForTheMemoOfAnotherDoesNotDelayItsScan() throws InterruptedException {
        PassBatcher batcher = startFits(NEVER, List.of());
        Memo<TaskResult> memo = new Memo<>();
        batcher.addParticipant();
        batcher.addParticipant();
        for (int i = 0; i < 2; i++) {
            fits.execute(() -> memo.get(() -> batcher.runTask(new PassTask(SUMS, List.of()), _ -> {})));
        }

        passes.take().completeAfterCheck(SUMS);
    }

    @Test
    void lateFitRunsItsRoundAtOnceAndThenWaitsForTheOthers() throws InterruptedException {
        PassBatcher batcher = startFits(NEVER, List.of(List.of(SUMS, SUMS)));
        StartedPass earlyPass = passes.take();
        batcher.addParticipant();
        fits.execute(() -> runFit(batcher, List.of(SUMS, SUMS)));

        passes.take().completeAfterCheck(SUMS);
        earlyPass.completeAfterCheck(SUMS);
        passes.take().completeAfterCheck(SUMS, SUMS);
    }

    @Test
    void scanOutlastsItsTimeoutDuringTheScanOfAnEarlierRound() throws InterruptedException {
        PassBatcher batcher = startFits(Duration.ofMillis(1), List.of(List.of(SUMS)));
        StartedPass earlyPass = passes.take();
        batcher.addParticipant();
        fits.execute(() -> runFit(batcher, List.of(SUMS, SUMS)));
        passes.take().completeAfterCheck(SUMS);

        assertThat(passes.poll(100, TimeUnit.MILLISECONDS)).isNull();
        earlyPass.completeAfterCheck(SUMS);
        passes.take().completeAfterCheck(SUMS);
    }

    private PassBatcher startFits(Duration collectionTimeout, List<List<RecurrenceTask>> tasksByFit) {
        PassBatcher batcher = new PassBatcher(
                tasks -> {
                    StartedPass pass = new StartedPass(tasks, SettableFuture.create());
                    passes.add(pass);
                    return pass.result();
                },
                collectionTimeout,
                true,
                () -> contentionCheckCount.incrementAndGet() <= contendedCheckLimit);
        tasksByFit.forEach(_ -> batcher.addParticipant());
        tasksByFit.forEach(tasks -> fits.execute(() -> runFit(batcher, tasks)));
        return batcher;
    }

    private static void runFit(PassBatcher batcher, List<RecurrenceTask> tasks) {
        try {
            tasks.forEach(task -> batcher.runTask(new PassTask(task, List.of()), _ -> {}));
        } finally {
            batcher.removeParticipant();
        }
    }
}
