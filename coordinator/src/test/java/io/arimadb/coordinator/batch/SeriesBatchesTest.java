package io.arimadb.coordinator.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests name series by key ranges at cluster version 2, and by corners from version 3. */
class SeriesBatchesTest {
    private static final int SERIES_COUNT = 6;
    private static final int ROW_COUNT = 40;

    /** Gives a series eight rows in each partition. */
    private static final long TIME_STEP = 1 << 18;

    private static final TableSchema SCHEMA = new TableSchema(
            List.of(
                    new Column("ts", ColumnType.BIGINT),
                    new Column("meter", ColumnType.BIGINT),
                    new Column("value", ColumnType.DOUBLE_PRECISION)),
            0,
            new PrimaryKey(1, TimeResolution.SECOND));

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void countsAndReadsSeriesThatAreNotConsecutive(int version, @TempDir Path directory) throws IOException {
        try (InProcessCluster cluster =
                new InProcessCluster(directory, 2, new InMemoryCatalog(1, 1024, new ClusterVersion(version)))) {
            createTable(cluster);
            SeriesBatchRequest.Builder template = SeriesBatchRequest.newBuilder()
                    .setColumns(SeriesSchemas.toMessage(SCHEMA, 2))
                    .setMaxRowCount(ROW_COUNT);
            template.getModelBuilder()
                    .setOrder("(0,0,0)")
                    .setRowOptions(
                            SeriesMessages.toMessage(
                                            SeriesDescriptor.of("t", "value").toReadingOptions())
                                    .toBuilder()
                                    .setFirstTime(10 * TIME_STEP));

            assertThat(runBatch(cluster, template.setDescribeExtent(true).build()))
                    .extracting(result -> result.getExtent().getReadingCount())
                    .containsExactly(30L, 30L, 29L, 29L);
            List<SeriesResult> gaps =
                    runBatch(cluster, template.setMaxDefectCount(10).build());
            assertThat(gaps).extracting(SeriesResult::getRowCount).containsExactly(39L, 39L, 39L, 39L);
            assertThat(gaps)
                    .extracting(result ->
                            result.getAnalysis().getResult().getDefects().getEarliestCount())
                    .containsExactly(0, 0, 1, 1);
        }
    }

    /** The series with ordinal {@code n} lacks the step {@code 4 * n + 1}. Each block has every third step. */
    private static void createTable(InProcessCluster cluster) {
        try (Transaction transaction = cluster.begin()) {
            transaction.createTable("t", SCHEMA);
            transaction.commit();
        }
        for (int firstStep = 0; firstStep < 3; firstStep++) {
            RowBatch.Builder rows = RowBatch.builder(SCHEMA.getColumnTypes());
            for (int meter = 0; meter < SERIES_COUNT; meter++) {
                for (int step = firstStep; step < ROW_COUNT; step += 3) {
                    if (step != 4 * meter + 1) {
                        rows.appendLong(0, step * TIME_STEP);
                        rows.appendLong(1, meter);
                        rows.appendDouble(2, Math.sin(step * step + meter));
                        rows.endRow();
                    }
                }
            }
            try (Transaction transaction = cluster.begin()) {
                transaction.append("t", rows.build());
                transaction.commit();
            }
        }
    }

    private static List<SeriesResult> runBatch(InProcessCluster cluster, SeriesBatchRequest template) {
        ChunkCluster chunks =
                new ChunkCluster(cluster.catalog, cluster.membership, new ChunkClient(cluster.client.directory()));
        SeriesContext context = new SeriesContext(
                cluster.catalog.read().getTable("t"),
                UserIdentity.FIRST_ADMINISTRATOR,
                InProcessCluster.TIMEOUT,
                _ -> {});
        return new SeriesBatches(chunks, cluster.budget)
                .runBatch(
                        new SeriesBatches.Operation(context, template, 1024),
                        Stream.of(0, 1, 3, 5)
                                .map(ordinal -> SeriesItem.newBuilder()
                                        .setOrdinal(ordinal)
                                        .build())
                                .toList());
    }
}
