package io.arimadb.model.estimator;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** A series in this process's memory, cut into the chunks of the default size, for the sequential fits of one search. */
public final class SequentialSeries {
    private final MemorySegment values;
    private final LocalSeries chunks;
    private final SeriesPlan plan;
    private final Estimator estimator;
    private final @Nullable RegressionSeries regression;

    /** {@code tableChunks} are the default chunks of the table from which {@code series} was selected. */
    public SequentialSeries(PreparedSeries series, ChunkBoundaries tableChunks, FitOptions options) {
        this(series, tableChunks, options, null);
    }

    public SequentialSeries(
            PreparedSeries series,
            ChunkBoundaries tableChunks,
            FitOptions options,
            @Nullable RegressionInputs regressors) {
        values = MemorySegment.ofArray(series.values());
        chunks = LocalSeries.ofChunks(
                regressors == null ? series.rows() : regressors.addColumns(series.rows(), series.keys()),
                tableChunks.countRows(series.keys()));
        plan = series.plan();
        estimator = new Estimator(options);
        regression = regressors == null ? null : regressors.createSeries(chunks, plan);
    }

    public FittedModel fitOrder(Order order) {
        return plan.adjustRowCount(
                regression == null
                        ? estimator.fitOrderSequentially(values, chunks, order)
                        : estimator.fitRegressionSequentially(regression, order));
    }

    public OrderSelector.Input toSelectionInput() {
        return new OrderSelector.Input(chunks, plan, regression);
    }

    public LocalSeries getChunks() {
        return chunks;
    }

    /** Returns the series that the ARIMA part of {@code model} describes. */
    public ChunkedSeries getModeledRows(FittedModel model) {
        return regression == null ? chunks : regression.getErrors(model);
    }

    public SeriesPlan getPlan() {
        return plan;
    }
}
