package io.arimadb.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A failure names its seed. Replay it with {@code -Dsimulation.firstSeed=SEED -Dsimulation.seedCount=1}. */
class ZoneSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 200);

    @Test
    void survivesTheLossOfAZoneUnderEverySeed() {
        assertThatNoException()
                .isThrownBy(() -> LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                        .parallel()
                        .forEach(seed -> runSeed(seed, PlantedFault.NONE)));
    }

    @Test
    void detectsAPlacementThatIgnoresZones() {
        assertThatThrownBy(() -> LongStream.range(0, 10).forEach(seed -> runSeed(seed, PlantedFault.ZONES_IGNORED)))
                .hasMessageContaining(PlantedFault.ZONES_IGNORED.violatedInvariant + " violated");
    }

    private static void runSeed(long seed, PlantedFault fault) {
        try {
            ZoneSimulation.runSeed(seed, fault);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }
}
