package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.arimadb.coordinator.recovery.LossReport;
import io.arimadb.coordinator.recovery.UncommittedTail;
import io.arimadb.coordinator.recovery.WorkerSurvey;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UncommittedTailTest {
    private static final String TABLE = "load";
    private static final long SAME_TERM = 0;
    private static final long LATER_TERM = 2;

    private final InMemoryCatalog catalog = new InMemoryCatalog(2);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private final List<CatalogState> states = new ArrayList<>();
    private BlockId committedId;

    @BeforeEach
    void commitBlock() {
        fixture.createTable(ADMINISTRATOR, TABLE);
        committedId = recordState(() -> fixture.appendRows(TABLE, 0, 99));
    }

    @AfterEach
    void closeCatalog() {
        catalog.close();
    }

    @Test
    void endsBeforeAReplacementWhoseBlockWasDeleted() {
        BlockId insertedId = recordState(() -> fixture.appendRows(TABLE, 100, 199));
        BlockId replacementId = recordState(() -> fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.deleteRange(getTable(), new KeyRange(0, 99)),
                TableStatements.appendBlocks(getTable(), List.of(fixture.createBlock(0, 99)))));
        BlockId laterId = recordState(() -> fixture.appendRows(TABLE, 200, 299));

        assertThat(chooseIndex(LATER_TERM, 1, committedId, insertedId, laterId)).isEqualTo(1);
        assertThat(chooseIndex(LATER_TERM, 1, committedId, insertedId, replacementId))
                .isEqualTo(2);
    }

    @Test
    void keepsAnInsertionUnlessAReplicaAnswersAndALaterTermExists() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 100, 199));

        assertThat(chooseIndex(LATER_TERM, 1, committedId)).isZero();
        assertThat(chooseIndex(LATER_TERM, 3)).isEqualTo(1);
        assertThat(chooseIndex(SAME_TERM, 1, committedId)).isEqualTo(1);
    }

    @Test
    void keepsAStoredInsertionAfterOneWhoseBlockIsMissing() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 100, 199));
        BlockId insertedId = recordState(() -> fixture.appendRows(TABLE, 200, 299));

        assertThat(chooseIndex(LATER_TERM, 1, committedId, insertedId)).isEqualTo(2);
    }

    @Test
    void dropIsUndecidableIfALaterLeaderCanHaveDiscardedIt() {
        fixture.dropTable(TABLE);
        states.add(catalog.read());

        assertThat(UncommittedTail.listCandidates(states, createSurvey(LATER_TERM, 1, committedId)))
                .isEqualTo(states);
        assertThat(chooseIndex(LATER_TERM, 1)).as("its block was released").isEqualTo(1);
        assertThat(chooseIndex(SAME_TERM, 1, committedId)).isEqualTo(1);
    }

    @Test
    void keepsADeletionThatAStoredBlockFollows() {
        recordDeletion();
        BlockId insertedId = recordState(() -> fixture.appendRows(TABLE, 100, 199));

        assertThat(chooseIndex(LATER_TERM, 1, committedId, insertedId)).isEqualTo(2);
        assertThat(UncommittedTail.listCandidates(states, createSurvey(LATER_TERM, 1, committedId)))
                .isEqualTo(states.subList(0, 2));
    }

    @Test
    void operatorMayKeepADeletionButNoReplacementWhoseBlockIsMissing() {
        recordDeletion();
        var _ = recordState(() -> fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.deleteRange(getTable(), new KeyRange(10, 19)),
                TableStatements.appendBlocks(getTable(), List.of(fixture.createBlock(10, 19)))));
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.newBuilder().setTerm(LATER_TERM).build(),
                Lineage.EMPTY,
                Set.of(1, 2),
                Set.of(),
                Set.of(committedId),
                List.of());

        assertThat(UncommittedTail.listCandidates(states, survey)).isEqualTo(states.subList(0, 2));
    }

    @Test
    void blockThatMayHaveMovedToAnUnreachableWorkerProvesNothing() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 100, 199));
        fixture.dropTable(TABLE);
        states.add(catalog.read());
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.newBuilder().setTerm(LATER_TERM).build(),
                Lineage.EMPTY,
                Set.of(1, 2),
                Set.of(),
                Set.of(),
                List.of("worker 3"));

        assertThat(UncommittedTail.listCandidates(states, survey)).isEqualTo(states.subList(1, 3));
    }

    @Test
    void keepsNoUnprovenRemovalUnlessEnoughWorkersRuleOutALaterLeader() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 100, 199));
        var _ = recordState(() -> {
            var _ = fixture.compactTable(TABLE, 0, 199);
        });
        var _ = recordState(() -> fixture.appendRows(TABLE, 200, 299));

        assertThat(chooseIndexInSameTerm(Set.of(), List.of("worker 1", "worker 2")))
                .isEqualTo(1);
        assertThat(chooseIndexInSameTerm(Set.of(3), List.of("worker 1", "worker 2")))
                .isEqualTo(1);
        assertThat(chooseIndexInSameTerm(Set.of(1, 3), List.of("worker 2"))).isEqualTo(3);
    }

    @Test
    void unprovenInsertionNeedsAQuorumOfWorkers() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 1, 98));

        assertThat(needsMoreWorkers(Set.of(), List.of("worker 1", "worker 2"))).isTrue();
        assertThat(needsMoreWorkers(Set.of(3), List.of("worker 1", "worker 2"))).isTrue();
        assertThat(needsMoreWorkers(Set.of(1, 3), List.of("worker 2"))).isFalse();
    }

    @Test
    void laterTermWithoutItsLineageNeedsAllWorkers() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 1, 98));
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.newBuilder().setTerm(LATER_TERM).build(),
                Lineage.EMPTY,
                Set.of(1, 3),
                Set.of(),
                Set.of(committedId),
                List.of("worker 2"));

        assertThat(UncommittedTail.needsMoreWorkers(states, survey)).isTrue();
        assertThat(UncommittedTail.listCandidates(states, survey.acceptWorkerLoss(states.getLast())))
                .containsExactly(states.getFirst());
    }

    @Test
    void unregisteredWorkerDoesNotCountTowardsTheQuorum() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 1, 98));

        assertThat(needsMoreWorkers(Set.of(0, 1), List.of("worker 2"))).isTrue();
    }

    @Test
    void copiedWorkerDoesNotRuleOutALeaderThatDiscardedADeletion() {
        recordDeletion();
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.getDefaultInstance(),
                Lineage.EMPTY,
                Set.of(1, 3),
                Set.of(1),
                Set.of(committedId),
                List.of("worker 2"));

        assertThat(UncommittedTail.needsMoreWorkers(states, survey)).isTrue();
        assertThat(UncommittedTail.listCandidates(states, survey.acceptWorkerLoss(states.getLast())))
                .containsExactly(states.getFirst());
    }

    @Test
    void shortageMessageNamesCopiedWorkersAndAsksToStartOnlyMissingOnes() {
        assertThat(describeShortage(Set.of(2, 1), List.of()))
                .contains("workers [1, 2] run on copied data directories", "whether X;", "--accept-worker-loss")
                .doesNotContain("start the workers");
        assertThat(describeShortage(Set.of(1), List.of("worker 3")))
                .contains("workers [1] run on copied data directories", "start the workers that gave no answer");
        assertThat(describeShortage(Set.of(), List.of("worker 3")))
                .contains("whether X; start the workers")
                .doesNotContain("copied");
    }

    private static String describeShortage(Set<Integer> copiedIds, List<String> failures) {
        return new WorkerSurvey(
                        CatalogPosition.getDefaultInstance(),
                        Lineage.EMPTY,
                        Set.of(1, 2),
                        copiedIds,
                        Set.of(),
                        failures)
                .describeShortage("X");
    }

    @Test
    void oneCopyAmongThreeWorkersLeavesAQuorum() {
        recordDeletion();
        WorkerSurvey survey = new WorkerSurvey(
                CatalogPosition.getDefaultInstance(),
                Lineage.EMPTY,
                Set.of(1, 2, 3),
                Set.of(1),
                Set.of(committedId),
                List.of());

        assertThat(UncommittedTail.needsMoreWorkers(states, survey)).isFalse();
        assertThat(UncommittedTail.listCandidates(states, survey)).containsExactly(states.getLast());
    }

    @Test
    void onlyAQuorumOfWorkersRulesOutARaiseOfTheClusterVersion() {
        WorkerSurvey emptySurvey = createSameTermSurvey(Set.of(), List.of("worker 1", "worker 2"));
        try (InMemoryCatalog earlier = new InMemoryCatalog(2, 1024, ClusterVersion.SECOND)) {
            assertThat(emptySurvey.mayHaveMissedRaise(earlier.read())).isTrue();
            assertThat(createSameTermSurvey(Set.of(1, 3), List.of("worker 2")).mayHaveMissedRaise(earlier.read()))
                    .isFalse();
        }
        assertThat(emptySurvey.mayHaveMissedRaise(catalog.read())).isFalse();
    }

    /** The survey is the same if the insertion was acknowledged. */
    @Test
    @ExpectedToFail(
            value = "only the workers whose loss was accepted know the outcome",
            withExceptions = AssertionError.class)
    void acceptedWorkerLossKeepsNoAbortedInsertion() {
        var _ = recordState(() -> fixture.appendRows(TABLE, 1, 98));
        WorkerSurvey survey = createSameTermSurvey(Set.of(), List.of("worker 1", "worker 2"));

        assertThat(UncommittedTail.listCandidates(states, survey.acceptWorkerLoss(states.getLast())))
                .containsExactly(states.getFirst());
    }

    @Test
    @ExpectedToFail(
            value = "only the operator knows the outcome of an undecidable entry",
            withExceptions = AssertionError.class)
    void lastIndexThatKeepsAnAbortedDeletionIsRefused() {
        recordDeletion();
        List<CatalogState> candidates =
                UncommittedTail.listCandidates(states, createSurvey(LATER_TERM, 1, committedId));

        assertThatThrownBy(() -> UncommittedTail.selectCandidate(
                        candidates, states.getLast().getLogIndex()))
                .hasMessageContaining("--last-index");
    }

    @Test
    void unprovenEntryNeedsWorkersOnlyIfItChangesRows() {
        fixture.createTable(ADMINISTRATOR, "empty");
        states.add(catalog.read());
        assertThat(needsMoreWorkers(Set.of(), List.of("worker 1", "worker 2"))).isFalse();

        fixture.dropTable(TABLE);
        states.add(catalog.read());
        assertThat(needsMoreWorkers(Set.of(), List.of("worker 1", "worker 2"))).isTrue();
    }

    /** The replacement's block is missing either because it was aborted, or because it was committed and later compacted. */
    @Test
    void witnessedLineageDecidesWhetherAReplacementWasCommitted() {
        var _ = recordState(() -> fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.deleteRange(getTable(), new KeyRange(0, 9)),
                TableStatements.appendBlocks(getTable(), List.of(fixture.createBlock(0, 9)))));
        BlockId laterId = recordState(() -> fixture.appendRows(TABLE, 200, 299));

        assertThat(chooseIndexByLineage(2, committedId, laterId)).isEqualTo(2);
        assertThat(chooseIndexByLineage(0, committedId, laterId)).isZero();
    }

    @Test
    void discardedDropIsLeftOutAlthoughTheTableHasLostABlock() {
        fixture.dropTable(TABLE);
        states.add(catalog.read());

        assertThat(chooseIndexByLineage(0)).isZero();
        assertThat(chooseIndexByLineage(1, committedId)).isEqualTo(1);
    }

    @Test
    void renameDoesNotProveThatAnEarlierDeletionWasCommitted() {
        recordDeletion();
        fixture.commitStatements(ADMINISTRATOR, TableStatements.renameTable(getTable(), "renamed"));
        states.add(catalog.read());

        assertThat(UncommittedTail.listCandidates(states, createSurvey(LATER_TERM, 1, committedId)))
                .startsWith(states.getFirst());
    }

    @Test
    void restoredTableDoesNotProveThatAnEarlierDeletionWasCommitted() {
        catalog.execute(UndoCommands.setRetention(ADMINISTRATOR, Duration.ofDays(1)));
        recordDeletion();
        catalog.execute(UndoCommands.restoreTable(ADMINISTRATOR, TABLE, Optional.empty(), "restored"));
        states.add(catalog.read());

        assertThat(UncommittedTail.listCandidates(states, createSurvey(LATER_TERM, 1, committedId)))
                .startsWith(states.getFirst());
    }

    @Test
    void discardedDeletionOfASearchIsLeftOut() {
        long searchId = fixture.submitSearch(ADMINISTRATOR, TABLE);
        catalog.execute(CatalogCommands.cancelSearch(ADMINISTRATOR, searchId));
        states.set(0, catalog.read());
        catalog.execute(CatalogCommands.deleteSearch(ADMINISTRATOR, searchId));
        states.add(catalog.read());

        assertThat(chooseIndexByLineage(0, committedId)).isZero();
    }

    @Test
    void discardedPurgeIsLeftOut() {
        catalog.execute(UndoCommands.setRetention(ADMINISTRATOR, Duration.ofDays(1)));
        fixture.dropTable(TABLE);
        states.set(0, catalog.read());
        catalog.execute(UndoCommands.purgeTable(ADMINISTRATOR, TABLE));
        states.add(catalog.read());

        assertThat(chooseIndexByLineage(0, committedId)).isZero();
        assertThat(chooseIndexByLineage(1, committedId)).isEqualTo(1);
    }

    @Test
    void reportNamesAnUndecidableRemovalOfAUser() {
        catalog.execute(CatalogCommands.createUser(ADMINISTRATOR, User.create("analyst", "verifier", false)));
        states.add(catalog.read());
        catalog.execute(CatalogCommands.dropUser(ADMINISTRATOR, "analyst"));
        states.add(catalog.read());

        List<CatalogState> candidates =
                UncommittedTail.listCandidates(states, createSurvey(LATER_TERM, 1, committedId));
        assertThat(candidates).isEqualTo(states.subList(1, 3));
        assertThat(LossReport.describeUndecidableEntries(candidates))
                .singleElement()
                .asString()
                .endsWith("It removes the definition of user \"analyst\".");
    }

    private void recordDeletion() {
        fixture.commitStatements(ADMINISTRATOR, TableStatements.deleteRange(getTable(), new KeyRange(0, 9)));
        states.add(catalog.read());
    }

    /** Gives each state its index as the position, in an incarnation that a later leader ended at {@code lastCommittedIndex}. */
    private int chooseIndexByLineage(int lastCommittedIndex, BlockId... storedIds) {
        List<CatalogState> positionedStates = new ArrayList<>();
        for (CatalogState state : states) {
            StateBuilder builder = new StateBuilder(state);
            builder.lineage = Lineage.EMPTY.withPosition(CatalogPosition.newBuilder()
                    .setTerm(1)
                    .setIncarnation(1)
                    .setLogIndex(positionedStates.size())
                    .build());
            positionedStates.add(new CatalogState(builder));
        }
        CatalogPosition latest = CatalogPosition.newBuilder()
                .setTerm(LATER_TERM)
                .setIncarnation(3)
                .setLogIndex(100)
                .build();
        Lineage lineage = positionedStates.get(lastCommittedIndex).getLineage().withPosition(latest);
        return positionedStates.indexOf(chooseOnlyCandidate(
                positionedStates,
                new WorkerSurvey(latest, lineage, Set.of(1, 2), Set.of(), Set.of(storedIds), List.of())));
    }

    private boolean needsMoreWorkers(Set<Integer> answeringWorkerIds, List<String> failures) {
        return UncommittedTail.needsMoreWorkers(states, createSameTermSurvey(answeringWorkerIds, failures));
    }

    private static WorkerSurvey createSameTermSurvey(Set<Integer> answeringWorkerIds, List<String> failures) {
        return new WorkerSurvey(
                CatalogPosition.getDefaultInstance(), Lineage.EMPTY, answeringWorkerIds, Set.of(), Set.of(), failures);
    }

    private int chooseIndexInSameTerm(Set<Integer> answeringWorkerIds, List<String> failures) {
        return states.indexOf(chooseOnlyCandidate(states, createSameTermSurvey(answeringWorkerIds, failures)));
    }

    /** Returns the table's newest block after {@code commit}. */
    private BlockId recordState(Runnable commit) {
        commit.run();
        states.add(catalog.read());
        return getTable().blocksById().lastKey();
    }

    private TableSnapshot getTable() {
        return catalog.read().getTable(TABLE);
    }

    /** All blocks have replicas on workers 1 and 2. */
    private int chooseIndex(long witnessedTerm, int answeringWorkerId, BlockId... storedIds) {
        return states.indexOf(chooseOnlyCandidate(states, createSurvey(witnessedTerm, answeringWorkerId, storedIds)));
    }

    private static WorkerSurvey createSurvey(long witnessedTerm, int answeringWorkerId, BlockId... storedIds) {
        return new WorkerSurvey(
                CatalogPosition.newBuilder().setTerm(witnessedTerm).build(),
                Lineage.EMPTY,
                Set.of(answeringWorkerId),
                Set.of(),
                Set.of(storedIds),
                List.of());
    }

    private static CatalogState chooseOnlyCandidate(List<CatalogState> states, WorkerSurvey survey) {
        return Iterables.getOnlyElement(UncommittedTail.listCandidates(states, survey));
    }
}
