package io.arimadb.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.simulation.Simulation.Outcome;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A failure names its seed. Replay it with {@code -Dsimulation.firstSeed=SEED -Dsimulation.seedCount=1}. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 1000);

    @Test
    void keepsItsPromisesUnderEverySeed() {
        List<Outcome> outcomes = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(seed -> runSeed(seed, PlantedFault.NONE))
                .toList();

        assertThat(outcomes).allMatch(outcome -> outcome.situations().contains(Situation.SEARCH_COMPLETED));
        if (SEED_COUNT >= 1000) {
            for (Situation situation : Situation.values()) {
                assertThat(outcomes.stream()
                                .filter(outcome -> outcome.situations().contains(situation))
                                .count())
                        .as("seeds that reach %s", situation)
                        .isGreaterThanOrEqualTo(10);
            }
            assertThat(outcomes).anyMatch(outcome -> outcome.workerCount() == 1000);
        }
    }

    @Test
    void replaysExactlyFromItsSeed() {
        assertThat(computeDigests()).doesNotHaveDuplicates().isEqualTo(computeDigests());
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NONE", "ZONES_IGNORED"})
    void detectsAPlantedFault(PlantedFault fault) {
        assertThatThrownBy(() -> LongStream.range(0, 190).forEach(seed -> runSeed(seed, fault)))
                .hasMessageFindingMatch(fault.violatedInvariant + " violated");
    }

    private static List<Long> computeDigests() {
        return LongStream.range(0, 40)
                .parallel()
                .mapToObj(seed -> runSeed(seed, PlantedFault.NONE).traceDigest())
                .toList();
    }

    private static Outcome runSeed(long seed, PlantedFault fault) {
        try {
            return Simulation.runSeed(seed, fault);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
    }
}
