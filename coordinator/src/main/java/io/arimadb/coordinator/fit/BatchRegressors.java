package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.batch.SeriesBatches;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.RegressorTables;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.rpc.chunk.RegressionMessages;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The regressors of the series of a batch operation: a table that they share, or columns of their own.
 *
 * @param series has their regression and its time zone
 * @param table null unless that regression names one. The caller keeps it pinned, and reserves the memory of reading it
 */
public record BatchRegressors(
        SeriesDescriptor series, @Nullable TableSnapshot table) {
    /** Returns {@code template} with the rows of the table, or with the indexes of the columns. */
    SeriesBatchRequest.Builder addTable(
            SeriesBatches batches, SeriesContext context, SeriesBatchRequest.Builder template) {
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

    /** Returns whether the regressors of {@code other} are these. */
    boolean canServe(SeriesDescriptor other) {
        return other.regression() == null
                || (Objects.equals(other.regression(), series.regression())
                        && other.grid().getZoneOrUtc().equals(series.grid().getZoneOrUtc()));
    }
}
