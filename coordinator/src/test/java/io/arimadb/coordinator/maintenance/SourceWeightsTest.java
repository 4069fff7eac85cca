package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SourceWeightsTest {
    private final SourceWeights weights = new SourceWeights();

    /** Three replicas share their readers. A latency is in proportion to the share, and worker 0 is three times as slow. */
    @Test
    void givesASlowSourceFewerReadersUntilItRecovers() {
        assertThat(runReports(3)).isBetween(0.15, 0.2);
        assertThat(runReports(1)).isBetween(0.32, 0.34);
    }

    /** Returns the final share of worker 0. */
    private double runReports(double slowdown) {
        double share = 0;
        for (int report = 0; report < 100; report++) {
            share = weights.getWeight(0) / (weights.getWeight(0) + weights.getWeight(1) + weights.getWeight(2));
            float otherLatency = (float) (3 * (1 - share) / 2);
            weights.addLatencies(Map.of(0, (float) (3 * share * slowdown), 1, otherLatency, 2, otherLatency));
        }
        return share;
    }
}
