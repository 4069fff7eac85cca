package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The identities of the tables and searches that a cluster had before version 3. */
class IdentityTest {
    private final InMemoryCatalog catalog = new InMemoryCatalog(1, 1024, ClusterVersion.SECOND);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private SearchDefinition earlierModel;

    @BeforeEach
    void createTables() {
        catalog.execute(UndoCommands.setRetention(ADMINISTRATOR, Duration.ofDays(1)));
        fixture.createTable(ADMINISTRATOR, "load");
        fixture.appendRows("load", 1, 10);
        long searchId = fixture.submitSearch(ADMINISTRATOR, "load");
        earlierModel = catalog.read().getSearch(searchId).definition();
    }

    @Test
    void secondVersionStoresNoIdentityAndRetainsNoRewrittenBlock() {
        addColumn();

        CatalogState state = catalog.read();
        assertThat(state.getTable("load").identity()).isEqualTo(TableIdentity.NONE);
        assertThat(state.getSearch(1).definition())
                .isEqualTo(earlierModel.toBuilder()
                        .setTableId(state.getTable("load").id())
                        .build());
        assertThat(state.getUndo().names()).isEqualTo(NameHistory.EMPTY);
        assertThat(state.getRetiredBlocks())
                .map(RetiredBlock::isNeededForRecovery)
                .containsExactly(false);
    }

