package io.arimadb.model.forecast;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.RowMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives the standardized one-step errors of several columns that have the same missing readings, in the segments of the likelihood.
 * The errors are linear in a column, and the gains do not depend on it, so one {@link KalmanFilter} supplies the gains for all.
 */
public final class ColumnFilter {
    private static final double[] MISSING_ROW = {};

    /** The readings between two moves of the origins. A move updates the whole state. */
    private static final int ORIGIN_INTERVAL = 16;

    /** Has no mean. */
    private final ModelEquation equation;

    private final Supplier<Optional<DD[]>> stationaryRow;
    private final double[] means;
    private final double[] intercepts;
    private final double[] errors;

    /** For each element of the state, its value in each column. A ring buffer that starts at {@link #head}. */
    private final double[][] states;

    /** The rows of a segment that has no filter yet. */
    private final List<double[]> firstRows = new ArrayList<>();

    private @Nullable KalmanFilter gains;

    /** What is subtracted from each column's readings and predictions; null unless {@link #enableOrigins} applies. */
    private double @Nullable [] origins;

    private long segmentReadingCount;
    private boolean hasStationaryStart;
    private int head;

    /**
     * @param coefficients start with the AR and MA coefficients
     * @param means the mean of each differenced column
     */
    public ColumnFilter(LikelihoodSpec spec, double[] coefficients, double[] means) {
        equation = createEquation(spec.order(), coefficients);
        stationaryRow = Suppliers.memoize(equation::computeStationaryRow);
        hasStationaryStart = spec.hasStationaryStart();
        this.means = means;
        intercepts = MathArrays.scale(computeArGain(spec.order(), coefficients), means);
        errors = new double[means.length];
        states = new double[equation.getStateLength()][means.length];
    }

    private ColumnFilter(ColumnFilter source, int[] indexes) {
        equation = source.equation;
        stationaryRow = source.stationaryRow;
        hasStationaryStart = source.hasStationaryStart;
        gains = source.gains;
        means = selectElements(source.means, indexes);
        intercepts = selectElements(source.intercepts, indexes);
        errors = new double[indexes.length];
        states = new double[source.states.length][];
        Arrays.setAll(states, i -> selectElements(source.getState(i), indexes));
    }

    /** Returns the factor by which a filter multiplies the means. */
    public static double computeArGain(Order order, double[] coefficients) {
        return Arrays.stream(LagPolynomials.expandAr(order, coefficients)).sum();
    }

    /** Returns the number of rows after which the errors no longer depend on the filter's start, unless that exceeds 2^18. */
    public static OptionalInt findWarmUpLength(Order order, double[] coefficients) {
        int length = createEquation(order, coefficients).computeWarmUpLength();
        return length < ModelEquation.MAX_WARM_UP_LENGTH ? OptionalInt.of(length) : OptionalInt.empty();
    }

    /** Returns a bound on the heap that a filter of {@code columnCount} columns takes. */
    public static long estimateBytes(Order order, int columnCount) {
        return KalmanFilter.estimateBytes(order)
                + 3L * Double.BYTES * ExpandedModel.getStateSize(order) * (columnCount + 2);
    }

    /**
     * Filters each column relative to a recent reading, if a difference removes its level. The errors of a smooth column are then rounded relative
     * to its changes.
     */
    public void enableOrigins() {
        origins = equation.order().getDifferencingLag() > 0 ? new double[means.length] : null;
    }

    /** Must precede {@link #consumeColumn}, {@link #selectColumns} and {@link #replaceColumns}. */
    public void disableOrigins() {
        if (origins != null) {
            moveOrigins(origins, new double[means.length]);
            origins = null;
        }
    }

    /** Returns whether the gains stay constant until the next row without a reading. */
    public boolean hasConstantGains() {
        return gains != null && gains.isStateKnown();
    }

    /** As {@link #consumeReading} for many readings of one {@code column}, which it alone moves past. Returns their errors. Requires {@link #hasConstantGains}. */
    public Range consumeColumn(int column, Range readings) {
        int count = readings.length();
        double[] outputs = new double[count + states.length];
        System.arraycopy(readings.array(), readings.first(), outputs, 0, count);
        new Range(outputs, 0, count).subtractConstant(intercepts[column]);
        for (int i = 0; i < states.length; i++) {
            outputs[i] -= getState(i)[column];
        }
        SparsePolynomial values = equation.valuePolynomial();
        for (int lag : values.positiveLags()) {
            VectorLoops.addMultiple(
                    outputs, lag, values.coefficients()[lag], readings.array(), readings.first(), count);
        }
        int[] lags = equation.residualPolynomial().positiveLags();
        double[] weights = equation.residualPolynomial().coefficients();
        for (int row = 0; row < count && lags.length > 0; row++) {
            double error = outputs[row];
            for (int lag : lags) {
                outputs[row + lag] -= weights[lag] * error;
            }
        }
        for (int i = 0; i < states.length; i++) {
            getState(i)[column] = -outputs[count + i];
        }
        return new Range(outputs, 0, count);
    }

    /** Returns a filter that continues the columns at {@code indexes}, for readings only. Requires {@link #hasConstantGains}. */
    public ColumnFilter selectColumns(int[] indexes) {
        checkState(hasConstantGains(), "selectColumns requires constant gains");
        return new ColumnFilter(this, indexes);
    }

