package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The regressors of the series of a batch operation: a table that they share, or columns of their own.
 *
 * @param request has their regression and its time zone
 * @param table null unless that regression names one. The caller keeps it pinned, and reserves the memory of reading it
 */
public record BatchRegressors(
        SearchRequest request, @Nullable TableSnapshot table) {
    /** Is equal for the regressions that read the same values, so that one operation serves them. */
    public record Key(List<String> columnNames, @Nullable String tableName, ZoneId zone, EstimatorVersion version) {
        /** Returns nothing unless {@code series} has regressor columns. */
        public static Optional<Key> of(SeriesDescriptor series) {
            return Optional.ofNullable(series.regression())
                    .filter(spec -> !spec.columnNames().isEmpty())
                    .map(spec -> new Key(
                            spec.columnNames(),
                            spec.tableName(),
                            series.grid().getZoneOrUtc(),
                            series.grid().version()));
        }
    }

    /** Returns {@code template} with the rows of the table, or with the indexes of the columns. */
    SeriesBatchRequest.Builder addTable(
            SeriesBatches batches, SeriesContext context, SeriesBatchRequest.Builder template) {
        SeriesDescriptor series = request.series();
        if (series.regression() instanceof RegressionSpec regression) {
            TableSnapshot source = context.getSnapshot();
            template.addAllRegressorColumnIndexes(RegressorTables.findColumnIndexes(
                    source.name(), source.schema(), regression.listSourceColumnNames()));
        }
        return table == null
                ? template
                : template.setRegressorTable(RegressionMessages.toMessage(
                        RegressorTables.readTable(batches.getCluster(), context, series, table)));
    }
}
