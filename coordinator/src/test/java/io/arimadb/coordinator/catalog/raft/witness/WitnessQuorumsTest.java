package io.arimadb.coordinator.catalog.raft.witness;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.recovery.WorkerSurvey;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ConfirmedCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class WitnessQuorumsTest {
    private static final WitnessQuorums QUORUMS = new WitnessQuorums(false);

    /** Each letter is the zone of a worker. */
    @ParameterizedTest
    @ValueSource(strings = {"abc", "aaabbbccc", "aaaaabbc", "aaabbbcccddd"})
    void lossOfAnyZoneBlocksNeitherCommitsNorSurveys(String zones) {
        CatalogState state = createCatalog(3, zones).read();
        for (WorkerEntry lost : state.getWorkers()) {
            Set<Integer> lostIds = state.getWorkers().stream()
                    .filter(worker -> worker.zone().equals(lost.zone()))
                    .map(WorkerEntry::id)
                    .collect(toSet());

            assertThat(QUORUMS.confirmsCommit(state, toConfirmed(state), Sets.difference(getIds(state), lostIds)))
                    .isTrue();
            assertThat(QUORUMS.confirmsCommit(state, toConfirmed(state), lostIds))
                    .isFalse();
            assertThat(QUORUMS.completesSurvey(state, WitnessQuorums.listWitnesses(state), lostIds))
                    .isTrue();
        }
    }

    @Test
    void oneOfTwoZonesConfirmsACommit() {
        CatalogState state = createCatalog(3, "aaabbb").read();
        assertThat(QUORUMS.confirmsCommit(state, toConfirmed(state), Set.of(1, 2, 3)))
                .isTrue();
    }

    @Test
    void firstWitnessesAreInDifferentZones() {
        assertThat(WitnessQuorums.listWitnesses(createCatalog(3, "aaabbc").read()))
                .map(WorkerEntry::id)
                .containsExactly(1, 4, 6, 2, 5, 3);
    }

    /** Workers join, leave and change their zones after the last confirmation, and an old disk may end at any of those records. */
    @Test
    void everyConfirmationIntersectsEverySurveyOfAnEarlierLog() {
        Random random = new Random(1);
        int confirmationCount = 0;
        for (int history = 0; history < 300; history++) {
            InMemoryCatalog catalog = createCatalog(1 + random.nextInt(3), "");
            int workerCount = 4 + random.nextInt(3);
            for (int id = 1; id <= workerCount; id++) {
                registerWorker(catalog, id, drawZone(random));
            }
            confirmationCount += checkIntersections(catalog, random);
        }
        assertThat(confirmationCount).isGreaterThan(1000);
    }

    /** The changes may also end or create the dominance. */
    @ParameterizedTest
    @CsvSource({"3, aaabc", "3, abaaca", "3, aaaabbc", "3, aaab", "4, aaaabbc", "5, aaaaabcd"})
    void quorumsOfADominantZoneIntersectEverySurveyOfAnEarlierLog(int replicationFactor, String zones) {
        Random random = new Random(1);
        int confirmationCount = 0;
        for (int history = 0; history < 60; history++) {
            confirmationCount += checkIntersections(createCatalog(replicationFactor, zones), random);
        }
        assertThat(confirmationCount).isGreaterThan(200);
    }

    @Test
    void workersOfADominantZoneConfirmACommit() {
        CatalogState state = createCatalog(3, "aaabc").read();

        assertThat(QUORUMS.confirmsCommit(state, toConfirmed(state), Set.of(1, 2, 3)))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "the missing workers are a quorum, and may have confirmed a commit",
            withExceptions = AssertionError.class)
    void coordinatorRestartsWhileADominantZoneIsLost() {
        CatalogState state = createCatalog(3, "aaabc").read();

        assertThat(QUORUMS.completesSurvey(state, List.copyOf(state.getWorkers()), Set.of(1, 2, 3)))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "a quorum spans two zones unless one is dominant", withExceptions = AssertionError.class)
    void workersOfOneOfThreeEqualZonesConfirmACommit() {
        CatalogState state = createCatalog(3, "aaabbbccc").read();

        assertThat(QUORUMS.confirmsCommit(state, toConfirmed(state), Set.of(1, 2, 3)))
                .isTrue();
    }

    @Test
    void dominantZoneCanBeReplacedWhileItIsLost() {
        InMemoryCatalog catalog = createCatalog(3, "aaabc");
        ConfirmedCommit previous = toConfirmed(catalog.read());
        registerWorker(catalog, 6, "d");
        catalog.execute(CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, 1));
        catalog.execute(CatalogCommands.removeWorker(1));

        assertThat(QUORUMS.confirmsCommit(catalog.read(), previous, Set.of(4, 5, 6)))
                .isTrue();
    }

    /** A survey by release 0.6.0, or of a log from before the raise, would miss them. */
    @Test
    void quorumsOfADominantZoneNeedAConfirmedRaiseToVersion3() {
        CatalogState state = createCatalog(3, "aaabc").read();
        ConfirmedCommit previous = toConfirmed(state).toBuilder()
                .setClusterVersion(ClusterVersion.SECOND.number())
                .build();

        assertThat(QUORUMS.confirmsCommit(state, previous, Set.of(4, 5))).isFalse();
        assertThat(QUORUMS.confirmsCommit(state, previous, Set.of(1, 2, 3))).isFalse();
    }

    @Test
    void recoveryHasNoQuorumWithoutTheWorkersOutsideADominantZone() {
        CatalogState state = createCatalog(3, "aaabc").read();
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.getDefaultInstance(),
                Lineage.EMPTY,
                Set.of(1, 2, 3),
                Set.of(),
                Set.of(),
                List.of("4", "5"));

        assertThat(survey.acceptWorkerLoss(state).failures()).hasSize(2);
    }

    @Test
    void everyConfirmationOfASingleCoordinatorIntersectsEverySurvey() {
        WitnessQuorums quorums = new WitnessQuorums(true);
        for (int replicationFactor = 1; replicationFactor <= 4; replicationFactor++) {
            for (int workerCount = 1; workerCount <= 7; workerCount++) {
                CatalogState state = createCatalog(replicationFactor, "abcabca".substring(0, workerCount))
                        .read();
                for (Set<Integer> workerIds : Sets.powerSet(getIds(state))) {
                    boolean isQuorum = quorums.confirmsCommit(state, toConfirmed(state), workerIds);
                    assertThat(quorums.completesSurvey(state, WitnessQuorums.listWitnesses(state), workerIds))
                            .isNotEqualTo(isQuorum);
                    assertThat(isQuorum)
                            .isEqualTo(workerIds.size() >= replicationFactor || 2 * workerIds.size() >= workerCount);
                }
            }
        }
    }

    @Test
    void lossOfAZoneWithMostWorkersBlocksNoCommit() {
        CatalogState state = createCatalog(3, "aaabc").read();

        assertThat(QUORUMS.confirmsCommit(state, toConfirmed(state), Set.of(4, 5)))
                .isTrue();
    }

    /** Changes some workers, and returns the number of sets of witnesses that then confirm a commit. */
    private static int checkIntersections(InMemoryCatalog catalog, Random random) {
        List<CatalogState> states = new ArrayList<>(List.of(catalog.read()));
        for (int change = random.nextInt(4); change > 0; change--) {
            changeWorker(catalog, random);
            states.add(catalog.read());
        }
        CatalogState last = states.getLast();
        int confirmationCount = 0;
        for (Set<Integer> savedIds : Sets.powerSet(getIds(last))) {
            if (QUORUMS.confirmsCommit(last, toConfirmed(states.getFirst()), savedIds)) {
                confirmationCount++;
                assertThat(states)
                        .as("witnesses %s of %s", savedIds, last.getWorkers())
                        .noneMatch(state -> QUORUMS.completesSurvey(
                                state,
                                WitnessQuorums.listWitnesses(state),
                                Sets.intersection(getIds(state), savedIds)));
            }
        }
        return confirmationCount;
    }

    private static void changeWorker(InMemoryCatalog catalog, Random random) {
        List<WorkerEntry> workers = WitnessQuorums.listWitnesses(catalog.read());
        int workerId = workers.get(random.nextInt(workers.size())).id();
        int kind = random.nextInt(3);
        if (kind == 0 && workers.size() > catalog.read().getReplicationFactor()) {
            catalog.execute(CatalogCommands.decommissionWorker(UserIdentity.FIRST_ADMINISTRATOR, workerId));
            catalog.execute(CatalogCommands.removeWorker(workerId));
        } else {
            registerWorker(
                    catalog, kind == 1 ? workerId : catalog.read().getWorkers().size() + 1, drawZone(random));
        }
    }

    private static String drawZone(Random random) {
        return Character.toString('a' + random.nextInt(3));
    }

    private static InMemoryCatalog createCatalog(int replicationFactor, String zones) {
        InMemoryCatalog catalog = new InMemoryCatalog(replicationFactor);
        for (int index = 0; index < zones.length(); index++) {
            registerWorker(catalog, index + 1, zones.substring(index, index + 1));
        }
        return catalog;
    }

    private static void registerWorker(InMemoryCatalog catalog, int id, String zone) {
        catalog.execute(CatalogCommands.registerWorker(new NodeAddress("worker", id), zone, "disk" + id));
    }

    private static ConfirmedCommit toConfirmed(CatalogState state) {
        return CommitConfirmation.describeCommit(state);
    }

    private static Set<Integer> getIds(CatalogState state) {
        return WitnessQuorums.listWitnesses(state).stream().map(WorkerEntry::id).collect(toSet());
    }
}
