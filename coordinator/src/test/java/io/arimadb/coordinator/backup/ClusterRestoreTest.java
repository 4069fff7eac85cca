package io.arimadb.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogRestore;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.proto.BackupBase;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.PrimaryKey;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeResolution;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterRestoreTest {
    /** The last one exceeds a batch. */
    private static final List<Integer> MODEL_SIZES = List.of(400_000, 400_000, 400_000, 900_000, 10, 1_200_000);

    @TempDir
    Path directory;

    @Test
    void modelsAreLoggedOnceAndSharedWithTheCommit() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 0, 1);
                Transaction transaction = cluster.begin()) {
            List<CatalogState> states = new CopyOnWriteArrayList<>();
            try (var _ = cluster.catalog.addChangeListener(states::add)) {
                new ClusterRestore(createBackup(), transaction).restoreBackup();
            }

            CatalogState staged = states.get(states.size() - 2);
            OpenTransaction open = Iterables.getOnlyElement(staged.getOpenTransactions());
            Map<Long, FitOutcome> restored = cluster.catalog.read().getSearch(1).outcomesByFitId();
            assertThat(restored.values())
                    .containsExactlyElementsOf(createSearch().getOutcomesList());
            assertThat(open.stagedRestore().size()).isLessThan(1_201_000);
            assertThat(open.stagedOutcomes())
                    .hasSize(5)
                    .allSatisfy(
                            (fitId, outcome) -> assertThat(restored.get(fitId)).isSameAs(outcome));
            assertThat(CatalogCodec.decodeState(CatalogCodec.encodeState(staged))
                            .getOpenTransactions())
                    .containsExactly(open);
        }
    }

    @Test
    void searchesThatExceedTheHeapAreRefused() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 0, 1);
                Transaction transaction = cluster.begin()) {
            ClusterRestore restore = new ClusterRestore(createBackup(), transaction, 2 << 20);

            assertThatThrownBy(restore::restoreBackup).hasMessageContaining("the searches of the backup exceed 2 MiB");
            assertThat(cluster.catalog.read().getSearches()).isEmpty();
        }
    }

    @Test
    void seriesKeepTheirOrdinalsAndTheirKeyStaysUnique() throws IOException {
        TableSchema schema = new TableSchema(
                List.of(new Column("meter", ColumnType.BIGINT), new Column("ts", ColumnType.BIGINT)),
                1,
                new PrimaryKey(0, TimeResolution.MILLISECOND));
        RowBatch rows = RowBatch.ofLongs(new long[] {30, -20, 30}, new long[] {1L << 40, 5, 5});
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        SeriesDictionary expectedSeries;
        try (InProcessCluster source = new InProcessCluster(directory.resolve("source"), 1, 1);
                Transaction writer = source.begin();
                Transaction reader = source.begin()) {
            writer.createTable("t", schema);
            var _ = writer.addSeries("t", List.of(99L));
            writer.append("t", rows);
            writer.commit();
            try (ReadView view = reader.openView()) {
                expectedSeries = view.getSeries("t");
                new ClusterBackup(view, UserIdentity.FIRST_ADMINISTRATOR, List.of(), BackupBase.getDefaultInstance())
                        .writeBackup(backup);
            }
        }
        try (InProcessCluster target = new InProcessCluster(directory.resolve("target"), 1, 1);
                Transaction restore = target.begin();
                Transaction writer = target.begin()) {
            assertThat(new ClusterRestore(new ByteArrayInputStream(backup.toByteArray()), restore).restoreBackup())
                    .isEqualTo(3);

            TableSnapshot table = target.catalog.read().getTable("t");
            assertThat(table.schema()).isEqualTo(schema);
            assertThat(table.series()).isEqualTo(expectedSeries);
            writer.append("t", rows.selectRows(new int[] {0}));
            assertThatThrownBy(writer::commit).hasMessageContaining("(meter, ts)=(30, %d)", 1L << 40);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seriesIdsAreReservedOnceAndStagedInFragments(boolean hasOnlyTables) throws IOException {
        TableSchema schema = new TableSchema(
                List.of(new Column("meter", ColumnType.TEXT), new Column("ts", ColumnType.BIGINT)),
                1,
                new PrimaryKey(0, TimeResolution.SECOND));
        List<String> tableNames = List.of("first", "second");
        List<String> ids = IntStream.range(0, 10_000)
                .mapToObj(index -> "x".repeat(240) + index)
                .toList();
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        SeriesDictionary expectedSeries;
        try (InProcessCluster source = new InProcessCluster(directory.resolve("source"), 0, 1);
                Transaction writer = source.begin();
                Transaction reader = source.begin()) {
            for (String tableName : tableNames) {
                writer.createTable(tableName, schema);
                var _ = writer.addSeries(tableName, ids);
            }
            writer.commit();
            try (ReadView view = reader.openView()) {
                expectedSeries = view.getSeries("first");
                new ClusterBackup(
                                view,
                                UserIdentity.FIRST_ADMINISTRATOR,
                                hasOnlyTables ? tableNames : List.of(),
                                BackupBase.getDefaultInstance())
                        .writeBackup(backup);
            }
        }
        try (InProcessCluster target = new InProcessCluster(directory.resolve("target"), 0, 1);
                Transaction transaction = target.begin()) {
            // The remaining share holds one copy of the two dictionaries, and not three copies of one.
            target.budget.chargeBytes(
                    "other work", "a test", target.budget.getCapacityBytes() - 4 * expectedSeries.getHeapBytes());
            List<CatalogState> states = new CopyOnWriteArrayList<>();
            try (var _ = target.catalog.addChangeListener(states::add)) {
                ClusterRestore restore =
                        new ClusterRestore(new ByteArrayInputStream(backup.toByteArray()), transaction);
                var _ = hasOnlyTables ? restore.restoreTables(_ -> {}) : restore.restoreBackup();
            }

            assertThat(target.catalog.read().getTables())
                    .map(TableSnapshot::series)
                    .containsExactly(expectedSeries, expectedSeries);
            CatalogState staged = states.stream()
                    .filter(state -> state.getTables().isEmpty())
                    .toList()
                    .getLast();
            StoredCatalog snapshot = CatalogCodec.encodeState(staged);
            assertThat(snapshot.getTransactionsList())
                    .hasSizeGreaterThan(5)
                    .allMatch(element -> element.getStagedRestore().size() <= CatalogRestore.FRAGMENT_BYTES);
            assertThat(CatalogCodec.decodeState(snapshot).getOpenTransactions())
                    .containsExactlyElementsOf(staged.getOpenTransactions());
        }
    }

    private static StoredCatalog.Search createSearch() {
        StoredCatalog.Search.Builder search =
                StoredCatalog.Search.newBuilder().setId(1).setFirstFitId(1);
        for (int size : MODEL_SIZES) {
            search.getDefinitionBuilder().addOrders("(1,0,0)");
            search.addOutcomes(FitOutcome.newBuilder()
                    .setFitId(search.getOutcomesCount() + 1)
                    .setResult(ByteString.copyFrom(new byte[size])));
        }
        return search.build();
    }

    private static InputStream createBackup() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        BackupWriter writer = new BackupWriter(output, BackupWriter.FORMAT_VERSION);
        writer.writeRecord(BackupRecord.newBuilder()
                .setHeader(BackupRecord.Header.newBuilder()
                        .setCatalog(
                                StoredCatalog.newBuilder().setLastSearchId(1).setLastFitId(MODEL_SIZES.size()))));
        writer.writeRecord(BackupRecord.newBuilder().setSearch(createSearch()));
        writer.writeRecord(BackupRecord.newBuilder()
                .setTrailer(BackupRecord.Trailer.newBuilder().setSearchCount(1)));
        return new ByteArrayInputStream(output.toByteArray());
    }
}
