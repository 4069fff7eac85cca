package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static io.arimadb.coordinator.pass.RecordedPasses.createTask;
import static io.arimadb.coordinator.pass.RecordedPasses.getSums;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.rpc.scheduler.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ScanQueueTest implements Clock {
    private static final long DIGEST = 7;
    private static final ScanQueue.Key KEY = new ScanQueue.Key(1, Priority.INTERACTIVE);

    private final List<SettableFuture<?>> timers = new ArrayList<>();
    private final ScanQueue queue = new ScanQueue(this, directExecutor());
    private final RecordedPasses passes = new RecordedPasses();

    @BeforeEach
    void startMaxRunningPasses() {
        var _ = startPass(DIGEST, 0.1);
        var _ = startPass(DIGEST, 0.2);
        assertThat(passes.listCoefficients()).hasSize(ScanQueue.MAX_RUNNING_COUNT);
    }

    @Test
    void waitingScansOfTheSameChunksRunAsOnePassInArrivalOrder() {
        var first = startPass(DIGEST, 0.3);
        var otherVersion = startPass(DIGEST + 1, 0.4);
        var second = startPass(DIGEST, 0.5);
        assertThat(passes.listCoefficients()).hasSize(2);

        passes.completePass(0);
        assertThat(passes.listCoefficients()).hasSize(3).endsWith(List.of(0.3, 0.5));
        passes.completePass(2);
        assertThat(passes.listCoefficients()).hasSize(4).endsWith(List.of(0.4));
        passes.completePass(3);

        assertThat(getSums(first)).containsExactly(0.3);
        assertThat(getSums(second)).containsExactly(0.5);
        assertThat(getSums(otherVersion)).containsExactly(0.4);
    }

    @Test
    void mergedPassHasAtMostTheMaxTaskCount() {
        var _ = startPass(DIGEST, 0.3);
        var _ = queue.startPass(
                KEY, DIGEST, Collections.nCopies(PassBatcher.MAX_TASK_COUNT, createTask(0.4)), passes::startPass);

        passes.completePass(0);

        assertThat(passes.listCoefficients()).hasSize(3).endsWith(List.of(0.3));
    }

    @Test
    void otherTablesAndPrioritiesDoNotWait() {
        var _ = queue.startPass(
                new ScanQueue.Key(2, Priority.INTERACTIVE), DIGEST, List.of(createTask(0.3)), passes::startPass);
        var _ = queue.startPass(
                new ScanQueue.Key(1, Priority.BATCH), DIGEST, List.of(createTask(0.4)), passes::startPass);

        assertThat(passes.listCoefficients()).hasSize(4);
    }

    @Test
    void scanWithASlowTaskIsNotAccepted() {
        assertThat(ScanQueue.acceptsTasks(List.of(createTask(0.3)))).isTrue();
        assertThat(ScanQueue.acceptsTasks(List.of(createTask(0.3), createTask(0.4, DerivativeOrder.HESSIAN))))
                .isFalse();
    }

    @Test
    void scanStartsAtItsTimeoutAndOnlyOnce() {
        var scan = startPass(DIGEST, 0.3);

        List.copyOf(timers).forEach(timer -> timer.set(null));
        assertThat(passes.listCoefficients()).hasSize(3);
        passes.completeAllPasses();

        assertThat(passes.listCoefficients()).hasSize(3);
        assertThat(getSums(scan)).containsExactly(0.3);
    }

    @Test
    void canceledScanDoesNotStart() {
        startPass(DIGEST, 0.3).cancel(true);
        var _ = startPass(DIGEST, 0.4);

        passes.completeAllPasses();

        assertThat(passes.listCoefficients()).hasSize(3).endsWith(List.of(0.4));
    }

    @Test
    void mergedScanRunsItsOwnPassIfTheFirstIsCanceled() {
        var first = startPass(DIGEST, 0.3);
        var canceled = startPass(DIGEST, 0.4);
        var last = startPass(DIGEST, 0.5);
        passes.completePass(0);

        canceled.cancel(true);
        assertThat(passes.getResult(2)).isNotDone();
        first.cancel(true);

        assertThat(passes.getResult(2)).isCancelled();
        assertThat(passes.listCoefficients()).hasSize(4).endsWith(List.of(0.5));
        passes.completePass(3);
        assertThat(getSums(last)).containsExactly(0.5);
    }

    @Test
    void passThatFailsToStartReleasesItsSlot() {
        var failed = queue.startPass(KEY, DIGEST + 1, List.of(createTask(0.3)), _ -> {
            throw new IllegalStateException("cannot start");
        });
        var _ = startPass(DIGEST, 0.4);

        passes.completePass(0);

        assertThat(failed.exceptionNow()).hasMessage("cannot start");
        assertThat(passes.listCoefficients()).hasSize(3).endsWith(List.of(0.4));
    }

    @Override
    public long getNanos() {
        return 0;
    }

    @Override
    public ListenableFuture<?> startTimer(long delayNanos) {
        timers.add(SettableFuture.create());
        return timers.getLast();
    }

    private ListenableFuture<PassResult> startPass(long digest, double coefficient) {
        return queue.startPass(KEY, digest, List.of(createTask(coefficient)), passes::startPass);
    }
}
