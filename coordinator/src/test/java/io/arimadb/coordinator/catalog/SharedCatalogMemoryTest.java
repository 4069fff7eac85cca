package io.arimadb.coordinator.catalog;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static io.arimadb.coordinator.catalog.CatalogFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.reflect.Reflection;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.SeriesIds;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredUndo;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import io.arimadb.storage.Tombstones;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Series ids and tombstones count towards the catalog's limit on every path, and once however many snapshots share them. */
class SharedCatalogMemoryTest {
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("id", ColumnType.TEXT, true, false), new Column("ts", ColumnType.BIGINT, true, false)),
            1,
            new PrimaryKey(0, TimeResolution.SECOND));
    /** Their ids exceed a fragment of a staged commit, and a part of a snapshot file. */
    private static final int SERIES_COUNT = 12_000;

    @TempDir
    Path directory;

    private InMemoryCatalog catalog;
    private CatalogFixture fixture;

    @Test
    void pointsShareTheIdsOfTheirTableAlsoAfterARestart() throws IOException {
        createTable(ClusterVersion.THIRD);
        for (int index = 0; index < 10; index++) {
            addSeries(SERIES_COUNT + index, 1);
            deleteKeys(LongStream.of(2 * index));
        }
        long maxBytes = 2 * getTable().series().getHeapBytes();

        assertThat(catalog.read().getUndo().streamPoints()).hasSize(10);
        assertThat(CatalogSize.listExcessPoints(catalog.read(), maxBytes)).isEmpty();
        assertThat(CatalogSize.listExcessPoints(reloadState(), maxBytes)).isEmpty();
    }

    @Test
    void pointsShareTheTombstonesOfTheirTable() {
        createTable(ClusterVersion.THIRD);
        deleteKeys(LongStream.range(100, 20_000).map(index -> 2 * index));
        LongStream.range(0, 10).forEach(index -> deleteKeys(LongStream.of(2 * index)));
        long tombstoneBytes =
                Tombstones.BYTES_PER_TOMBSTONE * getTable().tombstones().size();

        assertThat(CatalogSize.listExcessPoints(
                        catalog.read(), getTable().series().getHeapBytes() + 2 * tombstoneBytes))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void restoredCopiesCountAsOftenAsALoadedSnapshotHoldsTheirIds(int version) throws IOException {
        createTable(new ClusterVersion(version));
        deleteKeys(LongStream.of(0));
        long idBytes = getTable().series().getHeapBytes();
        CatalogSize size = new CatalogSize(idBytes * 5 / 2);
        size.checkCommand(catalog.read(), createRestore("first"));
        catalog.execute(createRestore("first"));

        CatalogState loaded = reloadState();

        boolean isShared = loaded.getTable("first")
                .series()
                .getSegments()
                .equals(loaded.getTable("load").series().getSegments());
        assertThat(isShared).isEqualTo(version == 3);
        if (isShared) {
            size.checkCommand(catalog.read(), createRestore("second"));
        } else {
            assertRefused(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the catalog",
                    () -> size.checkCommand(catalog.read(), createRestore("second")));
        }
    }

    @Test
    void restoreOfADroppedTableNeedsRoomForItsIds() {
        createTable(ClusterVersion.THIRD);
        long idBytes = getTable().series().getHeapBytes();
        fixture.dropTable("load");

        new CatalogSize(2 * idBytes).checkCommand(catalog.read(), createRestore("load"));
        assertRefused(
                ErrorCode.LIMIT_EXCEEDED,
                "the catalog",
                () -> new CatalogSize(idBytes).checkCommand(catalog.read(), createRestore("load")));
    }

    @Test
    void stagedCommitIsRefusedBeforeItsFirstFragment() {
        createTable(ClusterVersion.THIRD);
        CatalogSize size = new CatalogSize(getTable().series().getHeapBytes() * 3 / 2);
        Catalog limited = Reflection.newProxy(Catalog.class, (_, _, arguments) -> {
            size.checkCommand(catalog.read(), (CatalogCommand) arguments[0]);
            return catalog.execute((CatalogCommand) arguments[0]);
        });
        TableSnapshot created = TableSnapshot.createEmpty(TableSnapshot.UNCOMMITTED_ID, "second", "", SCHEMA);
        CatalogCommand commit = CatalogCommands.commitTransaction(
                fixture.beginTransaction(),
                ADMINISTRATOR,
                List.of(
                        TableStatements.createTable("second", SCHEMA),
                        TableStatements.addSeries(created, createIds(0, SERIES_COUNT))));

        assertRefused(
                ErrorCode.LIMIT_EXCEEDED,
                "the catalog",
                () -> StagedCommits.executeCommit(limited, commit.getCommitTransaction()));

        assertThat(catalog.read().getOpenTransactions())
                .allMatch(open -> open.stagedRestore().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void snapshotIsASequenceOfBoundedParts(int version) throws IOException {
        createTable(new ClusterVersion(version));
        LongStream.range(0, 30).forEach(index -> fixture.appendRows("load", 100_000 + index, 100_000 + index));
        deleteKeys(LongStream.range(0, 50).map(index -> 4 * index));
        fixture.submitSearch(ADMINISTRATOR, "load");
        addSeries(SERIES_COUNT, 25);
        deleteKeys(LongStream.concat(LongStream.range(0, 150), LongStream.range(100_000, 100_020)));
        fixture.submitSearch(ADMINISTRATOR, "load");
        addSeries(SERIES_COUNT + 25, 25);
        fixture.appendRows("load", 200_000, 200_001);
        List<StoredCatalog> parts = new ArrayList<>();

        CatalogCodec.encodeParts(catalog.read(), 7, parts::add);

        assertThat(parts.stream()
                        .flatMap(part -> Stream.concat(
                                part.getTablesList().stream(),
                                part.getUndo().getPointsList().stream().map(StoredUndo.Point::getTable))))
                .allMatch(table -> table.getAddedBlocksCount()
                                + table.getRemovedBlockIdsCount()
                                + table.getTombstonesCount()
                                + table.getRemovedTombstoneKeysCount()
                        <= 7)
                .allMatch(table -> Iterators.size(CatalogMessages.iterateIds(table.getAddedSeries())) <= 7);
        assertThat(parts).allMatch(part -> part.getBlockLocationsCount() <= 7);
        CatalogCodec.Decoder decoder = new CatalogCodec.Decoder();
        parts.forEach(decoder::decodePart);
        for (CatalogState decoded : List.of(decoder.buildState(), reloadState())) {
            assertThat(decoded)
                    .usingRecursiveComparison()
                    .usingOverriddenEquals()
                    .isEqualTo(catalog.read());
        }
    }

    private void createTable(ClusterVersion version) {
        catalog = new InMemoryCatalog(1, 1024, version);
        fixture = new CatalogFixture(catalog);
        catalog.execute(UndoCommands.setRetention(ADMINISTRATOR, Duration.ofDays(1)));
        fixture.commitStatements(ADMINISTRATOR, TableStatements.createTable("load", SCHEMA));
        addSeries(0, SERIES_COUNT);
        fixture.appendRows("load", 0, 50_000);
    }

    private void addSeries(int firstNumber, int count) {
        catalog.execute(CatalogCommand.newBuilder()
                .setAddSeries(TableStatements.addSeries(getTable(), createIds(firstNumber, count)))
                .build());
    }

    private static SeriesIds createIds(int firstNumber, int count) {
        return CatalogMessages.toSeriesIds(IntStream.range(firstNumber, firstNumber + count)
                .mapToObj(number -> SeriesDictionary.encodeId("%0100d".formatted(number))));
    }

    private void deleteKeys(LongStream keys) {
        fixture.commitStatements(ADMINISTRATOR, TableStatements.deleteRanges(getTable(), KeyRangeSet.ofKeys(keys)));
    }

    private static CatalogCommand createRestore(String outputTable) {
        return UndoCommands.restoreTable(ADMINISTRATOR, "load", Optional.empty(), outputTable);
    }

    private CatalogState reloadState() throws IOException {
        Path file = directory.resolve("snapshot");
        SnapshotFiles.FORMAT.writeParts(file, sink -> CatalogCodec.encodeParts(catalog.read(), sink));
        return SnapshotFiles.readState(file);
    }

    private TableSnapshot getTable() {
        return catalog.read().getTable("load");
    }
}
