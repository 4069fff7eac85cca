package io.arimadb.model.diagnostics;

import io.arimadb.model.series.RowRange;
import java.util.List;

/**
 * Estimates in time order, on the scale of the series that the model's ARIMA part describes. The arrays have one element for each, and are never changed.
 *
 * @param readings as the table has them; NaN for a missing reading
 * @param estimates the values of {@link EstimateTask.Kind}
 * @param laterPages in the first page, if the estimates are too many for it. It then has none of them
 * @param skippedGapCount in the first page, the gaps that are too long to fill
 */
public record EstimatePage(
        long[] keys,
        double[] readings,
        double[] estimates,
        double[] standardErrors,
        List<RowRange> laterPages,
        long skippedGapCount) {
    /** An estimate in the outputs of two tasks, as objects, and in the messages that carry it. */
    public static final int BYTES_PER_ESTIMATE = 256;

    static EstimatePage createEmpty(List<RowRange> laterPages, long skippedGapCount) {
        return new EstimatePage(new long[0], new double[0], new double[0], new double[0], laterPages, skippedGapCount);
    }
}
