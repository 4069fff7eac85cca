package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.DoubleDoubles.computeDot;
import static java.util.Objects.requireNonNull;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.Segment;
import io.arimadb.model.kernel.SegmentSweep;
import io.arimadb.model.kernel.SegmentSweep.SharedRows;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.numbers.core.DD;

/**
 * The likelihood of complete segments at one coefficient vector. A segment's residuals are {@code e = e0 + H z}: those from lags of
 * zero, plus the {@link StartResponses} to its start state {@code z}, which has the stationary covariance {@code P}. With {@code G = H' H}:
 *
 * <pre>
 * SSE = the minimum over z of e' e + z' P^-1 z, at z = P u with u = -(I + G P)^-1 H' e0
 * ln det = ln det(I + G P)
 * </pre>
 *
 * <p>One sweep gives {@code H' e0}, and reads a segment only until the responses have decayed. A second one gives {@code e' e} and its
 * gradient at a fixed {@code z}, which suffices at a minimum. The methods must be called in their order. Not thread-safe.
 */
final class SegmentSums {
    /**
     * The first sweep adds this impulse to the input of the AR derivatives. The rows, which are below 1e100, then vanish beside it, so that
     * the derivatives are the columns of {@code H}, and the AR gradient is a multiple of {@code H' e0}.
     */
    private static final double DOMINANT_IMPULSE = 0x1p500;

    private final Order order;
    private final double[] coefficients;
    private final SharedRows rows;
    private final List<Segment> segments;
    private final boolean isFirstConditional;
    private final int p;
    private final int q;
    private final int size;
    private final StationaryCovariance covariance;
    private final Recurrence recurrence;
    private final int decayLength;

    /** The sums of each segment in the two sweeps. */
    private final List<DD[]> projections = new ArrayList<>();

    private final List<DD[]> residualSums = new ArrayList<>();

    private DD startSse = DD.ZERO;
    private DD logDeterminant = DD.ZERO;
    private long residualCount;

    /** The derivatives of both sums by {@code P}, and their other terms of the gradient that no sweep computes. */
    private DD[][] sseByCovariance;

    private final DD[][] determinantByCovariance;
    private final DD[] sseGradient;
    private final DD[] determinantGradient;

    /** The matrices of all segments with one length, where {@code inverse} is that of {@code I + G P}. */
    private record Solution(DD[][] gram, DD[][] inverse) {}

    /** @param isFirstConditional whether the first of {@code segments} has residuals of zero on its AR lags, instead of a stationary start */
    SegmentSums(
            Order order, double[] coefficients, SharedRows rows, List<Segment> segments, boolean isFirstConditional) {
        this.order = order;
        this.coefficients = coefficients;
        this.rows = rows;
        this.segments = segments;
        this.isFirstConditional = isFirstConditional;
        p = order.getArLag();
        q = order.getMaLag();
        covariance =
                new StationaryCovariance(new ExpandedModel(Order.of(p, 0, q), DoubleDoubles.fromDoubles(coefficients)));
        size = covariance.getFirstRow().length;
        recurrence = new Recurrence(order, coefficients, DerivativeOrder.GRADIENT);
        decayLength = Math.clamp(recurrence.computeDecayLength(), 0, Integer.MAX_VALUE - size) + size;
        sseByCovariance = DoubleDoubles.createZeroMatrix(size);
        determinantByCovariance = DoubleDoubles.createZeroMatrix(size);
        sseGradient = DoubleDoubles.createZeros(coefficients.length);
        determinantGradient = DoubleDoubles.createZeros(coefficients.length);
    }

    /** Returns the first sweep. Its order has AR coefficients of zero up to the size of the state. */
    SegmentSweep planProjections() {
        double[] padded = new double[coefficients.length + size - p];
        System.arraycopy(coefficients, 0, padded, 0, p);
        System.arraycopy(coefficients, p, padded, size, coefficients.length - p);
        int differenceCount = order.getDifferencingLag();
        SegmentSweep sweep = new SegmentSweep(
                rows, new Recurrence(Order.of(size, differenceCount, q), padded, DerivativeOrder.GRADIENT));
        for (Segment segment : segments) {
            int endRow = segment.firstRow() + differenceCount + countResponseRows(segment);
            projections.add(sweep.addSegment(new Segment(segment.firstRow(), endRow), new double[0], DOMINANT_IMPULSE));
        }
        return sweep;
    }

