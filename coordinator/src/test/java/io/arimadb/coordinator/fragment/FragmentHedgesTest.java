package io.arimadb.coordinator.fragment;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.scheduler.Attempt;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FragmentHedgesTest {
    private static final long ELAPSED_NANOS = Duration.ofSeconds(6).toNanos();

    @Test
    void hedgesOnlyOnAnIdleWorkerWhileMostAreSlow() {
        FragmentHedges hedges = new FragmentHedges();
        hedges.setLiveWorkers(Set.of(1, 2, 3));
        hedges.recordSuccess(Duration.ofSeconds(1).toNanos());

        assertThat(hedges.getDelayNanos(1, ELAPSED_NANOS, () -> false)).isLessThan(ELAPSED_NANOS);
        assertThat(hedges.getDelayNanos(2, ELAPSED_NANOS, () -> false)).isEqualTo(Attempt.NO_HEDGE);
        assertThat(hedges.getDelayNanos(2, ELAPSED_NANOS, () -> true)).isLessThan(ELAPSED_NANOS);
    }
}
