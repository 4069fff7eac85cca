package io.arimadb.model.regression;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Transform;
import io.arimadb.model.readings.TimeGrid;
import java.time.ZoneId;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the response and the regressors of a <em>regression series</em>. The columns of such a series are the values, the times as
 * {@link #toTime} gives them, and the regressors that the source table stores.
 *
 * @param storedColumnCount the regressors among the columns of the series; 0 if there is a {@code table}
 * @param grid its intervals are the unit of the Fourier periods
 * @param zone the clock of the Fourier terms
 * @param level is subtracted from the transformed values
 * @param hasThirdVersion whether the sums have the arithmetic of estimator version 3
 */
public record Design(
        Transform transform,
        int storedColumnCount,
        @Nullable RegressorTable table,
        FourierTerms fourier,
        TimeGrid grid,
        ZoneId zone,
        double level,
        boolean hasThirdVersion) {
    public static final int TIME_COLUMN = 1;
    public static final int FIRST_STORED_COLUMN = 2;

    /** Besides one for each regressor: a count, the sums of the constant and of the errors, the combined terms, and an array's header and reference. */
    private static final int VALUES_PER_PHASE = 8;

    /** {@code table} has the columns of {@code spec}, or is null if the series has them. */
    public static Design of(RegressionSpec spec, @Nullable RegressorTable table, TimeGrid grid, ZoneId zone) {
        if (grid.kind() == TimeGrid.Kind.NONE && !spec.fourier().seasons().isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "the periods of fourier count intervals, but the times have no regular interval; set time_interval");
        }
        return new Design(
                spec.transform(),
                table == null ? spec.columnNames().size() : 0,
                table,
                spec.fourier(),
                grid,
                zone,
                0,
                false);
    }

    /** Returns {@code key} as a value of the time column. */
    public static double toTime(long key) {
        double time = (double) key;
        if ((long) time != key) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "regressors, fourier and transform need times of at most 53 significant bits, but one has the key %d; store the times in a coarser unit"
                            .formatted(key));
        }
        return time;
    }

    /** Returns the number of regressors that are not Fourier terms. */
    int getColumnCount() {
        return table == null ? storedColumnCount : table.columnCount();
    }

    int countTerms() {
        return getColumnCount() + fourier.listTerms().size();
    }

    boolean hasFourierTerms() {
        return !fourier.seasons().isEmpty();
    }

    /** Returns whether sums with Fourier terms are grouped by phase, which changes their bits. */
    boolean usesPeriodicity() {
        return hasThirdVersion && hasFourierTerms();
    }

    /** Returns the number of phases by which sums with Fourier terms are grouped, or 0. */
    int countPhases() {
        return usesPeriodicity() ? fourier.findCycleLength() : 0;
    }

    /** Returns the indexes of the columns that are not Fourier terms, among {@code columnCount} that start with the regressors. */
    int[] listOtherIndexes(int columnCount) {
        return IntStream.concat(IntStream.range(0, getColumnCount()), IntStream.range(countTerms(), columnCount))
                .toArray();
    }

    int getSeriesColumnCount() {
        return FIRST_STORED_COLUMN + storedColumnCount;
    }

    double computeResponse(double value) {
        return transform.apply(value) - level;
    }

    Design withLevel(double value) {
        return new Design(transform, storedColumnCount, table, fourier, grid, zone, value, hasThirdVersion);
    }

    Design withTable(RegressorTable value) {
        return new Design(transform, storedColumnCount, value, fourier, grid, zone, level, hasThirdVersion);
    }

    /** Returns this design with other rows in its table, if it has one. */
    Design withTableCells(double[] cells) {
        return table == null ? this : withTable(new RegressorTable(table.columnCount(), cells));
    }

    Design withoutColumns() {
        return new Design(transform, 0, null, fourier, grid, zone, level, hasThirdVersion);
    }

    Design withoutFourierTerms() {
        return new Design(transform, storedColumnCount, table, FourierTerms.NONE, grid, zone, level, false);
    }

    Design withThirdVersion() {
        return new Design(transform, storedColumnCount, table, fourier, grid, zone, level, true);
    }

    /** Returns a bound on the heap that two {@link DesignReader}s take, with the table and the values by phase. */
    long estimateBytes() {
        long tableLength = table == null ? 0 : table.cells().length;
        long phaseValueCount = (long) fourier.findCycleLength() * (countTerms() + VALUES_PER_PHASE);
        return Double.BYTES
                * (tableLength
                        + phaseValueCount
                        + 4L * fourier.seasons().size() * FourierValues.MAX_CACHED_VALUE_COUNT);
    }
}
