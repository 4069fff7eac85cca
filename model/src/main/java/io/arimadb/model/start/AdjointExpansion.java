package io.arimadb.model.start;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Polynomial;
import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.start.RowVectors.Terms;
import io.arimadb.model.summary.LagSequences;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sum of squares of an undifferenced seasonal order on rows in memory, with its gradient and exact Hessian. Its vectors hold
 * consecutive rows, since the lanes of a short series are shorter than a seasonal root's memory.
 *
 * <p>A second derivative of the residuals by an MA coefficient is a first derivative, filtered by that polynomial's inverse. So its
 * product with the residuals is that of the first derivative with an <i>adjoint</i>: the residuals, filtered backwards. No second
 * derivative is computed.
 */
final class AdjointExpansion {
    /** The signals of so many rows stay in the level 1 cache. */
    private static final int BLOCK_LENGTH = 512;

    private static final int MAX_DOUBLE_COUNT = 1 << 20;

    /** The values, the residuals, their adjoint by all MA polynomials, the mean's derivative, and an input. */
    private static final int FIXED_SIGNAL_COUNT = 5;

    private final Order order;
    private final double[] coefficients;
    private final SignalArrays arrays = SignalArrays.open();

    /** The residuals are at the indexes from {@code firstRow} up to {@code endRow}. All signals are zero on the rows around them. */
    private final int firstRow;

    private final int endRow;

    /** The start of the first group of {@code LANE_COUNT} rows. */
    private final int firstGroupRow;

    private final double[] values;
    private final double[] input;
    private final double[] gradient;
    private final double[][] hessian;
    private final List<Products> products = new ArrayList<>();

    /** {@code signal} at {@code lag} rows earlier. */
    private record Operand(double[] signal, int lag) {}

    /** Writes rows of a filter's input to an array. */
    private interface Source {
        void writeRows(double[] target, int first, int end);
    }

    private AdjointExpansion(double[] series, Order order, double[] coefficients) {
        this.order = order;
        this.coefficients = coefficients;
        int residualCount = series.length - order.getArLag();
        firstGroupRow = Math.max(order.getArLag(), order.getMaLag());
        endRow = firstGroupRow + Math.ceilDiv(residualCount, LANE_COUNT) * LANE_COUNT;
        firstRow = endRow - residualCount;
        values = arrays.takeArray(endRow, endRow - series.length, endRow);
        System.arraycopy(series, 0, values, endRow - series.length, series.length);
        if (hasMean()) {
            new Range(values, endRow - series.length, series.length)
                    .subtractConstant(coefficients[coefficients.length - 1]);
        }
        input = arrays.takeArray(endRow, 0, endRow);
        gradient = new double[coefficients.length];
        hessian = new double[coefficients.length][coefficients.length];
    }

    static boolean supportsOrder(Order order, int rowCount) {
        return order.isSeasonal()
                && rowCount > order.getArLag()
                && estimateBytes(order, rowCount) <= (long) MAX_DOUBLE_COUNT * Double.BYTES
                && order.getMaPolynomials().stream()
                        .allMatch(ma ->
                                ma.period() == 1 ? ma.degree() <= GroupFilter.MAX_DEGREE : ma.period() >= LANE_COUNT);
    }

    static long estimateBytes(Order order, int rowCount) {
        long signalCount = FIXED_SIGNAL_COUNT
                + order.getArPolynomials().stream().mapToInt(Polynomial::degree).sum()
                + 2L * order.getMaPolynomials().size();
        return signalCount * (rowCount + 2L * order.getMaLag() + LANE_COUNT) * Double.BYTES;
    }

    /** {@code coefficients} may end with a mean. */
    static Quadratic evaluate(double[] series, Order order, double[] coefficients) {
        return new AdjointExpansion(series, order, coefficients).computeExpansion();
    }

