package io.arimadb.model.regression;

import static io.arimadb.model.likelihood.VectorLoops.addMultiple;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.commons.numbers.core.DD;

/**
 * The residuals of a conditional sum of squares on a window of differenced values, and the gradient of a function of them from one backward
 * filter. A window has {@code width} interleaved lanes, 1 or {@link ChunkValues#LANE_COUNT}. Not thread-safe.
 */
final class AdjointFilter {
    /** An impulse response below this has ended. */
    private static final double DECAY_TOLERANCE = 1e-17;

    private static final int MAX_REGISTER_LAG = 3;

    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;

    private final Order order;
    private final double[] coefficients;
    private final int arLag;
    private final int maLag;

    /** The lags that the expanded polynomials can have, descending, and the polynomials by lag. */
    private final int[] arLags;

    private final int[] maLags;
    private final double[] arPolynomial;
    private final double[] maPolynomial;
    private final VectorLoops loops = new VectorLoops();

    /**
     * The arrays of a window, which has the elements from {@code start} up to {@code end}. Each array has room for the longest MA lag on both
     * sides of them.
     *
     * @param values the differenced values less their mean
     * @param adjoints half of the function's derivative by each residual
     */
    record Window(double[] values, double[] residuals, double[] adjoints, int width, int start, int end) {
        /** Returns zeros for {@code rowCount} rows in one lane. */
        static Window create(Order order, int rowCount) {
            int length = rowCount + 2 * order.getMaLag();
            return new Window(
                    new double[length],
                    new double[length],
                    new double[length],
                    1,
                    order.getMaLag(),
                    order.getMaLag() + rowCount);
        }
    }

    /** {@code coefficients} has the layout of {@link ModelSpec}. */
    AdjointFilter(Order order, double[] coefficients) {
        this.order = order;
        this.coefficients = coefficients;
        arLag = order.getArLag();
        maLag = order.getMaLag();
        arLags = listLags(order.getArPolynomials());
        maLags = listLags(order.getMaPolynomials());
        arPolynomial = LagPolynomials.expandAr(order, coefficients);
        maPolynomial = LagPolynomials.expandMa(order, coefficients);
    }

    /** Returns the length of the sums of {@link #addGradient}. */
    static int countSums(Order order) {
        return listLags(order.getArPolynomials()).length + listLags(order.getMaPolynomials()).length;
    }

    /** Returns the number of differenced rows on which a residual depends, or nothing if that exceeds {@code maxLength}. */
    OptionalInt findResponseLength(int maxLength) {
        return findResponseLength(maxLength, DECAY_TOLERANCE);
    }

    /** As above for the rows whose weight exceeds {@code tolerance}. */
    OptionalInt findResponseLength(int maxLength, double tolerance) {
        double[] response = new double[maLag + maxLength + 1];
        response[maLag] = 1;
        int length = 1;
        for (int row = 1; row < length + maLag; row++) {
            // The derivatives reach one MA lag further.
            if (arLag + length + maLag > maxLength) {
                return OptionalInt.empty();
            }
            divideScalars(response, maLag + row, 1, 1);
            length = Math.abs(response[maLag + row]) <= tolerance ? length : row + 1;
        }
        return arLag + length + maLag > maxLength ? OptionalInt.empty() : OptionalInt.of(arLag + length + maLag);
    }

    /** Writes the residuals of {@code window}. Those of its AR lag rows are 0. */
    void computeResiduals(Window window) {
        int first = getFirstResidual(window);
        Arrays.fill(window.residuals, window.start - maLag * window.width, first, 0);
        System.arraycopy(window.values, first, window.residuals, first, window.end - first);
        for (int lag : arLags) {
            addMultiple(
                    window.residuals,
                    first,
                    arPolynomial[lag],
                    window.values,
                    first - lag * window.width,
                    window.end - first);
        }
        divideByMa(window.residuals, window, false);
    }

    /**
     * Adds half of the derivatives by the terms of the expanded polynomials to {@code sums}, from {@code offset}. Replaces the values of
     * {@code window} by half of the derivatives by them, and overwrites its adjoints.
     */
    void addGradient(Window window, double[] sums, int offset) {
        int first = getFirstResidual(window);
        int count = window.end - first;
        Arrays.fill(window.adjoints, window.end, window.end + maLag * window.width, 0);
        divideByMa(window.adjoints, window, true);
        int productCount = arLags.length + maLags.length;
        double[][] arrays = new double[productCount][];
        int[] indexes = new int[productCount];
        for (int i = 0; i < productCount; i++) {
            arrays[i] = i < arLags.length ? window.values : window.residuals;
            indexes[i] = first - window.width * (i < arLags.length ? arLags[i] : maLags[i - arLags.length]);
        }
        addMultiple(
                sums, offset, -1, loops.computeDots(window.adjoints, first, arrays, indexes, count), 0, productCount);
        Arrays.fill(window.values, window.start, first, 0);
        System.arraycopy(window.adjoints, first, window.values, first, count);
        for (int lag : arLags) {
            addMultiple(window.values, first - lag * window.width, arPolynomial[lag], window.adjoints, first, count);
        }
    }

