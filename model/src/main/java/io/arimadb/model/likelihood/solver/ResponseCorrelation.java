package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import java.util.Arrays;

/**
 * The products of the whole response to a reading with another response that started some rows earlier, by that lag. They are the elements of a
 * {@link BlockDesign}'s matrix for a missing reading whose response ends within the block. One reversed filter gives them for all lags.
 */
final class ResponseCorrelation {

    private final SolverModel model;
    private final ResponseTable toReading;
    private final ResponseTable other;
    /** The input of {@link #other}. */
    private final LagFilter otherInput;
    /** The index of lag 0. A start state's element can begin up to this many rows after a missing reading. */
    private final int origin;

    private final double[] products;
    private final double[] adjoints;

    /** @param maxLag bounds the lags that are read, and the lengths of both responses */
    ResponseCorrelation(
            SolverModel model, ResponseTable toReading, ResponseTable other, LagFilter otherInput, int maxLag) {
        this.model = model;
        this.toReading = toReading;
        this.other = other;
        this.otherInput = otherInput;
        origin = model.getStateSize();
        products = new double[origin + maxLag];
        adjoints = new double[products.length];
        int length = origin + other.length;
        model.integratedAr()
                .addTransposedProduct(
                        new Range(products, 0, length), new Range(other.values, other.getIndex(-origin), length));
        model.divideByTransposedMa(products, length);
    }

    /** Writes the products at consecutive lags from {@code firstLag}. */
    void copyProducts(int firstLag, double[] target, int targetIndex, int count) {
        System.arraycopy(products, origin + firstLag, target, targetIndex, count);
    }

    /** The reverse of {@link #copyProducts}. The tables' adjoints are complete only after {@link #propagateAdjoints}. */
    void addAdjoints(int firstLag, double[] source, int sourceIndex, int count) {
        if (count == 1) {
            adjoints[origin + firstLag] += source[sourceIndex];
        } else {
            VectorLoops.addMultiple(adjoints, origin + firstLag, 1, source, sourceIndex, count);
        }
    }

    /** A response's adjoint is the convolution of the other response with the products' adjoints, which its filter computes. */
    void propagateAdjoints() {
        Range significant = new Range(adjoints, 0, origin + other.length);
        addFiltered(model.integratedAr(), significant, origin, other);
        addFiltered(otherInput, significant.copyReversed(), other.length - 1, toReading);
    }

    /** Divides the output of {@code input} on {@code sequence} by the MA polynomial, and adds it from {@code firstIndex} on to the adjoints of {@code table}. */
    private void addFiltered(LagFilter input, Range sequence, int firstIndex, ResponseTable table) {
        int length = firstIndex + table.length;
        double[] output = new double[length];
        input.addProduct(Range.of(output), Range.of(Arrays.copyOf(sequence.toArray(), length)));
        model.divideByMa(output, length);
        VectorLoops.addMultiple(table.adjoints, table.getIndex(0), 1, output, firstIndex, table.length);
    }
}