    private Quadratic computeExpansion() {
        List<Polynomial> maPolynomials = order.getMaPolynomials();
        Filter residuals = new Filter(createArSource(0), maPolynomials, true);
        residuals.filterAllRows();
        Source residualSource =
                (target, first, end) -> System.arraycopy(residuals.output, first, target, first, end - first);

        // The negated derivatives of the residuals. That by the mean lacks the gain of the AR polynomials.
        Operand[] derivatives = new Operand[coefficients.length];
        List<Filter> filters = new ArrayList<>();
        for (Polynomial ar : order.getArPolynomials()) {
            for (int i = ar.offset(); i < ar.getEnd(); i++) {
                filters.add(new Filter(createArSource(ar.getLag(i), ar), maPolynomials, true));
                derivatives[i] = new Operand(filters.getLast().output, 0);
            }
        }
        for (Polynomial ma : maPolynomials) {
            filters.add(new Filter(residualSource, List.of(ma), true));
            for (int i = ma.offset(); i < ma.getEnd(); i++) {
                derivatives[i] = new Operand(filters.getLast().output, ma.getLag(i));
            }
        }
        if (hasMean()) {
            filters.add(new Filter((target, first, end) -> Arrays.fill(target, first, end, 1), maPolynomials, true));
            derivatives[coefficients.length - 1] = new Operand(filters.getLast().output, 0);
        }

        double[] sumOfSquares = new double[1];
        planFirstOrderProducts(new Operand(residuals.output, 0), derivatives, sum -> sumOfSquares[0] = sum);
        for (Polynomial ma : maPolynomials) {
            Filter adjoint = new Filter(residualSource, List.of(ma), false);
            adjoint.filterAllRows();
            planMaProducts(ma, adjoint.output, derivatives);
        }
        if (order.getArPolynomials().size() > 1) {
            Filter adjoint = new Filter(residualSource, maPolynomials, false);
            adjoint.filterAllRows();
            planArProducts(adjoint.output);
        }
        for (int first = firstGroupRow; first < endRow; first += BLOCK_LENGTH) {
            int end = Math.min(endRow, first + BLOCK_LENGTH);
            for (Filter filter : filters) {
                filter.filterRows(first, end);
            }
            for (Products group : products) {
                group.addRows(first, end);
            }
        }
        products.forEach(Products::deliverSums);
        if (hasMean()) {
            completeMeanDerivatives();
        }
        return new Quadratic(sumOfSquares[0], gradient, hessian);
    }

    private void planFirstOrderProducts(Operand residuals, Operand[] derivatives, DoubleConsumer sumOfSquares) {
        Products byResiduals = new Products(residuals);
        byResiduals.add(residuals, sumOfSquares);
        for (int i = 0; i < derivatives.length; i++) {
            int index = i;
            byResiduals.add(derivatives[i], sum -> gradient[index] = -2 * sum);
            Products byDerivative = new Products(derivatives[i]);
            for (int j = 0; j <= i; j++) {
                byDerivative.add(derivatives[j], addToHessian(i, j, 2));
            }
        }
    }

    /** Plans each pair of a coefficient of {@code ma} with another that is not a later MA coefficient. */
    private void planMaProducts(Polynomial ma, double[] adjoint, Operand[] derivatives) {
        for (int i = ma.offset(); i < ma.getEnd(); i++) {
            Products byAdjoint = new Products(new Operand(adjoint, -ma.getLag(i)));
            for (int j = 0; j < derivatives.length; j++) {
                // Only the derivatives by MA coefficients are lagged.
                if (j <= i || derivatives[j].lag == 0) {
                    byAdjoint.add(derivatives[j], addToHessian(i, j, j >= ma.offset() && j <= i ? 4 : 2));
                }
            }
        }
    }

    /** Plans the pairs of coefficients of different AR polynomials. */
    private void planArProducts(double[] adjoint) {
        Products byAdjoint = new Products(new Operand(adjoint, 0));
        List<Polynomial> polynomials = order.getArPolynomials();
        for (Polynomial later : polynomials) {
            for (Polynomial earlier : polynomials.subList(0, polynomials.indexOf(later))) {
                Terms others = Terms.of(expandArWithout(later, earlier), 0, 1, 1);
                for (int i = later.offset(); i < later.getEnd(); i++) {
                    for (int j = earlier.offset(); j < earlier.getEnd(); j++) {
                        for (int term = 0; term < others.lags().length; term++) {
                            byAdjoint.add(
                                    new Operand(values, later.getLag(i) + earlier.getLag(j) + others.lags()[term]),
                                    addToHessian(i, j, 2 * others.weights()[term]));
                        }
                    }
                }
            }
        }
    }

    /** Multiplies by the gain of the AR polynomials, and adds its derivatives. */
    private void completeMeanDerivatives() {
        int meanIndex = coefficients.length - 1;
        double gain = Arrays.stream(expandArWithout()).sum();
        for (int i = 0; i < coefficients.length; i++) {
            hessian[i][meanIndex] *= gain;
            hessian[meanIndex][i] *= gain;
        }
        for (Polynomial ar : order.getArPolynomials()) {
            double otherGain = Arrays.stream(expandArWithout(ar)).sum();
            for (int i = ar.offset(); i < ar.getEnd(); i++) {
                addToHessian(i, meanIndex, -otherGain).accept(gradient[meanIndex]);
            }
        }
        gradient[meanIndex] *= gain;
    }

