package io.arimadb.model.forecast;

import com.google.common.primitives.Doubles;
import io.arimadb.common.Blocking;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.GapRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * Applies a model to one segment of values, of which some are missing (NaN). Element {@code i} of its state is what the rows so far
 * contribute to the value {@code i} steps ahead. Once the start and the gaps are forgotten the state is known exactly,
 * and the filter is the recurrence of the conditional sum of squares. Variances are in residual variances.
 */
final class KalmanFilter {
    private static final double LAG_DEVIATION = Math.sqrt(LikelihoodSpec.LAG_VARIANCE);

    /** A double-double number with its reference. */
    private static final int BYTES_PER_DD = 40;

    /** Dropping columns of this size changes residuals by 0.003 standard deviations. See journal/time-grid.md. */
    private static final double SMALL_VARIANCE = 0.03;

    /** Dropping these moves smoothed values by 0.02 standard errors. See journal/fill-and-anomalies.md. */
    private static final double TINY_VARIANCE = 1e-4;

    private static final int MIN_RANK = 32;
    private static final int MAX_FACTOR_ELEMENT_COUNT = 1 << 22;

    /** A longer state can have more columns than a block has rows, and {@link #limitWork} drops columns row by row. */
    private static final int MAX_SKIPPING_STATE_LENGTH = 16;

    private static final int MIN_BLOCK_LENGTH = 16;
    private static final int MAX_BLOCK_LENGTH = 512;

    private final ModelEquation equation;
    private final CovarianceFactor covariance;
    private final @Nullable MissingValues missingValues;

    /** A ring buffer that starts at {@link #head}, as do the columns of the covariance. */
    private final double[] state;

    /** Stands for {@link #covariance} from a stationary start up to the first missing reading. */
    private @Nullable StartCovariance startCovariance;

    private double lastVariance = 1;
    private boolean toleratesRoundedGains;
    private int startRowCount;
    private int head;
    private int maxRank;
    private double smallVariance;

    private KalmanFilter(ModelEquation equation, @Nullable MissingValues missingValues) {
        this.equation = equation;
        this.missingValues = missingValues;
        state = new double[equation.getStateLength()];
        covariance = new CovarianceFactor(state.length, missingValues);
        limitWork(Long.MAX_VALUE, 1);
    }

    static KalmanFilter resume(ModelEquation equation, ForecastState start) {
        KalmanFilter filter = new KalmanFilter(equation, null);
        for (int lag = filter.state.length; lag > 0; lag--) {
            filter.advanceState(getLagged(start.lastValues(), lag), getLagged(start.lastResiduals(), lag));
        }
        return filter;
    }

    /** Conditions on the first of {@code values}, as many as the value polynomial's degree, and on zero residuals. */
    static KalmanFilter startConditional(ModelEquation equation, double[] values) {
        return startConditional(equation, values, null);
    }

    private static KalmanFilter startConditional(
            ModelEquation equation, double[] values, @Nullable MissingValues missingValues) {
        KalmanFilter filter = new KalmanFilter(equation, missingValues);
        double[] lags = interpolateLags(values, equation.valuePolynomial().getDegree());
        for (int row = 0; row < lags.length; row++) {
            filter.covariance.getColumns().forEach(column -> column[filter.head] = 0);
            filter.advanceState(lags[row], 0);
            if (Double.isNaN(values[row]) && row >= equation.order().getArLag()) {
                filter.addColumn(LAG_DEVIATION, 0);
                filter.trackValue(row, lags[row], new double[0], LAG_DEVIATION);
            }
            filter.covariance.compactColumns(filter.maxRank, 0);
        }
        return filter;
    }

