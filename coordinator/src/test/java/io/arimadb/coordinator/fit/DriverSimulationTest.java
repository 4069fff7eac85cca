package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import org.junit.jupiter.api.Test;

class DriverSimulationTest {
    private static final int SEED_COUNT = 300;

    @Test
    void searchesSurviveLostDriversAndLeaders() {
        Multiset<DriverSimulation.Event> events = EnumMultiset.create(DriverSimulation.Event.class);
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            try {
                events.addAll(new DriverSimulation(seed).runTicks());
            } catch (AssertionError e) {
                throw new AssertionError("seed %d failed: %s".formatted(seed, e.getMessage()), e);
            }
        }

        assertThat(DriverSimulation.Event.values())
                .allSatisfy(event -> assertThat(events.count(event))
                        .as("seeds with %s", event)
                        .isGreaterThanOrEqualTo(10));
    }
}