    private DoubleConsumer addToHessian(int i, int j, double factor) {
        return sum -> {
            hessian[i][j] += factor * sum;
            hessian[j][i] = hessian[i][j];
        };
    }

    /** Returns the values after all AR polynomials but {@code omitted}, lagged by {@code lag}. */
    private Source createArSource(int lag, Polynomial... omitted) {
        double[] weights = expandArWithout(omitted);
        int[] lags = RowVectors.listLags(weights, 0);
        return (target, first, end) -> VectorLoops.sumLaggedMultiples(
                new Range(target, first, end - first), weights, lags, values, first - lag);
    }

    private double[] expandArWithout(Polynomial... omitted) {
        return LagPolynomials.expandAr(order, LagPolynomials.omitPolynomials(coefficients, List.of(omitted)));
    }

    private boolean hasMean() {
        return coefficients.length > order.getCoefficientCount();
    }

    /** The inverses of some MA polynomials, applied to a source from a state of zero. */
    private final class Filter {
        final double[] output = arrays.takeArray(endRow + order.getMaLag(), firstGroupRow, endRow);

        private final Source source;
        private final boolean isForward;
        private final @Nullable GroupFilter plain;
        private final double[] plainState = new double[GroupFilter.MAX_DEGREE];
        private final Terms seasonal;

        Filter(Source source, List<Polynomial> polynomials, boolean isForward) {
            this.source = source;
            this.isForward = isForward;
            plain = !polynomials.isEmpty() && polynomials.getFirst().period() == 1
                    ? new GroupFilter(polynomials.getFirst().copyFrom(coefficients), isForward)
                    : null;
            List<Polynomial> omitted = order.getMaPolynomials().stream()
                    .filter(ma -> ma.period() == 1 || !polynomials.contains(ma))
                    .toList();
            double[] product = LagPolynomials.expandMa(order, LagPolynomials.omitPolynomials(coefficients, omitted));
            seasonal = Terms.of(product, 1, -1, isForward ? 1 : -1);
        }

        void filterAllRows() {
            int blockCount = Math.ceilDiv(endRow - firstGroupRow, BLOCK_LENGTH);
            for (int index = 0; index < blockCount; index++) {
                int first = firstGroupRow + (isForward ? index : blockCount - 1 - index) * BLOCK_LENGTH;
                filterRows(first, Math.min(endRow, first + BLOCK_LENGTH));
            }
            Arrays.fill(output, firstGroupRow, firstRow, 0);
        }

        /** The blocks must follow each other in the filter's direction. */
        void filterRows(int first, int end) {
            double[] target = plain == null ? output : input;
            source.writeRows(target, first, end);
            Arrays.fill(target, first, Math.max(first, firstRow), 0);
            if (plain != null) {
                plain.filterRows(input, output, first, end, plainState);
            }
            RowVectors.feedBack(seasonal, output, first, end);
        }
    }

    /** The inner products of one operand with others. */
    private final class Products {
        private final Operand left;
        private final List<DoubleConsumer> consumers = new ArrayList<>();
        private double[][] rights = {};
        private int[] rightLags = {};
        private double[] laneSums = {};

        Products(Operand left) {
            this.left = left;
            products.add(this);
        }

        void add(Operand right, DoubleConsumer consumer) {
            int index = consumers.size();
            if (index == rights.length) {
                rights = Arrays.copyOf(rights, index + RowVectors.PRODUCT_COUNT);
                rightLags = Arrays.copyOf(rightLags, rights.length);
                laneSums = new double[rights.length * LANE_COUNT];
            }
            // The unused products of the last loop repeat this one.
            Arrays.fill(rights, index, rights.length, right.signal);
            Arrays.fill(rightLags, index, rights.length, right.lag);
            consumers.add(consumer);
        }

        void addRows(int first, int end) {
            for (int index = 0; index < rights.length; index += RowVectors.PRODUCT_COUNT) {
                RowVectors.addProducts(left.signal, left.lag, rights, rightLags, index, laneSums, first, end);
            }
        }

        void deliverSums() {
            for (int index = 0; index < consumers.size(); index++) {
                consumers.get(index).accept(LagSequences.sum(laneSums, index * LANE_COUNT, (index + 1) * LANE_COUNT));
            }
        }
    }
}
