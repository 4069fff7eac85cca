package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.KeyRange;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which restore points a commit leaves, and which one a name and a time select. The tables differ in their row counts. */
class UndoHistoryTest {
    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);

    @BeforeEach
    void createTables() {
        catalog.execute(UndoCommands.setRetention(ADMINISTRATOR, Duration.ofDays(1)));
        fixture.createTable(ADMINISTRATOR, "load");
        fixture.appendRows("load", 1, 10);
        fixture.createTable(ADMINISTRATOR, "staged");
        fixture.appendRows("staged", 1, 20);
    }

    @Test
    void asOfSelectsTheTableThatHadTheNameThen() {
        Instant beforeSwap = readClock();
        swapTables();
        Instant afterSwap = readClock();
        deleteKey("load", 1);

        assertNotCovered("load", beforeSwap);

        fixture.dropTable("old");

        assertThat(countRestoredRows("load", beforeSwap)).isEqualTo(10);
        assertThat(countRestoredRows("load", afterSwap)).isEqualTo(20);
        assertThat(countRestoredRows("staged", beforeSwap)).isEqualTo(20);
        assertThat(CatalogCodec.decodeState(CatalogCodec.encodeState(catalog.read()))
                        .getUndo())
                .isEqualTo(catalog.read().getUndo());
    }

    @Test
    void removalTimeOfEachPointSelectsItAfterASwapIsRolledBack() {
        swapTables();
        fixture.dropTable("load");
        renameTable("old", "load");
        deleteKey("load", 1);

        assertThat(listPoints())
                .hasSize(2)
                .allSatisfy(point -> assertThat(
                                countRestoredRows("load", Instant.EPOCH.plus(point.removedMicros(), ChronoUnit.MICROS)))
                        .isEqualTo(point.table().sumStoredRows()));
    }

    @Test
    void renamedTableKeepsItsEarlierPoints() {
        Instant beforeDeletion = readClock();
        deleteKey("load", 1);
        renameTable("load", "renamed");

        assertThat(countRestoredRows("renamed", beforeDeletion)).isEqualTo(10);
        assertThat(countRestoredRows("load", beforeDeletion)).isEqualTo(10);
        catalog.execute(UndoCommands.restoreTable(ADMINISTRATOR, "renamed", Optional.empty(), "copy"));
        assertThat(catalog.read().getTable("copy").identity().value())
                .isNotIn(0L, getTable("renamed").identity().value());

        fixture.dropTable("renamed");
        deleteKey("staged", 1);

        assertThat(catalog.execute(UndoCommands.purgeTable(ADMINISTRATOR, "renamed")))
                .isEqualTo(2);
        assertThat(listPoints()).map(point -> point.table().name()).containsExactly("staged");
    }

    @Test
    void forgottenRenameNeverSelectsAnotherTable() {
        Instant beforeSwap = readClock();
        swapTables();
        Instant afterSwap = readClock();
        deleteKey("load", 1);
        for (int count = 0; count < UndoRegistry.MAX_POINT_COUNT; count += 2) {
            renameTable("old", "older");
            renameTable("older", "old");
        }

        assertThat(catalog.read().getUndo().names().releases()).hasSize(UndoRegistry.MAX_POINT_COUNT);
        assertNotCovered("load", beforeSwap);
        assertThat(countRestoredRows("load", afterSwap)).isEqualTo(20);
    }

    @Test
    void deletionAfterAnOutdatedCountLeavesAPointOnlyIfItRemovesRows() {
        TableStatement emptyDelete = createDelete("load", new KeyRange(11, 30), 0);
        TableStatement repeatedDelete = createDelete("staged", new KeyRange(5, 9), 5);
        fixture.appendRows("load", 11, 17);

        fixture.commitStatements(ADMINISTRATOR, emptyDelete);
        fixture.commitStatements(ADMINISTRATOR, repeatedDelete);
        fixture.commitStatements(ADMINISTRATOR, repeatedDelete);

        assertThat(listPoints()).map(RestorePoint::removedRowCount).containsExactly(7L, 5L);
    }

    @Test
    void truncationOfDeletedRowsLeavesNoPoint() {
        fixture.commitStatements(ADMINISTRATOR, createDelete("load", new KeyRange(1, 4), 4));
        fixture.commitStatements(ADMINISTRATOR, createDelete("load", new KeyRange(5, 10), 6));

        fixture.commitStatements(ADMINISTRATOR, TableStatements.truncateTable(getTable("load")));

        assertThat(listPoints()).map(RestorePoint::removedRowCount).containsExactly(4L, 6L);
    }

    @Test
    void pointOfAnAddedColumnCountsOnlyTheRowsThatItsTransactionDeletes() {
        TableSnapshot successor =
                TableSnapshot.createEmpty(TableSnapshot.UNCOMMITTED_ID, "load", "", CatalogFixture.SCHEMA);

        fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.createTable("successor", CatalogFixture.SCHEMA),
                TableStatements.replaceTable(getTable("load"), "successor"),
                TableStatements.withRemovedRows(TableStatements.deleteRange(successor, new KeyRange(1, 3)), 3, 0));

        assertThat(listPoints()).map(RestorePoint::removedRowCount).containsExactly(3L);
    }

    /** Returns a time that is later than all earlier records, and earlier than all later ones. */
    private static Instant readClock() {
        Instant time = Instant.now().plusNanos(2000).truncatedTo(ChronoUnit.MICROS);
        while (Instant.now().isBefore(time.plusNanos(2000))) {
            Thread.onSpinWait();
        }
        return time;
    }

    private void swapTables() {
        fixture.commitStatements(
                ADMINISTRATOR,
                TableStatements.renameTable(getTable("load"), "old"),
                TableStatements.renameTable(getTable("staged"), "load"));
    }

    private void renameTable(String name, String newName) {
        fixture.commitStatements(ADMINISTRATOR, TableStatements.renameTable(getTable(name), newName));
    }

    private void deleteKey(String name, long key) {
        fixture.commitStatements(ADMINISTRATOR, createDelete(name, new KeyRange(key, key), 1));
    }

    private TableStatement createDelete(String name, KeyRange range, long rowCount) {
        return TableStatements.withRemovedRows(
                TableStatements.deleteRange(getTable(name), range),
                rowCount,
                getTable(name).version());
    }

    private long countRestoredRows(String name, Instant asOf) {
        String outputName = "restored" + catalog.read().getLogIndex();
        catalog.execute(UndoCommands.restoreTable(ADMINISTRATOR, name, Optional.of(asOf), outputName));
        return getTable(outputName).sumStoredRows();
    }

    private void assertNotCovered(String name, Instant asOf) {
        assertRefused(ErrorCode.UNDEFINED_OBJECT, "covers as_of", () -> countRestoredRows(name, asOf));
    }

    private TableSnapshot getTable(String name) {
        return catalog.read().getTable(name);
    }

    private List<RestorePoint> listPoints() {
        return catalog.read().getUndo().streamPoints().toList();
    }
}