    /** Returns the gradient by the coefficients, given the sums of {@link #addGradient} and half of the derivative by the mean. */
    double[] toGradient(double[] sums, int offset, double halfByMean) {
        int size = ExpandedModel.getStateSize(order);
        DD[] byAr = DoubleDoubles.createZeros(size);
        DD[] byMa = DoubleDoubles.createZeros(size);
        int index = offset;
        for (int lag : arLags) {
            byAr[lag - 1] = DD.of(2 * sums[index++]);
        }
        for (int lag : maLags) {
            byMa[lag - 1] = DD.of(2 * sums[index++]);
        }
        return DoubleDoubles.getHighParts(new ExpandedModel(order, DoubleDoubles.fromDoubles(coefficients))
                .toCoefficientGradient(byAr, DoubleDoubles.createZeros(size), byMa, DD.of(2 * halfByMean)));
    }

    private static int[] listLags(List<Order.Polynomial> factors) {
        IntStream lags = IntStream.of(0);
        for (Order.Polynomial factor : factors) {
            lags = lags.flatMap(lag ->
                            IntStream.rangeClosed(0, factor.degree()).map(power -> lag + power * factor.period()))
                    .distinct();
        }
        return lags.filter(lag -> lag > 0)
                .map(lag -> -lag)
                .sorted()
                .map(lag -> -lag)
                .toArray();
    }

    private int getFirstResidual(Window window) {
        return Math.min(window.end, window.start + arLag * window.width);
    }

    private void divideByMa(double[] elements, Window window, boolean isBackward) {
        int first = getFirstResidual(window);
        int stride = isBackward ? -window.width : window.width;
        int firstIndex = isBackward ? window.end - window.width : first;
        int stepCount = maLags.length == 0 ? 0 : (window.end - first) / window.width;
        if (window.width == 1) {
            divideScalars(elements, firstIndex, stride, stepCount);
            return;
        }
        for (int lane = 0; lane < window.width; lane += SPECIES.length()) {
            if (maLag <= MAX_REGISTER_LAG && stepCount > 0) {
                divideInRegisters(elements, firstIndex + lane, stride, stepCount);
            } else {
                divideVectors(elements, firstIndex + lane, stride, stepCount);
            }
        }
    }

    private void divideScalars(double[] elements, int firstIndex, int stride, int stepCount) {
        for (int step = 0, index = firstIndex; step < stepCount; step++, index += stride) {
            double sum = elements[index];
            for (int lag : maLags) {
                sum = Math.fma(elements[index - lag * stride], -maPolynomial[lag], sum);
            }
            elements[index] = sum;
        }
    }

    /** As {@link #divideVectors}, without the latency of a store and a load in each step. The lags beyond the last have the weight 0. */
    private void divideInRegisters(double[] elements, int firstIndex, int stride, int stepCount) {
        double[] weights = Arrays.copyOf(maPolynomial, MAX_REGISTER_LAG + 1);
        DoubleVector weight1 = DoubleVector.broadcast(SPECIES, -weights[1]);
        DoubleVector weight2 = DoubleVector.broadcast(SPECIES, -weights[2]);
        DoubleVector weight3 = DoubleVector.broadcast(SPECIES, -weights[3]);
        DoubleVector output1 = DoubleVector.fromArray(SPECIES, elements, firstIndex - stride);
        DoubleVector output2 = DoubleVector.fromArray(SPECIES, elements, firstIndex - Math.min(2, maLag) * stride);
        DoubleVector output3 = DoubleVector.fromArray(SPECIES, elements, firstIndex - maLag * stride);
        for (int step = 0, index = firstIndex; step < stepCount; step++, index += stride) {
            DoubleVector output = output1.fma(
                    weight1,
                    output2.fma(weight2, output3.fma(weight3, DoubleVector.fromArray(SPECIES, elements, index))));
            output.intoArray(elements, index);
            output3 = output2;
            output2 = output1;
            output1 = output;
        }
    }

    private void divideVectors(double[] elements, int firstIndex, int stride, int stepCount) {
        for (int step = 0, index = firstIndex; step < stepCount; step++, index += stride) {
            DoubleVector sum = DoubleVector.fromArray(SPECIES, elements, index);
            for (int lag : maLags) {
                sum = DoubleVector.fromArray(SPECIES, elements, index - lag * stride)
                        .fma(DoubleVector.broadcast(SPECIES, -maPolynomial[lag]), sum);
            }
            sum.intoArray(elements, index);
        }
    }
}
