package io.arimadb.model;

import io.arimadb.model.series.ChunkedSeries;
import java.lang.foreign.MemorySegment;

/** Fits ARIMA models by conditional sum of squares. */
public final class Estimator {
    private Estimator() {}

    public static FittedModel fit(ChunkedSeries series, Order order, FitOptions options, FitListener listener) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    /** Fits {@code values}, consecutive doubles in native byte order, with the scalar recurrence on one thread. */
    public static FittedModel fitSequential(MemorySegment values, Order order, FitOptions options) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
