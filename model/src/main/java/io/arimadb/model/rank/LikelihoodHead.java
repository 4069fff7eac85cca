package io.arimadb.model.rank;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitSums;
import io.arimadb.model.FittedModel;
import io.arimadb.model.forecast.Innovations;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;

/** The terms that the first readings of a series contribute to a model's likelihood. Not thread-safe. */
final class LikelihoodHead {
    /** As in R, a reading with a larger relative variance serves to determine a missing lag row. */
    private static final double MIN_DIFFUSE_VARIANCE = 1e4;

    private final FitSums totals;
    private final SeriesRows rows;
    private final Innovations innovations;
    private final LikelihoodSpec spec;
    private final boolean followsSegments;
    private int segmentStart;
    private int missingLagCount;
    private int row;
    private int readingCount;
    private int residualCount;
    private double sumOfSquares;
    private double logDeterminant;

    /** {@code rows} are the first of the series. They include the lag rows, and end with a reading. */
    LikelihoodHead(FittedModel model, LikelihoodSpec spec, SeriesRows rows, EstimatorVersion version) {
        totals = model.sums();
        this.rows = rows;
        this.spec = spec;
        followsSegments = version.isAtLeast(EstimatorVersion.THIRD);
        innovations = Innovations.compute(spec, model.coefficients(), rows);
        int lagRowCount = spec.getLagRowCount(true);
        missingLagCount = followsSegments
                ? 0
                : rows.slice(lagRowCount - spec.order().getDifferencingLag(), lagRowCount)
                        .countFilledRows();
    }

    /**
     * Returns the mean square of the later readings' standardized errors, times the geometric mean of their relative variances.
     *
     * @param skippedCount the number of earlier readings; at least that of the previous call
     */
    double computeVarianceAfter(int skippedCount) {
        for (; readingCount < skippedCount; row++) {
            readingCount += rows.isReading(row) ? 1 : 0;
            if (followsSegments) {
                countMissingLag();
            }
            addRow(innovations.residuals()[row], innovations.variances()[row]);
        }
        long laterCount = Math.max(1, totals.residualCount() - residualCount);
        return CommonRows.subtractHead(totals.sumOfSquares(), sumOfSquares)
                / laterCount
                * StrictMath.exp((totals.logDeterminant() - logDeterminant) / laterCount);
    }

    /** Counts the current row if it has a prior variance. The readings of a later segment cannot determine it. */
    private void countMissingLag() {
        int lag = segmentStart + spec.getLagRowCount(segmentStart == 0) - row;
        if (rows.getCode(row) == RowMask.LONG_GAP) {
            segmentStart = row + 1;
            missingLagCount = 0;
        } else if (!rows.isReading(row) && lag > 0 && lag <= spec.order().getDifferencingLag()) {
            missingLagCount++;
        }
    }

    private void addRow(double residual, double variance) {
        if (Double.isNaN(residual)) {
            return;
        }
        sumOfSquares += residual * residual;
        if (missingLagCount > 0 && variance > MIN_DIFFUSE_VARIANCE) {
            missingLagCount--;
            logDeterminant += StrictMath.log(variance / LikelihoodSpec.LAG_VARIANCE);
        } else {
            residualCount++;
            logDeterminant += StrictMath.log(variance);
        }
    }
}
