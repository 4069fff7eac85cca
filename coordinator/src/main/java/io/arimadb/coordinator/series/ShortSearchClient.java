package io.arimadb.coordinator.series;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.batch.SeriesWorkers;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.chunk.SeriesPhase;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ShortSearchRequest;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** Runs the whole search of a short series as one task on a worker. Any coordinator can use it. Thread-safe. */
public final class ShortSearchClient implements ShortSearchRunner {
    /** Longer series gain from the summaries that their chunks cache. */
    private static final int MAX_ROW_COUNT = 1 << 18;

    private final ChunkCluster cluster;
    private final SeriesWorkers workers;

    public ShortSearchClient(ChunkCluster cluster) {
        this.cluster = cluster;
        workers = new SeriesWorkers(cluster);
    }

    @Override
    public boolean isShort(TableSnapshot table) {
        return !table.schema().hasSeriesColumn()
                && table.sumStoredRows()
                        <= Math.min(
                                MAX_ROW_COUNT, cluster.catalog().getLocalState().getChunkRows());
    }

    @Override
    public List<FitOutcome> runSearch(
            SeriesContext context, SearchSpec spec, int valueColumnIndex, List<Integer> orderIndexes) {
        TableSchema schema = context.getSnapshot().schema();
        ShortSearchRequest template = ShortSearchRequest.newBuilder()
                .setMaxRowCount(Math.toIntExact(context.getSnapshot().sumStoredRows()))
                .setColumns(SeriesSchemas.toMessage(schema, valueColumnIndex))
                .setSpec(SeriesMessages.toMessage(spec))
                .addAllOrderIndexes(orderIndexes)
                .addAllRegressorColumnIndexes(
                        spec.regression() instanceof RegressionSpec regression
                                ? Lists.transform(regression.columnNames(), schema::getColumnIndex)
                                : List.of())
                .build();
        context.startPhase(SeriesPhase.Step.FITTING);
        return workers.runTask(
                        context,
                        List.of(KeyRange.ALL),
                        (stub, rows) -> stub.runSearch(
                                template.toBuilder().setRows(rows).build()))
                .getOutcomesList();
    }
}
