package io.arimadb.model.estimator;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;

/** A series in this process's memory, cut into the chunks of the default size, for the sequential fits of one search. */
public final class SequentialSeries {
    private final MemorySegment values;
    private final LocalSeries chunks;
    private final SeriesPlan plan;
    private final Estimator estimator;

    /** {@code tableChunks} are the default chunks of the table from which {@code series} was selected. */
    public SequentialSeries(PreparedSeries series, ChunkBoundaries tableChunks, FitOptions options) {
        values = MemorySegment.ofArray(series.values());
        chunks = LocalSeries.ofChunks(series.rows(), tableChunks.countRows(series.keys()));
        plan = series.plan();
        estimator = new Estimator(options);
    }

    public FittedModel fitOrder(Order order) {
        return plan.adjustRowCount(estimator.fitOrderSequentially(values, chunks, order));
    }

    public LocalSeries getChunks() {
        return chunks;
    }

    public SeriesPlan getPlan() {
        return plan;
    }
}
