package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.SCHEMA;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogStateMachineTest {
    private final InMemoryCatalog catalog = new InMemoryCatalog(2);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private UserIdentity owner;
    private UserIdentity reader;

    @BeforeEach
    void createTable() {
        owner = fixture.createUser("owner");
        reader = fixture.createUser("reader");
        fixture.createTable(owner, "load");
        fixture.appendRows("load", 0, 99);
    }

    @Test
    void refusedStatementUndoesItsWholeTransaction() {
        TableSnapshot before = getTable();
        assertRefused(
                ErrorCode.DUPLICATE_TABLE,
                "load",
                () -> fixture.commitStatements(
                        owner,
                        TableStatements.createTable("other", SCHEMA),
                        TableStatements.truncateTable(before),
                        TableStatements.createTable("load", SCHEMA)));
        assertThat(catalog.read().getTables()).containsExactly(before);
        assertThat(catalog.read().getReleasableBlocks()).isEmpty();
    }

    @Test
    void recreatedTableHasNewIdAndRefusesWritesMeantForTheOldOne() {
        TableSnapshot old = getTable();
        List<TableStatement> statements =
                new ArrayList<>(List.of(TableStatements.dropTable(old), TableStatements.createTable("load", SCHEMA)));
        statements.add(TableStatements.appendBlocks(
                catalog.read().previewStatements(owner, statements).getTable("load"),
                List.of(fixture.createBlock(5, 6))));
        fixture.commitStatements(owner, statements.toArray(TableStatement[]::new));

        assertThat(getTable().id()).isGreaterThan(old.id());
        assertThat(getTable().getBlocks()).extracting(BlockEntry::rowCount).containsExactly(2L);
        assertRefused(
                ErrorCode.SERIALIZATION_FAILURE,
                "dropped",
                () -> fixture.commitStatements(owner, TableStatements.truncateTable(old)));
    }

    @Test
    void onlyOwnersAndAdministratorsChangeObjects() {
        long searchId = fixture.submitSearch(reader, "load");
        assertRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE,
                "load",
                () -> fixture.commitStatements(reader, TableStatements.dropTable(getTable())));
        assertCommandRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE, "search_id", CatalogCommands.cancelSearch(owner, searchId));
        assertCommandRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE, "alter", CatalogCommands.alterUser(reader, "reader", null, true));
        assertCommandRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE, "alter", CatalogCommands.alterUser(reader, "owner", "new", null));
        assertCommandRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE,
                "create",
                CatalogCommands.createUser(reader, User.create("third", "", false)));

        catalog.execute(CatalogCommands.alterUser(reader, "reader", "new", null));
        catalog.execute(CatalogCommands.cancelSearch(ADMINISTRATOR, searchId));
        assertThat(catalog.read().findUser("reader")).contains(new User(reader, "new", false));
        assertThat(catalog.read().getSearch(searchId).isFinished()).isTrue();
    }

    @Test
    void tableOwnersAndTheLastAdministratorRemain() {
        ErrorCode code = ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE;
        assertCommandRefused(code, "owns table", CatalogCommands.dropUser(ADMINISTRATOR, "owner"));
        assertCommandRefused(code, "last administrator", CatalogCommands.dropUser(ADMINISTRATOR, ADMINISTRATOR.name()));
        assertCommandRefused(
                code,
                "last administrator",
                CatalogCommands.alterUser(ADMINISTRATOR, ADMINISTRATOR.name(), null, false));
    }

    @Test
    void uncommittedBlockIsGarbageOnlyOnceItCannotCommit() {
        BlockId blockId = BlockMessages.fromMessage(fixture.createBlock(0, 0).getId());
        assertThat(catalog.read().isGarbage(blockId)).isFalse();
        long transactionId = fixture.beginTransaction();
        assertThat(catalog.read().isGarbage(blockId)).isFalse();

        catalog.execute(CatalogCommands.abortTransaction(transactionId));

        assertThat(catalog.read().isGarbage(blockId)).isTrue();
        assertCommandRefused(
                ErrorCode.SERIALIZATION_FAILURE,
                "no longer open",
                CatalogCommands.commitTransaction(transactionId, owner, List.of()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinKeepsBlocksOfDroppedTable(boolean isSearch) {
        BlockId blockId = getTable().blocksById().firstKey();
        CatalogCommand unpin = isSearch
                ? CatalogCommands.cancelSearch(reader, fixture.submitSearch(reader, "load"))
                : CatalogCommands.abortTransaction(catalog.execute(
                        CatalogCommands.beginTransaction(List.of(getTable().id()))));
        fixture.dropTable("load");

        catalog.execute(CatalogCommands.releaseBlocks(List.of(blockId)));
        assertThat(catalog.read().getReplicas(blockId)).containsExactly(1, 2);

        catalog.execute(unpin);
        catalog.execute(CatalogCommands.releaseBlocks(catalog.read().getReleasableBlocks()));
        assertThat(catalog.read().isGarbage(blockId)).isTrue();
    }

    @Test
    void firstOutcomeOfTheCurrentEpochIsFinal() {
        long searchId = fixture.submitSearch(reader, "load");
        CatalogCommand completion = CatalogCommands.finishFits(
                List.of(FitOutcome.newBuilder().setFitId(1).build()));
        catalog.startNewEpoch();
        assertRefused(ErrorCode.UNAVAILABLE, "epoch 1 has ended", () -> catalog.executeAsLeader(1, completion));
        assertThat(catalog.read().getSearch(searchId).getRunningFitIds()).containsExactly(1L, 2L);

        catalog.executeAsLeader(2, completion);
        catalog.execute(CatalogCommands.cancelSearch(reader, searchId));
        catalog.executeAsLeader(
                2,
                CatalogCommands.finishFits(
                        List.of(FitOutcome.newBuilder().setFitId(2).build())));

        assertThat(catalog.read().getSearch(searchId).outcomesByFitId().values())
                .extracting(FitOutcome::getErrorCode)
                .containsExactly("", "QUERY_CANCELED");
    }

    @Test
    void ownerWithFullQueueIsRefusedAndOthersAreNot() {
        for (int index = 1; index <= SearchRegistry.MAX_UNFINISHED_SEARCHES_PER_OWNER; index++) {
            assertThat(fixture.submitSearch(reader, "load")).isEqualTo(index);
        }
        assertRefused(
                ErrorCode.INSUFFICIENT_RESOURCES,
                "500 unfinished searches",
                () -> fixture.submitSearch(reader, "load"));
        assertThat(fixture.submitSearch(owner, "load")).isEqualTo(501);
    }

    @Test
    void workerIdFollowsDiskThenAddress() {
        NodeAddress first = new NodeAddress("first", 1);
        NodeAddress second = new NodeAddress("second", 1);
        assertThat(catalog.execute(CatalogCommands.registerWorker(first, "disk-a")))
                .isEqualTo(1);
        assertThat(catalog.execute(CatalogCommands.registerWorker(second, "disk-a")))
                .isEqualTo(1);
        assertThat(catalog.execute(CatalogCommands.registerWorker(second, "disk-b")))
                .isEqualTo(1);
        assertThat(catalog.execute(CatalogCommands.registerWorker(first, "disk-a")))
                .isEqualTo(2);
    }

    @Test
    void workerTransitionsAreCheckedWhenTheyAreApplied() {
        IntStream.rangeClosed(1, 4)
                .forEach(id ->
                        catalog.execute(CatalogCommands.registerWorker(new NodeAddress("worker", id), "disk-" + id)));
        ErrorCode code = ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE;
        assertCommandRefused(
                ErrorCode.INSUFFICIENT_PRIVILEGE, "decommission", CatalogCommands.decommissionWorker(owner, 1));

        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 1));
        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 3));
        assertCommandRefused(code, "1 workers would remain", CatalogCommands.decommissionWorker(ADMINISTRATOR, 4));
        assertCommandRefused(code, "replicas", CatalogCommands.removeWorker(1));

        NodeAddress third = new NodeAddress("worker", 3);
        catalog.execute(CatalogCommands.registerWorker(third, "new-disk"));
        assertCommandRefused(code, "not being decommissioned", CatalogCommands.removeWorker(3));

        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 3));
        catalog.execute(CatalogCommands.removeWorker(3));
        assertCommandRefused(
                ErrorCode.UNDEFINED_OBJECT,
                "worker 3 does not exist",
                CatalogCommands.decommissionWorker(ADMINISTRATOR, 3));
        assertCommandRefused(
                ErrorCode.WORKER_DECOMMISSIONED,
                "worker 3",
                CatalogCommands.replaceDiskId(third, "new-disk", "moved-disk"));
    }

    @Test
    void zonesAndReplicaGroupsSurviveASnapshot() {
        NodeAddress address = new NodeAddress("zoned", 1);
        long workerId = catalog.execute(CatalogCommands.registerWorker(address, "east", "zoned-disk"));
        assertThat(catalog.execute(CatalogCommands.registerWorker(address, "west", "zoned-disk")))
                .isEqualTo(workerId);
        GroupAssignment groups = new GroupAssignment(List.of(List.of(3, 1), List.of(2, 5)), Set.of(4));
        catalog.execute(CatalogCommands.assignGroups(groups));

        CatalogState restored = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));

        assertThat(restored.findWorker((int) workerId)).map(WorkerEntry::zone).hasValue("west");
        assertThat(restored.getGroupAssignment()).isEqualTo(groups);
    }

    @Test
    void uncommittedBlocksSurviveASnapshotAndEndWithTheirTransaction() {
        WrittenBlock committed = fixture.createBlock(0, 0);
        WrittenBlock abandoned = fixture.createBlock(1, 1);
        BlockId committedId = BlockMessages.fromMessage(committed.getId());
        long transactionId = fixture.beginTransaction();
        CatalogCommand registration = CatalogCommands.addUncommittedBlocks(
                List.of(Map.entry(committed, "load"), Map.entry(abandoned, "load")));
        catalog.execute(registration);
        catalog.execute(CatalogCommands.changeReplicas(
                fixture.beginTransaction(), List.of(new ReplicaChange(committedId, List.of(3), List.of(1)))));
        catalog.execute(registration);

        CatalogState restored = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));
        assertThat(restored.getUncommittedBlocks())
                .hasSize(2)
                .isEqualTo(catalog.read().getUncommittedBlocks());
        assertThat(restored.getReplicas(committedId)).containsExactly(2, 3);

        catalog.execute(CatalogCommands.commitTransaction(
                transactionId, owner, List.of(TableStatements.appendBlocks(getTable(), List.of(committed)))));
        catalog.execute(registration);
        assertThat(catalog.read().getUncommittedBlocks()).isEmpty();
        assertThat(catalog.read().getReplicas(committedId)).containsExactly(1, 2, 3);
        assertThat(catalog.read().isGarbage(BlockMessages.fromMessage(abandoned.getId())))
                .isTrue();
    }

    @Test
    void duplicatedRecordsChangeNothing() {
        List<CatalogRecord> records = catalog.getRecords();
        CatalogState state = CatalogState.EMPTY;
        for (int count = 1; count <= records.size(); count++) {
            for (CatalogRecord record : Iterables.concat(
                    records.subList(0, count), records.subList(0, count).reversed())) {
                state = CatalogStateMachine.applyRecord(state, record, 1, count);
            }
        }
        assertThat(CatalogCodec.encodeState(state)).isEqualTo(CatalogCodec.encodeState(catalog.read()));
    }

    @Test
    void recordOfNewerReleaseStopsTheReplica() {
        CatalogRecord record = CatalogRecord.newBuilder()
                .setFormatVersion(CatalogStateMachine.MAX_FORMAT_VERSION + 1)
                .build();
        assertRefused(
                ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                "format version",
                () -> CatalogStateMachine.applyRecord(catalog.read(), record, 1, 100));
    }

    @Test
    void changeLogReportsEverythingBeyondItsLength() {
        long searchId = fixture.submitSearch(reader, "load");
        int lastKey = ChangeLog.MAX_ENTRY_COUNT;
        IntStream.rangeClosed(0, lastKey).forEach(key -> fixture.appendRows("load", key, key));
        CatalogState restored = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));
        TableSnapshot table = restored.getTable("load");
        long pinnedVersion = restored.getSearch(searchId).snapshotVersion();

        assertThat(table.getRangesChangedSince(pinnedVersion)).isEqualTo(KeyRangeSet.ALL);
        assertThat(table.getRangesChangedSince(pinnedVersion + 1).ranges()).containsExactly(new KeyRange(1, lastKey));
        assertThat(table.getRangesChangedSince(table.version()).ranges()).isEmpty();
    }

    @Test
    void deletionOutsideAllBlocksChangesNoRowsButConflicts() {
        TableSnapshot before = getTable();
        KeyRange range = new KeyRange(200, 299);
        TableStatement deletion = TableStatements.deleteRange(before, range);
        fixture.commitStatements(owner, deletion);

        TableSnapshot decoded = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()))
                .getTable("load");
        assertThat(decoded.getRowRangesChangedSince(before.version())).isEqualTo(KeyRangeSet.EMPTY);
        assertThat(decoded.getRangesChangedSince(before.version())).isEqualTo(KeyRangeSet.of(range));
        assertRefused(
                ErrorCode.SERIALIZATION_FAILURE,
                "load",
                () -> fixture.commitStatements(owner, TableStatements.withSnapshotVersion(deletion, before.version())));
    }

    @Test
    void deletionThatCountedNoRowsChangesNoneUnlessTheCountIsStale() {
        TableSnapshot before = getTable();
        KeyRange range = new KeyRange(20, 29);
        TableStatement deletion =
                TableStatements.withRemovedRows(TableStatements.deleteRange(before, range), 0, before.version());

        fixture.commitStatements(owner, deletion);
        assertThat(getTable().getRowRangesChangedSince(before.version())).isEqualTo(KeyRangeSet.EMPTY);

        fixture.appendRows("load", 0, 99);
        long appendedVersion = getTable().version();
        fixture.commitStatements(owner, deletion);
        assertThat(getTable().getRowRangesChangedSince(appendedVersion)).isEqualTo(KeyRangeSet.of(range));
    }

    private TableSnapshot getTable() {
        return catalog.read().getTable("load");
    }

    private void assertCommandRefused(ErrorCode expectedCode, String expectedText, CatalogCommand command) {
        assertRefused(expectedCode, expectedText, () -> catalog.execute(command));
    }
}
