package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.SeriesBlockIndex;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeriesClusteringTest extends MaintenanceTestBase {
    private static final int CHUNK_ROWS = 1024;
    private static final int SERIES_COUNT = 256;
    private static final int ROWS_PER_PARTITION = 32;
    private static final long TIME_STEP = (1 << 21) / ROWS_PER_PARTITION;
    private static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("ts", ColumnType.BIGINT), new Column("meter", ColumnType.TEXT)),
            0,
            new PrimaryKey(1, TimeResolution.SECOND));

    @BeforeEach
    void disableHedging() {
        InProcessCluster.disableHedging();
    }

    @BeforeEach
    void createTable() throws IOException {
        startCluster(4, 2, CHUNK_ROWS);
        commit(transaction -> {
            transaction.dropTable(TABLE);
            transaction.createTable(TABLE, SCHEMA);
        });
    }

    @Test
    void partitionsOfASeriesShareReplicas() {
        appendRows(0, 3 * ROWS_PER_PARTITION);
        while (compactor.compactTable(getTable())) {}
        appendRows(3 * ROWS_PER_PARTITION, 4 * ROWS_PER_PARTITION);
        while (compactor.compactTable(getTable())) {}

        Map<Integer, Set<List<Integer>>> replicasByOrdinal = getTable().getBlocks().stream()
                .collect(Collectors.groupingBy(
                        block -> SCHEMA.getKeyCodec()
                                .decodeOrdinal(block.keyRange().firstKey()),
                        Collectors.mapping(block -> getReplicas(block.id()), Collectors.toSet())));
        assertThat(getTable().getBlocks()).hasSize(32).allMatch(block -> block.rowCount() == CHUNK_ROWS);
        assertThat(replicasByOrdinal.values()).hasSize(8).allMatch(replicas -> replicas.size() == 1);
        assertThat(replicasByOrdinal.values().stream().distinct()).hasSize(4);
        assertKeys(LongStream.range(0, 4L * ROWS_PER_PARTITION * SERIES_COUNT)
                .map(row -> TIME_STEP
                        * (row / (ROWS_PER_PARTITION * SERIES_COUNT) * ROWS_PER_PARTITION + row % ROWS_PER_PARTITION))
                .boxed()
                .toList());
    }

    @Test
    void catalogSnapshotKeepsTheDictionary() {
        appendRows(0, 1);

        TableSnapshot decoded = CatalogCodec.decodeState(CatalogCodec.encodeState(cluster.catalog.read()))
                .getTable(TABLE);

        assertThat(decoded).isEqualTo(getTable());
        assertThat(decoded.series().getId(SERIES_COUNT - 1, ColumnType.TEXT)).isEqualTo("meter 255");
    }

    @Test
    void findsTheOneBlockOfASeriesInALoadBySeries() {
        loadBySeries();
        KeyRangeSet keys = KeyRangeSet.of(SCHEMA.getKeyCodec().getPartitionKeys(1, 40, 40));

        assertThat(SeriesBlockIndex.listBlocks(getTable(), keys))
                .extracting(BlockEntry::ordinals)
                .containsExactly(new KeyRange(40, 47));
        assertThat(SeriesBlockIndex.of(getTable()).findMainBlock(47).map(BlockEntry::ordinals))
                .hasValue(new KeyRange(40, 47));
        assertThat(CatalogCodec.decodeState(CatalogCodec.encodeState(cluster.catalog.read()))
                        .getTable(TABLE))
                .isEqualTo(getTable());
    }

    @Test
    void clustersALoadBySeriesOnlyOnceASixteenthOfItsRowsAreOthers() {
        loadBySeries();
        appendRows(3 * ROWS_PER_PARTITION, 3 * ROWS_PER_PARTITION + 6);
        assertThat(compactor.compactTable(getTable())).isFalse();

        appendRows(3 * ROWS_PER_PARTITION + 6, 3 * ROWS_PER_PARTITION + 7);
        while (compactor.compactTable(getTable())) {}

        assertThat(getTable().getBlocks()).noneMatch(BlockEntry::hasOrdinals);
    }

    @Test
    void findsADuplicateKeyInALoadBySeries() {
        loadBySeries();

        assertThatThrownBy(() -> commit(transaction -> {
                    transaction.append(TABLE, createRows(0, 1, 4 * ROWS_PER_PARTITION, 4 * ROWS_PER_PARTITION + 1));
                    transaction.append(TABLE, createRows(100, 101, ROWS_PER_PARTITION, ROWS_PER_PARTITION + 1));
                }))
                .hasMessageContaining("meter 100");
    }

    /** Gives each block three partitions of eight series. */
    private void loadBySeries() {
        for (int meter = 0; meter < SERIES_COUNT; meter += 8) {
            RowBatch rows = createRows(meter, meter + 8, 0, 3 * ROWS_PER_PARTITION);
            commit(transaction -> transaction.append(TABLE, rows));
        }
    }

    /** Appends in time order, as readings arrive. */
    private void appendRows(int startStep, int endStep) {
        commit(transaction -> transaction.append(TABLE, createRows(0, SERIES_COUNT, startStep, endStep)));
    }

    private static RowBatch createRows(int startMeter, int endMeter, int startStep, int endStep) {
        RowBatch.Builder rows = RowBatch.builder(SCHEMA.getColumnTypes());
        for (int step = startStep; step < endStep; step++) {
            for (int meter = startMeter; meter < endMeter; meter++) {
                rows.appendLong(0, step * TIME_STEP);
                rows.appendText(1, "meter " + meter);
                rows.endRow();
            }
        }
        return rows.build();
    }
}
