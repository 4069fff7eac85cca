package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.raft.CatalogSimulation.Event;
import io.arimadb.coordinator.catalog.raft.CatalogSimulation.PlantedFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code -Darimadb.catalogSeeds=N} runs more seeds, which is much faster with a temporary directory in memory. */
class CatalogSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("arimadb.catalogSeeds", 30);

    @TempDir
    Path directory;

    @Test
    void readsIncludeEveryConfirmedCommit() throws IOException {
        Multiset<Event> events = EnumMultiset.create(Event.class);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            events.addAll(runSeed(seed, PlantedFault.NONE));
        }
        assertThat(events.elementSet())
                .contains(
                        Event.GROWTH,
                        Event.SHRINKAGE,
                        Event.REPLACEMENT,
                        Event.EMPTY_DISK,
                        Event.DISK_OF_EARLIER_GENERATION);
    }

    @ParameterizedTest
    @CsvSource({
        "NO_WITNESS_SURVEY, 284, includes the acknowledged index",
        "START_WITHOUT_COPIES, 1529, makes no progress",
        "ADMISSION_OF_ANY_PROCESS, 323, makes no progress"
    })
    void checksNoticeAPlantedFault(PlantedFault fault, int seed, String expectedText) throws IOException {
        assertThat(runSeed(seed, PlantedFault.NONE)).contains(Event.READ);
        assertThatThrownBy(() -> runSeed(seed, fault)).cause().hasMessageContaining(expectedText);
    }

    @Test
    void singleCoordinatorServesNoOldDisk() throws IOException {
        Multiset<Event> events = EnumMultiset.create(Event.class);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            events.addAll(runSingleCoordinator(seed, PlantedFault.NONE));
        }
        assertThat(events.elementSet()).contains(Event.READ, Event.OLD_DISK, Event.ROLLBACK_ALARM);
        assertThatThrownBy(() -> {
                    for (int seed = 0; seed < 1000; seed++) {
                        var _ = runSingleCoordinator(seed, PlantedFault.SINGLE_COMMIT_WITHOUT_QUORUM);
                    }
                })
                .hasMessageContaining("includes the acknowledged index");
    }

    private Multiset<Event> runSingleCoordinator(int seed, PlantedFault fault) throws IOException {
        CatalogSimulation simulation =
                new CatalogSimulation(seed, fault, Files.createTempDirectory(directory, "seed"), /* isSingle= */ true);
        simulation.run();
        return simulation.events;
    }

    private Multiset<Event> runSeed(int seed, PlantedFault fault) throws IOException {
        CatalogSimulation simulation =
                new CatalogSimulation(seed, fault, Files.createTempDirectory(directory, "seed"), /* isSingle= */ false);
        try {
            simulation.run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed + " failed", e);
        }
        return simulation.events;
    }
}
