package io.arimadb.coordinator.fit;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.KeyedTables;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.AnalysisRequest;
import io.arimadb.rpc.proto.AnalysisRequest.TableDetail;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnalysisTablesTest {
    private static final int SERIES_COUNT = 5000;

    @Test
    void requestHasOnlyWhatTheDriverLacks(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
            KeyedTables.appendMeters(cluster, "t", 0, SERIES_COUNT);
            CatalogState senderState = cluster.catalog.read();
            TableSnapshot table = senderState.getTable("t");
            AnalysisTables tables = new AnalysisTables(table, null);

            assertThat(findAcceptedRequest(tables, senderState, senderState).getSerializedSize())
                    .isLessThan(50);

            KeyedTables.appendMeters(cluster, "t", SERIES_COUNT, SERIES_COUNT + 1);
            AnalysisRequest afterWrite = findAcceptedRequest(tables, senderState, cluster.catalog.read());
            assertThat(afterWrite.getSerializedSize()).isLessThan(500);
            assertThat(afterWrite.getSeriesCount()).isEqualTo(SERIES_COUNT);

            try (Transaction transaction = cluster.begin()) {
                transaction.dropTable("t");
                transaction.commit();
            }
            AnalysisRequest afterDrop = findAcceptedRequest(tables, senderState, cluster.catalog.read());
            assertThat(tables.estimateBytes(afterDrop.getTableDetail()))
                    .isGreaterThan(3L * afterDrop.getSerializedSize());
        }
    }

    @Test
    void driversOfVersionTwoGetTheWholeTable(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster =
                new InProcessCluster(directory, 1, new InMemoryCatalog(1, 1024, new ClusterVersion(2)))) {
            KeyedTables.appendMeters(cluster, "t", 0, 1);
            CatalogState state = cluster.catalog.read();

            assertThat(new AnalysisTables(state.getTable("t"), null).listDetails(state))
                    .containsExactly(TableDetail.WHOLE);
        }
    }

    /** Also checks that the driver gets the sender's snapshot. */
    private static AnalysisRequest findAcceptedRequest(
            AnalysisTables tables, CatalogState senderState, CatalogState driverState) {
        AnalysisRequest request = tables.listDetails(senderState).stream()
                .map(detail -> tables.encodeRequest(AnalysisRequest.getDefaultInstance(), detail))
                .filter(message ->
                        AnalysisTables.resolveTables(message, driverState).isPresent())
                .findFirst()
                .orElseThrow();
        TableSnapshot resolved =
                AnalysisTables.resolveTables(request, driverState).orElseThrow().table();
        assertThat(resolved.withSeries(tables.table().series())).isEqualTo(tables.table());
        assertThat(resolved.series().findOrdinal(SERIES_COUNT - 1L)).isEqualTo(SERIES_COUNT - 1);
        return request;
    }
}