    @Test
    void upgradedTableKeepsItsModelsAndPointsWhenItIsAltered() {
        fixture.commitStatements(
                ADMINISTRATOR, TableStatements.deleteRange(catalog.read().getTable("load"), new KeyRange(1, 1)));
        raiseVersion();
        TableIdentity identity = catalog.read().getTable("load").identity();

        addColumn();
        fixture.commitStatements(
                ADMINISTRATOR, TableStatements.renameTable(catalog.read().getTable("load"), "renamed"));
        fixture.createTable(ADMINISTRATOR, "load");

        CatalogState state = CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()));
        assertThat(identity.value()).isNotZero();
        assertThat(state.getTable("renamed").identity()).isEqualTo(identity);
        assertThat(state.getTable("renamed").isSourceOf(earlierModel)).isTrue();
        assertThat(state.getTable("load").isSourceOf(earlierModel)).isFalse();
        assertThat(state.getUndo().streamPoints())
                .map(point -> point.table().identity())
                .containsExactly(identity, identity);
    }

    @Test
    void upgradeBindsAMadlibModelTableToItsSearch() {
        TableSchema schema =
                new TableSchema(List.of(new Column(DeletableSearches.FIT_ID_COLUMN, ColumnType.BIGINT)), 0);
        fixture.commitStatements(ADMINISTRATOR, TableStatements.createTable("model", schema));
        fixture.appendRows("model", 2, 2);

        raiseVersion();

        TableIdentity identity = catalog.read().getTable("model").identity();
        assertThat(identity.canReferTo(catalog.read().getSearch(1))).isTrue();
        long otherSearchId = fixture.submitSearch(ADMINISTRATOR, "load");
        assertThat(identity.canReferTo(catalog.read().getSearch(otherSearchId))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullRestoreKeepsTheModelsOfATableAndStartsItsUndoHistory(boolean isUpgraded) {
        if (isUpgraded) {
            raiseVersion();
        }
        TableSnapshot original = catalog.read().getTable("load");
        CatalogBackup export = new CatalogBackup(catalog.read());
        StoredCatalog backup = export.exportUsersAndIds().toBuilder()
                .addTables(CatalogBackup.exportTable(original))
                .addAllSearches(export.exportSearches(0).toList())
                .build();
        InMemoryCatalog target = new InMemoryCatalog(1);
        CatalogFixture commands = new CatalogFixture(target);
        commands.createTable(ADMINISTRATOR, "smoke_test");
        commands.dropTable("smoke_test");

        CatalogRestore.publishBackup(
                target,
                CatalogCommands.commitTransaction(
                                commands.beginTransaction(),
                                ADMINISTRATOR,
                                List.of(TableStatements.createTable("load", CatalogFixture.SCHEMA)))
                        .getCommitTransaction(),
                backup);

        TableSnapshot restored = target.read().getTable("load");
        assertThat(restored.id()).isNotEqualTo(original.id());
        assertThat(restored.identity().value()).isNotZero();
        assertThat(restored.isSourceOf(earlierModel)).isTrue();
        assertThat(restored.identity().equals(original.identity())).isEqualTo(isUpgraded);
        long searchIdentity = target.read().getSearch(1).definition().getIdentity();
        assertThat(searchIdentity).isNotZero();
        assertThat(searchIdentity == catalog.read().getSearch(1).definition().getIdentity())
                .isEqualTo(isUpgraded);
        assertThat(target.read().getUndo().getSinceMicros(restored.id()))
                .isEqualTo(Iterables.getLast(target.getRecords()).getTimeMicros());
    }

    @ExpectedToFail(
            value = "cluster version 2 does not record when a table got its name",
            withExceptions = AssertionError.class)
    @Test
    void asOfBeforeASwapAtTheSecondVersionRestoresNoOtherTable() {
        fixture.createTable(ADMINISTRATOR, "staged");
        fixture.appendRows("staged", 1, 20);
        Instant beforeSwap =
                Instant.EPOCH.plus(Iterables.getLast(catalog.getRecords()).getTimeMicros() + 1, ChronoUnit.MICROS);
        fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.renameTable(catalog.read().getTable("load"), "old"),
                TableStatements.renameTable(catalog.read().getTable("staged"), "load"));
        raiseVersion();
        fixture.dropTable("load");

        assertThatThrownBy(() -> catalog.execute(
                        UndoCommands.restoreTable(ADMINISTRATOR, "load", Optional.of(beforeSwap), "restored")))
                .isInstanceOf(ArimadbException.class);
    }

    @ExpectedToFail(
            value = "cluster version 2 does not record whether the worker was live",
            withExceptions = AssertionError.class)
    @Test
    void liveWorkerThatIsDecommissionedAtTheSecondVersionDoesNotCountAsLost() {
        for (int port = 1; port <= 2; port++) {
            catalog.execute(CatalogCommands.registerWorker(new NodeAddress("worker", port), "", "disk" + port));
        }

        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 1));

        assertThat(catalog.read().findWorker(1).orElseThrow().wasDecommissionedLive())
                .isTrue();
    }

    @ExpectedToFail(
            value = "cluster version 2 does not record which tables have compacted a shared block",
            withExceptions = AssertionError.class)
    @Test
    void blockThatWasSharedAtTheSecondVersionIsNotNeededOnceItsTablesAreDropped() {
        BlockId blockId = catalog.read().getTable("load").blocksById().firstKey();
        fixture.dropTable("load");
        catalog.execute(UndoCommands.restoreTable(ADMINISTRATOR, "load", Optional.empty(), "restored"));

        fixture.dropTable("restored");

        assertThat(catalog.read().isNeededForRecovery(blockId)).isFalse();
    }

    @Test
    void removedAtThatWouldSelectAnotherTableIsRefusedUntilTheRaise() {
        fixture.commitStatements(
                ADMINISTRATOR, TableStatements.renameTable(catalog.read().getTable("load"), "staged"));
        fixture.createTable(ADMINISTRATOR, "load");
        fixture.appendRows("load", 1, 20);
        fixture.dropTable("load");
        long removedMicros = Iterables.getLast(catalog.getRecords()).getTimeMicros();
        CatalogCommand restore = UndoCommands.restoreTable(
                ADMINISTRATOR, "load", Optional.of(Instant.EPOCH.plus(removedMicros, ChronoUnit.MICROS)), "restored");
        UndoCommands.checkSelectedPoint(catalog.read(), restore);
        fixture.commitStatements(
                ADMINISTRATOR, TableStatements.renameTable(catalog.read().getTable("staged"), "load"));
        fixture.dropTable("load");

        assertThatThrownBy(() -> UndoCommands.checkSelectedPoint(catalog.read(), restore))
                .hasMessageContaining("cluster version 3");
        raiseVersion();
        UndoCommands.checkSelectedPoint(catalog.read(), restore);
        assertThat(catalog.execute(restore)).isEqualTo(removedMicros);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void raiseMarksDrainingWorkersAsLiveOnlyIfItsRecordHasTheFlag(boolean hasFlag) {
        for (int workerId = 1; workerId <= 2; workerId++) {
            catalog.execute(CatalogCommands.registerWorker(new NodeAddress("worker", workerId), "", "disk" + workerId));
            catalog.execute(CatalogCommands.reportWorkerVersions(workerId, VersionRange.SUPPORTED));
        }
        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 1));
        assertThat(CatalogRecovery.repeatRaise(catalog.read(), ClusterVersion.THIRD)
                        .getWorkers())
                .extracting(WorkerEntry::wasDecommissionedLive)
                .containsExactly(true, false);
        CatalogCommand.Builder raise =
                CatalogCommands.raiseClusterVersion(ADMINISTRATOR, ClusterVersion.THIRD).toBuilder();
        if (!hasFlag) {
            raise.getRaiseClusterVersionBuilder().clearMarksDrainingWorkers();
        }

        catalog.execute(raise.build());

        assertThat(catalog.read().getWorkers())
                .extracting(WorkerEntry::wasDecommissionedLive)
                .containsExactly(hasFlag, false);

        catalog.execute(CatalogCommands.decommissionWorker(ADMINISTRATOR, 1, List.of(1)));
        raiseVersion();
        assertThat(catalog.read().getWorkers()).noneMatch(WorkerEntry::wasDecommissionedLive);
    }

    private void raiseVersion() {
        catalog.execute(CatalogCommands.raiseClusterVersion(ADMINISTRATOR, ClusterVersion.THIRD));
    }

    private void addColumn() {
        fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.createTable("successor", CatalogFixture.SCHEMA),
                TableStatements.replaceTable(catalog.read().getTable("load"), "successor"));
    }
}