    /**
     * Conditions on the first of {@code values} that the differences consume. The differenced series has its stationary distribution.
     *
     * @param firstRow from {@link ModelEquation#computeStationaryRow}
     */
    private static KalmanFilter startStationary(
            ModelEquation equation, double[] values, DD[] firstRow, @Nullable MissingValues missingValues) {
        KalmanFilter filter = new KalmanFilter(equation, missingValues);
        filter.startCovariance = new StartCovariance(equation.expandModel(), firstRow);
        filter.toleratesRoundedGains = equation.toleratesRoundedGains(firstRow[0].hi());
        double[] lags = interpolateLags(values, equation.order().getDifferencingLag());
        double[] predictions = filter.predictFromLags(lags, equation.getMean());
        Arrays.setAll(filter.state, i -> predictions[i] - equation.intercept());
        for (int row = 0; row < lags.length; row++) {
            if (Double.isNaN(values[row])) {
                filter.factorStartCovariance();
                double[] errors = new double[lags.length];
                errors[row] = LAG_DEVIATION;
                filter.covariance.getColumns().add(filter.predictFromLags(errors, 0));
                filter.trackValue(row, lags[row], new double[0], LAG_DEVIATION);
                filter.covariance.compactColumns(filter.maxRank, 0);
            }
        }
        return filter;
    }

    /** Starts stationary if {@code stationaryRow} is present, and otherwise conditional. */
    static KalmanFilter startSegment(ModelEquation equation, double[] values, Optional<DD[]> stationaryRow) {
        return startSegment(equation, values, stationaryRow, null);
    }

    /** @param missingValues is positioned at the first of {@code values}, and gets those that the filter estimates */
    static KalmanFilter startSegment(
            ModelEquation equation,
            double[] values,
            Optional<DD[]> stationaryRow,
            @Nullable MissingValues missingValues) {
        return stationaryRow
                .map(firstRow -> startStationary(equation, values, firstRow, missingValues))
                .orElseGet(() -> startConditional(equation, values, missingValues));
    }

    static boolean canSkipRows(ModelEquation equation) {
        return equation.getStateLength() <= MAX_SKIPPING_STATE_LENGTH;
    }

    /** Returns a bound on the heap that the covariances of a filter of {@code order} take. */
    static long estimateBytes(Order order) {
        long length = ExpandedModel.getStateSize(order);
        long factorSize = Math.min(length, StartCovariance.MAX_FACTOR_SIZE);
        long arLag = order.getArLag();
        return Double.BYTES * Math.min(2 * length * length + 16 * length, MAX_FACTOR_ELEMENT_COUNT + 2 * length)
                + Math.max(
                        Double.BYTES * factorSize * factorSize,
                        Double.BYTES * arLag * arLag + BYTES_PER_DD * 16 * length);
    }

    /** Limits the covariance's rank, so that {@code rowCount} more rows take at most about {@code operationCount} operations. */
    void limitWork(long operationCount, long rowCount) {
        long affordableRank = Math.max(MIN_RANK, operationCount / rowCount / state.length);
        maxRank = (int) Math.min(affordableRank, MAX_FACTOR_ELEMENT_COUNT / state.length);
        smallVariance = affordableRank < state.length ? SMALL_VARIANCE : 0;
    }

    /** As {@link #limitWork}, but only drops what hardly changes any single estimate, and so bounds no work. */
    void reduceWork(long operationCount, long rowCount) {
        limitWork(operationCount, rowCount);
        maxRank = MAX_FACTOR_ELEMENT_COUNT / state.length;
        smallVariance = Math.min(smallVariance, TINY_VARIANCE);
    }

    /** Moves past one row. Returns its prediction error scaled to the residual variance, or NaN if it is missing. */
    double consumeValue(double value) {
        double prediction = equation.intercept() + state[head];
        boolean missing = Double.isNaN(value);
        if (startCovariance != null && !missing) {
            return consumeStartValue(startCovariance, value, value - prediction);
        }
        factorStartCovariance();
        List<double[]> columns = covariance.getColumns();
        if (columns.isEmpty() && !missing) {
            lastVariance = 1;
            advanceState(value, value - prediction);
            return value - prediction;
        }
        Blocking.checkInterrupted();
        // The error of the prediction moves the value if that is missing, and otherwise the residual.
        double[] errors = covariance.getRow(head);
        SparsePolynomial polynomial = missing ? equation.valuePolynomial() : equation.residualPolynomial();
        for (int j = 0; j < errors.length; j++) {
            columns.get(j)[head] = 0;
            polynomial.addToRing(columns.get(j), (head + 1) % state.length, -errors[j]);
        }
        double variance = 1 + CovarianceFactor.computeSquaredNorm(errors);
        if (missing) {
            advanceState(prediction, 0);
            addColumn(1, 1);
            trackValue(0, prediction, errors, 1);
        } else {
            advanceState(value, value - prediction);
            // Potter's square-root update.
            double[] gain = covariance.subtractProjection(
                    errors, 1 / (variance + Math.sqrt(variance)), (value - prediction) / variance);
            CovarianceFactor.addScaled(state, (value - prediction) / variance, gain);
        }
        covariance.compactColumns(maxRank, smallVariance);
        lastVariance = variance;
        return (value - prediction) / Math.sqrt(variance);
    }

