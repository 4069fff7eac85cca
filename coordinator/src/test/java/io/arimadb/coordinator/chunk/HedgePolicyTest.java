package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.chunk.HedgePolicy.Work;
import io.arimadb.rpc.scheduler.JobState;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgePolicyTest {
    /** A job in which one attempt is still running. */
    private static final class LastAttemptState implements JobState {
        @Override
        public Set<Integer> getAvoidedWorkerIds() {
            return Set.of();
        }

        @Override
        public void clearAvoidedWorkers() {}

        @Override
        public int getTimelyWorkerCount() {
            return 1;
        }

        @Override
        public int getHedgeRoundCount() {
            return 0;
        }

        @Override
        public void postponeAssignment(ArimadbException cause) {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tinyCompletedAttemptDoesNotPostponeTheHedgeOfALargeOne(boolean includesBuild) {
        HedgePolicy policy = new HedgePolicy();
        policy.recordCompletion(
                createWork(10, includesBuild), Duration.ofMillis(20).toNanos());

        long delayNanos = policy.getDelayNanos(createWork(1 << 20, includesBuild), new LastAttemptState());

        assertThat(delayNanos)
                .isGreaterThan(policy.getDelayNanos(createWork(10, includesBuild), new LastAttemptState()))
                .isLessThan(Duration.ofSeconds(30).toNanos());
    }

    private static Work createWork(long rowCount, boolean includesBuild) {
        return new Work(rowCount, includesBuild ? rowCount : 0, 0, WorkerSpeeds.Estimate.UNKNOWN);
    }
}