    /** Returns the second sweep. */
    SegmentSweep planResiduals() {
        Map<Integer, Solution> solutions = solveLengths();
        SegmentSweep sweep = new SegmentSweep(rows, recurrence);
        for (int index = 0; index < segments.size(); index++) {
            Segment segment = segments.get(index);
            Solution solution = requireNonNull(solutions.get(countResponseRows(segment)));
            DD[] projection = DoubleDoubles.scaleVector(
                    Arrays.copyOfRange(projections.get(index), 1, 1 + size), DD.of(-0.5 / DOMINANT_IMPULSE));
            DD[] state = index == 0 && isFirstConditional
                    ? addConditionalStart(
                            sweep.readValues(segment, Math.min(p, countResiduals(segment))), solution, projection)
                    : addStationaryStart(solution, projection);
            residualCount += countResiduals(segment);
            residualSums.add(sweep.addSegment(segment, DoubleDoubles.getHighParts(state), 0));
        }
        return sweep;
    }

    LikelihoodSums computeTotals() {
        DD sse = startSse;
        DD[] gradient = sseGradient;
        for (DD[] sums : residualSums) {
            sse = sse.add(sums[0]);
            gradient = Matrices.add(gradient, Arrays.copyOfRange(sums, 1, sums.length));
        }
        return new LikelihoodSums(
                sse,
                logDeterminant,
                residualCount,
                addCovarianceGradient(gradient, sseByCovariance),
                addCovarianceGradient(determinantGradient, determinantByCovariance),
                0,
                Precision.DOUBLE,
                0);
    }

    /** Returns the matrices by {@link #countResponseRows}, and adds the determinants, which do not depend on the values. */
    private Map<Integer, Solution> solveLengths() {
        TreeMap<Integer, Integer> stationaryCounts = new TreeMap<>();
        for (int index = 0; index < segments.size(); index++) {
            stationaryCounts.merge(
                    countResponseRows(segments.get(index)), index == 0 && isFirstConditional ? 0 : 1, Integer::sum);
        }
        StartResponses responses = new StartResponses(
                Arrays.copyOfRange(coefficients, p, p + q), size, segments.isEmpty() ? 0 : stationaryCounts.lastKey());
        Map<Integer, Solution> solutions = new TreeMap<>();
        stationaryCounts.forEach((rowCount, segmentCount) -> {
            responses.extendTo(rowCount);
            DD[][] gram = responses.computeGram();
            DD[][] system =
                    Matrices.add(Matrices.createIdentity(size), Matrices.multiply(gram, covariance.getMatrix()));
            DD[][] inverse = DoubleDoubles.invertMatrix(system);
            solutions.put(rowCount, new Solution(gram, inverse));
            DD weight = DD.of(segmentCount.intValue());
            logDeterminant = logDeterminant.add(weight.multiply(computeLogDeterminant(system)));
            DD[][] byCovariance = Matrices.multiply(inverse, gram);
            Arrays.setAll(
                    determinantByCovariance,
                    i -> Matrices.addMultiple(determinantByCovariance[i], byCovariance[i], weight));
            DD[] byMa = responses.differentiateTrace(Matrices.multiply(covariance.getMatrix(), inverse));
            for (int j = 0; j < q; j++) {
                determinantGradient[p + j] = determinantGradient[p + j].add(byMa[j].multiply(weight));
            }
        });
        return solutions;
    }