    /** Returns whether the state has no error, so that a reading only advances the recurrence. */
    boolean isStateKnown() {
        return startCovariance == null && covariance.getColumns().isEmpty();
    }

    /**
     * Discards the state, and moves past a reading. Returns what a prediction error of 1 adds to each element of the state, beyond the
     * terms of the recurrence. The equation must have no mean.
     */
    double[] consumeUnitError() {
        Arrays.fill(state, 0);
        consumeValue(1);
        addTerms(state, -1, -1);
        return unroll(state, state.length);
    }

    /** Returns the variance of the last prediction error of {@link #consumeValue}. */
    double getLastVariance() {
        return lastVariance;
    }

    /**
     * Moves past the rows from {@code start} up to {@code end} without computing their residuals, if that is faster than {@link
     * #consumeValue}. Returns the next row to consume.
     */
    int skipRows(double[] values, int start, int end) {
        int row = start;
        while (row < end && canSkipRows(equation)) {
            int blockEnd = row;
            while (blockEnd < Math.min(end, row + MAX_BLOCK_LENGTH) && !Double.isNaN(values[blockEnd])) {
                blockEnd++;
            }
            if (blockEnd - row >= MIN_BLOCK_LENGTH && startCovariance == null) {
                consumeBlock(values, row, blockEnd - row);
                row = blockEnd;
            } else {
                do {
                    consumeValue(values[row++]);
                } while (row < blockEnd);
            }
        }
        return row;
    }

    /** Returns the state, with the variance that its error adds to each of the next {@code stepCount} forecasts. */
    FilteredState getState(int stepCount) {
        factorStartCovariance();
        double[] variances = new double[stepCount];
        for (double[] column : covariance.getColumns()) {
            double[] errors = FilteredState.extrapolate(equation, unroll(column, stepCount), 0, stepCount);
            for (int step = 0; step < stepCount; step++) {
                variances[step] += errors[step] * errors[step];
            }
        }
        return new FilteredState(unroll(state, stepCount), variances);
    }

    private double consumeStartValue(StartCovariance start, double value, double error) {
        lastVariance = start.getVariance();
        advanceState(value, 0);
        start.addCorrection(state, head, error);
        start.advanceRow();
        if (++startRowCount % state.length == 0) {
            Blocking.checkInterrupted();
            startCovariance = start.isNegligible() ? null : start;
            // The stationary variance has been subtracted by now.
            if (startRowCount == 2 * state.length && toleratesRoundedGains) {
                start.roundToDoubles();
            }
        }
        return error / Math.sqrt(lastVariance);
    }

    private void factorStartCovariance() {
        if (startCovariance != null) {
            for (double[] column : startCovariance.computeFactor(MAX_FACTOR_ELEMENT_COUNT / state.length)) {
                Doubles.rotate(column, head);
                covariance.getColumns().add(column);
            }
            startCovariance = null;
        }
    }

    /** Returns the state, with the intercept, after the lag rows of a stationary start whose differences have {@code mean}. */
    double[] predictFromLags(double[] lags, double mean) {
        SparsePolynomial differencing = new SparsePolynomial(LagPolynomials.expandDifferencing(equation.order()));
        SparsePolynomial ar = new SparsePolynomial(LagPolynomials.expandAr(equation.order(), equation.coefficients()));
        double[] padded = Arrays.copyOf(lags, lags.length + state.length);
        double[] contributions = new double[state.length];
        Arrays.setAll(contributions, step -> mean - differencing.applyToPast(padded, lags.length + step));
        double[] predictions = new double[state.length];
        Arrays.setAll(predictions, step -> contributions[step] + ar.applyToPast(contributions, step));
        return predictions;
    }

