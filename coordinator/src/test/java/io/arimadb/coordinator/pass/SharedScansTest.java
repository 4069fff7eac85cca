package io.arimadb.coordinator.pass;

import static io.arimadb.coordinator.pass.RecordedPasses.createTask;
import static io.arimadb.coordinator.pass.RecordedPasses.getSums;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.kernel.DerivativeOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedScansTest {
    private static final long DIGEST = 7;
    private static final String QUEUE_KEY = Priority.INTERACTIVE.toQueueKey("analyst");

    private final SharedScans scans = new SharedScans();
    private final RecordedPasses passes = new RecordedPasses();

    @Test
    void runningTasksAreNotStartedAgain() {
        var first = startPass(createTask(0.1), createTask(0.2));
        var second = startPass(createTask(0.2), createTask(0.3), createTask(0.1));
        var third = startPass(createTask(0.3), createTask(0.1));

        assertThat(passes.listCoefficients()).containsExactly(List.of(0.1, 0.2), List.of(0.3));
        passes.completeAllPasses();
        assertThat(getSums(first)).containsExactly(0.1, 0.2);
        assertThat(getSums(second)).containsExactly(0.2, 0.3, 0.1);
        assertThat(getSums(third)).containsExactly(0.3, 0.1);
    }

    @Test
    void resultDoesNotOutliveItsPass() {
        var _ = startPass(createTask(0.1));
        passes.completePass(0);

        assertThat(startPass(createTask(0.1))).isNotDone();
        assertThat(passes.listCoefficients()).hasSize(2);
    }

    @Test
    void otherChunksInputsAndPrioritiesAreNotShared() {
        var _ = startPass(createTask(0.1));
        var _ = scans.startPass(DIGEST + 1, QUEUE_KEY, List.of(createTask(0.1)), passes::startPass);
        var _ = scans.startPass(
                DIGEST, Priority.BATCH.toQueueKey("analyst"), List.of(createTask(0.1)), passes::startPass);
        var _ = startPass(new PassTask(createTask(0.1).task(), List.of(new double[] {1})));

        assertThat(passes.listCoefficients()).hasSize(4);
    }

    @Test
    void anotherUserJoinsOnlyAQueueWithFewPasses() {
        String otherKey = Priority.INTERACTIVE.toQueueKey("other");
        var _ = startPass(createTask(0.1));
        var _ = scans.startPass(DIGEST, otherKey, List.of(createTask(0.1)), passes::startPass);
        assertThat(passes.listCoefficients()).hasSize(1);

        var _ = startPass(createTask(0.2));
        var _ = startPass(createTask(0.3));
        var _ = scans.startPass(DIGEST, otherKey, List.of(createTask(0.1)), passes::startPass);
        assertThat(passes.listCoefficients()).hasSize(4);
    }

    @Test
    void passWithASlowTaskIsNotShared() {
        var _ = startPass(createTask(0.1), createTask(0.2, DerivativeOrder.HESSIAN));
        var _ = startPass(createTask(0.1));

        assertThat(passes.listCoefficients()).hasSize(2);
    }

    @Test
    void slowTaskGetsItsOwnPassWhileAnotherScansTheSameChunks() {
        var _ = startPass(createTask(0.1));
        var mixed = startPass(createTask(0.2, DerivativeOrder.HESSIAN), createTask(0.3), createTask(0.1));
        var joiner = startPass(createTask(0.3));

        assertThat(passes.listCoefficients()).containsExactly(List.of(0.1), List.of(0.3), List.of(0.2));
        passes.completePass(1);
        assertThat(getSums(joiner)).containsExactly(0.3);
        passes.completeAllPasses();
        assertThat(getSums(mixed)).containsExactly(0.2, 0.3, 0.1);
    }

    @Test
    void searchRunsItsOwnPassIfTheOtherIsCanceledOrFails() {
        var canceled = startPass(createTask(0.1));
        var _ = startPass(createTask(0.2));
        var firstJoiner = startPass(createTask(0.1));
        var secondJoiner = startPass(createTask(0.2));

        canceled.cancel(true);
        passes.getResult(1).setException(new IllegalStateException("the other search's failure"));

        assertThat(passes.listCoefficients()).hasSize(4);
        passes.completeAllPasses();
        assertThat(getSums(firstJoiner)).containsExactly(0.1);
        assertThat(getSums(secondJoiner)).containsExactly(0.2);
    }

    @Test
    void cancelingASearchEndsOnlyItsOwnPass() {
        var first = startPass(createTask(0.1));
        startPass(createTask(0.1), createTask(0.2)).cancel(true);

        assertThat(passes.listCoefficients()).hasSize(2);
        assertThat(passes.getResult(0)).isNotDone();
        assertThat(passes.getResult(1)).isCancelled();
        passes.completePass(0);
        assertThat(getSums(first)).containsExactly(0.1);
    }

    private ListenableFuture<PassResult> startPass(PassTask... tasks) {
        return scans.startPass(DIGEST, QUEUE_KEY, List.of(tasks), passes::startPass);
    }
}
