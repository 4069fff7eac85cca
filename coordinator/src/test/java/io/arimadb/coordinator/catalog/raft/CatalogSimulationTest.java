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
import org.junitpioneer.jupiter.ExpectedToFail;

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
        "NO_WITNESS_SURVEY, 191, includes the acknowledged index",
        "SURVEY_IGNORES_DOMINANT_ZONE, 2740, includes the acknowledged index",
        "START_WITHOUT_COPIES, 2, makes no progress",
        "ADMISSION_OF_ANY_PROCESS, 1072, makes no progress",
        "NO_DIRECTORY_ID, 271, makes no progress",
        "NO_START_TRANSFER, 472, makes no progress without one coordinator",
        "STATES_ORDERED_BY_INDEX, 7763, the state of a read is that of the leader",
        "STATES_ORDERED_BY_INDEX, 1019, the state of a read is that of the leader"
    })
    void checksNoticeAPlantedFault(PlantedFault fault, int seed, String expectedText) throws IOException {
        assertThat(runSeed(seed, PlantedFault.NONE)).contains(Event.READ);
        assertThatThrownBy(() -> runSeed(seed, fault)).cause().hasMessageContaining(expectedText);
    }

    @Test
    @ExpectedToFail(
            value =
                    "a coordinator keeps a commit that it has applied, although an old disk has undone it before its confirmation",
            withExceptions = AssertionError.class)
    void clusterContinuesAfterAnOldDiskHasUndoneAnUnconfirmedCommit() throws IOException {
        assertThat(runSeed(13522, PlantedFault.NONE)).contains(Event.OLD_DISK).doesNotContain(Event.ROLLBACK_ALARM);
    }

    @Test
    void coordinatorsHaveEqualStatesAfterAnOldDiskHasUndoneAnUnconfirmedEntry() throws IOException {
        assertThat(runSeed(7763, PlantedFault.NONE)).contains(Event.OLD_DISK).doesNotContain(Event.ROLLBACK_ALARM);
    }

    @Test
    @ExpectedToFail(
            value =
                    "an emptied coordinator that joins with a change gets a lower boot count than its peers have for it",
            withExceptions = AssertionError.class)
    void coordinatorThatJoinedWithAnEmptiedDiskRestartsBesideAnOldDisk() throws IOException {
        assertThat(runSeed(23162, PlantedFault.NONE)).contains(Event.EMPTY_DISK, Event.OLD_DISK);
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