    /** Returns the first {@code count} values with a straight line across each gap. The first value must be a reading. */
    static double[] interpolateLags(double[] values, int count) {
        double[] lines = values.clone();
        for (int start = 1, end = 1; start < count; start = ++end) {
            while (end < values.length && Double.isNaN(values[end])) {
                end++;
            }
            double before = lines[start - 1];
            GapRule.drawLine(lines, start, end - start, before, end < values.length ? values[end] : before);
        }
        return Arrays.copyOf(lines, count);
    }

    /**
     * The recurrence's residuals are linear in the state's error, which a regression on each column's residuals thus estimates. A
     * vector has those {@code count} residuals, the error's prior, and the final state. Gram-Schmidt on the first two parts solves the
     * regression, and leaves the updated columns and state in the third.
     */
    private void consumeBlock(double[] values, int start, int count) {
        Blocking.checkInterrupted();
        covariance.reduceRank();
        List<double[]> columns = covariance.getColumns();
        int stateOffset = count + columns.size();
        double[] readings = new double[count + state.length];
        System.arraycopy(values, start, readings, 0, count);
        double[] inputs = new double[readings.length];
        for (int row = 0; row < inputs.length; row++) {
            inputs[row] = (row < count ? readings[row] - equation.intercept() : 0)
                    + equation.valuePolynomial().applyToPast(readings, row);
        }
        List<double[]> basis = new ArrayList<>();
        for (int j = 0; j <= columns.size(); j++) {
            boolean isState = j == columns.size();
            double[] ring = isState ? state : columns.get(j);
            double[] vector = runRecurrence(ring, isState ? inputs : new double[inputs.length], count, stateOffset);
            if (!isState) {
                vector[count + j] = 1;
            }
            for (double[] unit : basis) {
                CovarianceFactor.addScaled(vector, -CovarianceFactor.sumProducts(vector, unit, stateOffset), unit);
            }
            double scale = isState ? 1 : 1 / Math.sqrt(CovarianceFactor.sumProducts(vector, vector, stateOffset));
            for (int i = 0; i < vector.length; i++) {
                vector[i] *= scale;
            }
            basis.add(vector);
            System.arraycopy(vector, stateOffset, ring, 0, ring.length);
        }
        head = 0;
    }

    /**
     * Returns {@code count} residuals from the state {@code ring}, and at {@code stateOffset} the state after them.
     *
     * @param inputs the value polynomial's output for those rows and one state's length more. Overwritten
     */
    private double[] runRecurrence(double[] ring, double[] inputs, int count, int stateOffset) {
        for (int i = 0; i < ring.length; i++) {
            inputs[i] -= ring[(head + i) % ring.length];
        }
        double[] vector = new double[stateOffset + ring.length];
        for (int row = 0; row < count; row++) {
            vector[row] = inputs[row] - equation.residualPolynomial().applyToPast(vector, row);
        }
        for (int i = 0; i < ring.length; i++) {
            inputs[count + i] -= equation.residualPolynomial().applyToPast(vector, count + i);
        }
        for (int i = 0; i < ring.length; i++) {
            vector[stateOffset + i] = -inputs[count + i];
        }
        return vector;
    }

    private double[] unroll(double[] ring, int stepCount) {
        double[] elements = new double[Math.min(ring.length, stepCount)];
        Arrays.setAll(elements, i -> ring[(head + i) % ring.length]);
        return elements;
    }

    private void advanceState(double value, double residual) {
        state[head] = 0;
        head = head + 1 == state.length ? 0 : head + 1;
        addTerms(state, value, residual);
    }

    private void addColumn(double valueError, double residualError) {
        double[] column = new double[state.length];
        addTerms(column, valueError, residualError);
        covariance.getColumns().add(column);
    }

    /** The value's own error is the covariance's last column. */
    private void trackValue(int rowOffset, double mean, double[] errors, double deviation) {
        if (missingValues != null) {
            missingValues.addValue(
                    rowOffset, mean, errors, covariance.getColumns().size() - 1, deviation);
        }
    }

    private void addTerms(double[] ring, double value, double residual) {
        equation.valuePolynomial().addToRing(ring, head, -value);
        equation.residualPolynomial().addToRing(ring, head, residual);
    }

    private static double getLagged(double[] sequence, int lag) {
        return lag <= sequence.length ? sequence[sequence.length - lag] : 0;
    }
}
