package io.arimadb.model.forecast;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.arimadb.model.Arguments;
import io.arimadb.model.series.GapRule;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.ResizableDoubleArray;
import org.jspecify.annotations.Nullable;

/**
 * Filters a stream of values, NaN where a reading is missing, in the segments of the likelihood: a long gap begins a new {@link
 * KalmanFilter} with a stationary start. Until a reading follows the new segment's lag rows, forecasts come from the previous filter,
 * across the gap. That filter gets those rows only if a forecast is requested.
 */
final class SegmentFilter {
    private final ModelEquation equation;
    private final GapRule rule;
    private final Supplier<Optional<DD[]>> stationaryRow;
    private final double lagResidual;

    /** The rows that {@link #filter} has not consumed. */
    private final ResizableDoubleArray pendingRows = new ResizableDoubleArray();

    /** The rows of a segment that has no filter yet, or none. */
    private final ResizableDoubleArray segmentRows = new ResizableDoubleArray();

    private @Nullable KalmanFilter filter;
    private boolean hasStationaryStart;
    private long missingCount;
    private Consumer<KalmanFilter> workSetter = _ -> {};

    /**
     * @param hasStationaryStart whether the first segment has one too; otherwise it starts with zero residuals
     * @param lagResidual stands for the residual of each reading that serves as a lag
     */
    SegmentFilter(ModelEquation equation, boolean hasStationaryStart, double lagResidual) {
        this.equation = equation;
        this.hasStationaryStart = hasStationaryStart;
        this.lagResidual = lagResidual;
        rule = GapRule.of(equation.order());
        stationaryRow = Suppliers.memoize(equation::computeStationaryRow);
    }

    /** Continues a segment without gaps. Lag rows have NaN as their residual. */
    static SegmentFilter resume(ModelEquation equation, ForecastState start) {
        SegmentFilter segments = new SegmentFilter(equation, true, Double.NaN);
        segments.filter = KalmanFilter.resume(equation, start);
        return segments;
    }

    /** As {@link KalmanFilter#limitWork}, for later segments too. */
    void limitWork(long operationCount, long rowCount) {
        setWork(segment -> segment.limitWork(operationCount, rowCount));
    }

    /** As {@link KalmanFilter#reduceWork}, for later segments too. */
    void reduceWork(long operationCount, long rowCount) {
        setWork(segment -> segment.reduceWork(operationCount, rowCount));
    }

    private void setWork(Consumer<KalmanFilter> setter) {
        workSetter = setter;
        if (filter != null) {
            setter.accept(filter);
        }
    }

    /** As {@link KalmanFilter#consumeValue}. */
    double consumeValue(double value) {
        boolean isEmpty = filter == null && pendingRows.getNumElements() == 0;
        if (Double.isNaN(value)) {
            missingCount++;
            if (!isEmpty) {
                addRow(value, false);
            }
            return Double.NaN;
        }
        boolean endsLongGap = rule.isLong(missingCount);
        missingCount = 0;
        hasStationaryStart |= endsLongGap;
        if (filter != null && !endsLongGap && pendingRows.getNumElements() + segmentRows.getNumElements() == 0) {
            return filter.consumeValue(value);
        }
        addRow(value, isEmpty || endsLongGap);
        if (segmentRows.getNumElements() > 0) {
            if (segmentRows.getNumElements() <= countLagRows()) {
                return lagResidual;
            }
            startFilter(segmentRows.getElements());
            segmentRows.clear();
        }
        return consumePendingRows();
    }

    /** Moves past a long gap of unknown length. A forecast is invalid until the next segment has its lag rows. */
    void endSegment() {
        missingCount += rule.maxShortLength() + 1;
    }

    /** As {@link KalmanFilter#getLastVariance}, after a reading that is not a lag. */
    double getLastVariance() {
        return getFilter().getLastVariance();
    }

    /** As {@link KalmanFilter#skipRows}. */
    int skipRows(double[] values, int start, int end) {
        int row = start;
        while (row < end && KalmanFilter.canSkipRows(equation)) {
            consumeValue(values[row++]);
            if (filter != null && missingCount == 0 && segmentRows.getNumElements() == 0) {
                row = filter.skipRows(values, row, findSegmentEnd(values, row, end));
            }
        }
        return row;
    }

    /** As {@link KalmanFilter#getState}. */
    FilteredState getState(int stepCount) {
        if (filter == null) {
            Arguments.checkRowCount(
                    "a forecast of order " + equation.order(), pendingRows.getNumElements(), countLagRows());
            startFilter(pendingRows.getElements());
        }
        consumePendingRows();
        return getFilter().getState(stepCount);
    }

    private void addRow(double value, boolean beginsSegment) {
        pendingRows.addElement(value);
        if (beginsSegment) {
            segmentRows.clear();
        }
        if (beginsSegment || segmentRows.getNumElements() > 0) {
            segmentRows.addElement(value);
        }
    }

    /** Returns the row after the last reading before {@code end} or a long gap. A reading precedes {@code start}. */
    private int findSegmentEnd(double[] values, int start, int end) {
        int segmentEnd = start;
        for (int row = start; row < end && !rule.isLong(row - segmentEnd); row++) {
            segmentEnd = Double.isNaN(values[row]) ? segmentEnd : row + 1;
        }
        return segmentEnd;
    }

    private Optional<DD[]> findStationaryRow() {
        return hasStationaryStart ? stationaryRow.get() : Optional.empty();
    }

    private int countLagRows() {
        return findStationaryRow().isPresent()
                ? equation.order().getDifferencingLag()
                : equation.order().getConditioningRowCount();
    }

    private void startFilter(double[] rows) {
        filter = KalmanFilter.startSegment(equation, rows, findStationaryRow());
        workSetter.accept(filter);
        pendingRows.clear();
        for (int row = countLagRows(); row < rows.length; row++) {
            pendingRows.addElement(rows[row]);
        }
    }

    /** Returns the residual of the last of them. */
    private double consumePendingRows() {
        double residual = Double.NaN;
        for (int row = 0; row < pendingRows.getNumElements(); row++) {
            residual = getFilter().consumeValue(pendingRows.getElement(row));
        }
        pendingRows.clear();
        return residual;
    }

    private KalmanFilter getFilter() {
        return requireNonNull(filter);
    }
}