    /** Copies the state of {@code selection}, which {@link #selectColumns} returned for {@code indexes}. */
    public void replaceColumns(int[] indexes, ColumnFilter selection) {
        for (int i = 0; i < states.length; i++) {
            for (int column = 0; column < indexes.length; column++) {
                getState(i)[indexes[column]] = selection.getState(i)[column];
            }
        }
    }

    /** Moves past a row without a reading, whose {@link RowMask} code is {@code code}. */
    public void skipRow(byte code) {
        if (code == RowMask.LONG_GAP) {
            gains = null;
            firstRows.clear();
            hasStationaryStart = true;
        } else if (gains != null) {
            gains.consumeValue(Double.NaN);
            double[] predictions = MathArrays.ebeAdd(intercepts, states[head]);
            advanceStates();
            addTerms(equation.valuePolynomial(), -1, predictions);
        } else if (!firstRows.isEmpty()) {
            firstRows.add(MISSING_ROW);
        }
    }

    /** Moves past a reading. Replaces {@code row} by its errors and returns true, unless it serves as a lag. */
    public boolean consumeReading(double[] row) {
        if (gains == null) {
            firstRows.add(row.clone());
            if (firstRows.size() <= countLagRows()) {
                return false;
            }
            startSegment();
        }
        if (origins != null) {
            if (segmentReadingCount++ % ORIGIN_INTERVAL == 0) {
                moveOrigins(origins, row);
            }
            CovarianceFactor.addScaled(row, -1, origins);
        }
        KalmanFilter filter = requireNonNull(gains);
        double[] predictions = states[head];
        for (int column = 0; column < errors.length; column++) {
            errors[column] = row[column] - (intercepts[column] + predictions[column]);
        }
        advanceStates();
        addTerms(equation.valuePolynomial(), -1, row);
        addTerms(equation.residualPolynomial(), 1, errors);
        double scale = 1;
        if (!filter.isStateKnown()) {
            double[] gain = filter.consumeUnitError();
            for (int i = 0; i < gain.length; i++) {
                CovarianceFactor.addScaled(getState(i), gain[i], errors);
            }
            scale = 1 / Math.sqrt(filter.getLastVariance());
        }
        for (int column = 0; column < errors.length; column++) {
            row[column] = scale * errors[column];
        }
        return true;
    }

    /** Replaces {@code current} by {@code next}, and changes the states so that all predictions move with it. */
    private void moveOrigins(double[] current, double[] next) {
        double[] changes = MathArrays.ebeSubtract(next, current);
        double[] coefficients = equation.valuePolynomial().coefficients();
        double weight = 0;
        for (int i = 0; i < equation.valuePolynomial().getDegree(); i++) {
            weight += coefficients[i];
            if (weight != 0) {
                CovarianceFactor.addScaled(getState(i), -weight, changes);
            }
        }
        System.arraycopy(next, 0, current, 0, current.length);
    }

    private static double[] selectElements(double[] values, int[] indexes) {
        return Arrays.stream(indexes).mapToDouble(index -> values[index]).toArray();
    }

    private static ModelEquation createEquation(Order order, double[] coefficients) {
        return ModelEquation.of(order, Arrays.copyOf(coefficients, order.getCoefficientCount()));
    }

    private Optional<DD[]> findStationaryRow() {
        return hasStationaryStart ? stationaryRow.get() : Optional.empty();
    }

    private int countLagRows() {
        return new LikelihoodSpec(equation.order(), findStationaryRow().isPresent()).getLagRowCount(true);
    }

    /** Moves past {@link #firstRows}, except for the last. */
    private void startSegment() {
        int lagCount = countLagRows();
        double[] zeros = firstRows.stream()
                .mapToDouble(row -> row.length == 0 ? Double.NaN : 0)
                .toArray();
        KalmanFilter filter = KalmanFilter.startSegment(equation, zeros, findStationaryRow());
        head = 0;
        segmentReadingCount = 0;
        if (origins != null) {
            Arrays.fill(origins, 0);
        }
        for (int column = 0; column < means.length; column++) {
            double[] lags = KalmanFilter.interpolateLags(readFirstValues(column), lagCount);
            double[] state = findStationaryRow().isPresent()
                    ? filter.predictFromLags(lags, means[column])
                    : KalmanFilter.startConditional(equation, lags)
                            .getState(states.length)
                            .contributions();
            double intercept = findStationaryRow().isPresent() ? intercepts[column] : 0;
            for (int i = 0; i < states.length; i++) {
                states[i][column] = state[i] - intercept;
            }
        }
        gains = filter;
        for (int row = lagCount; row < firstRows.size() - 1; row++) {
            skipRow(RowMask.MISSING);
        }
        firstRows.clear();
    }

    private double[] readFirstValues(int column) {
        return firstRows.stream()
                .mapToDouble(row -> row.length == 0 ? Double.NaN : row[column])
                .toArray();
    }

    private double[] getState(int index) {
        return states[head + index < states.length ? head + index : head + index - states.length];
    }

    private void advanceStates() {
        Arrays.fill(states[head], 0);
        head = head + 1 < states.length ? head + 1 : 0;
    }

    private void addTerms(SparsePolynomial polynomial, int sign, double[] values) {
        for (int lag : polynomial.positiveLags()) {
            CovarianceFactor.addScaled(getState(lag - 1), sign * polynomial.coefficients()[lag], values);
        }
    }
}