    /** Returns {@code z}. */
    private DD[] addStationaryStart(Solution solution, DD[] projection) {
        // This is H' e, which equals -u.
        DD[] adjoint = Matrices.multiply(solution.inverse(), projection);
        DD[] state = DoubleDoubles.scaleVector(Matrices.multiply(covariance.getMatrix(), adjoint), DD.of(-1));
        startSse = startSse.subtract(computeDot(adjoint, state));
        sseByCovariance = Matrices.addOuterProduct(sseByCovariance, adjoint, -1);
        correctMeanDerivative(adjoint);
        return state;
    }

    /** Returns the {@code z} that cancels the residuals of the first {@code values}. It depends on the coefficients. */
    private DD[] addConditionalStart(double[] values, Solution solution, DD[] projection) {
        DD[] state = DoubleDoubles.createZeros(size);
        for (int row = 0; row < values.length; row++) {
            state[row] = DD.of(-values[row]);
            for (int lag = 1; lag <= row; lag++) {
                state[row] = state[row].add(DD.ofProduct(coefficients[lag - 1], values[row - lag]));
            }
        }
        DD[] adjoint = Matrices.add(projection, Matrices.multiply(solution.gram(), state));
        for (int row = 0; row < values.length; row++) {
            for (int lag = 1; lag <= row; lag++) {
                sseGradient[lag - 1] = sseGradient[lag - 1].add(adjoint[row].multiply(2 * values[row - lag]));
            }
            addMeanDerivative(adjoint[row].multiply(2 * (1 - sumCoefficients(0, row))));
        }
        correctMeanDerivative(adjoint);
        residualCount -= values.length;
        return state;
    }

    /** Adds what the sweep's derivative by the mean lacks because the filters start from zero, given {@code H' e}. */
    private void correctMeanDerivative(DD[] adjoint) {
        for (int row = 0; row < size && coefficients.length > p + q; row++) {
            double steadyGain = (1 - sumCoefficients(0, p)) / (1 + sumCoefficients(p, p + q));
            double weight = steadyGain * sumCoefficients(p + row, p + q) + sumCoefficients(row, p);
            addMeanDerivative(adjoint[row].multiply(-2 * weight));
        }
    }

    private void addMeanDerivative(DD term) {
        if (coefficients.length > p + q) {
            sseGradient[p + q] = sseGradient[p + q].add(term);
        }
    }

    private DD[] addCovarianceGradient(DD[] gradient, DD[][] byCovariance) {
        DD[] byAr = DoubleDoubles.createZeros(size);
        DD[] byMa = DoubleDoubles.createZeros(size);
        covariance.addGradient(byCovariance, byAr, byMa);
        DD[] total = gradient.clone();
        for (int i = 0; i < p + q; i++) {
            total[i] = total[i].add(i < p ? byAr[i] : byMa[i - p]);
        }
        return total;
    }

    private double sumCoefficients(int firstIndex, int endIndex) {
        double sum = 0;
        for (int index = firstIndex; index < endIndex; index++) {
            sum += coefficients[index];
        }
        return sum;
    }

    private int countResiduals(Segment segment) {
        return segment.getRowCount() - order.getDifferencingLag();
    }

    /** Returns the rows of {@code segment} on which {@code H} is not negligible. */
    private int countResponseRows(Segment segment) {
        return Math.min(decayLength, countResiduals(segment));
    }

    /** Gaussian elimination with partial pivoting. The determinant of {@code I + G P} is positive. */
    private static double computeLogDeterminant(DD[][] matrix) {
        DD[][] remaining = matrix.clone();
        double logarithm = 0;
        for (int column = 0; column < matrix.length; column++) {
            int pivotColumn = column;
            Arrays.sort(
                    remaining,
                    column,
                    matrix.length,
                    Comparator.comparingDouble(row -> -Math.abs(row[pivotColumn].hi())));
            DD[] pivotRow = remaining[column];
            logarithm += StrictMath.log(Math.abs(pivotRow[column].hi()));
            for (int row = column + 1; row < matrix.length; row++) {
                DD factor = remaining[row][column].divide(pivotRow[column]).negate();
                remaining[row] = Matrices.addMultiple(remaining[row], pivotRow, factor);
            }
        }
        return logarithm;
    }
}
