package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.summary.LagSequences;
import org.apache.commons.numbers.core.DD;

/**
 * The inner products of the columns of {@code H} over the first rows of a segment. Column {@code i} is the response of the inverse MA
 * polynomial to an impulse on row {@code i}. Not thread-safe.
 */
final class StartResponses {
    private final int size;
    private final int q;

    /** The zeros before the response, and before that of the squared polynomial, which gives the derivatives. */
    private final int padding;

    private final double[] response;
    private final double[] squaredResponse;

    /** By lag, over {@link #rowCount} rows: {@code sum response[t] response[t - lag]}. */
    private final double[] products;

    /** By lag plus {@link #size}: {@code sum response[t] squaredResponse[t - lag]}. */
    private final double[] crossProducts;

    private int rowCount;

    StartResponses(double[] ma, int size, int maxRowCount) {
        this.size = size;
        q = ma.length;
        padding = 2 * size + q;
        response = new double[padding + maxRowCount + size];
        squaredResponse = new double[response.length];
        for (int index = padding; index < response.length; index++) {
            double value = index == padding ? 1 : 0;
            double squaredValue = 0;
            for (int lag = q; lag > 0; lag--) {
                value = Math.fma(-ma[lag - 1], response[index - lag], value);
                squaredValue = Math.fma(-ma[lag - 1], squaredResponse[index - lag], squaredValue);
            }
            response[index] = value;
            squaredResponse[index] = value + squaredValue;
        }
        products = new double[size];
        crossProducts = new double[2 * size + q];
    }

    /** Extends the sums to {@code count} rows, which must not be fewer than before. */
    void extendTo(int count) {
        int index = padding + rowCount;
        int addedCount = count - rowCount;
        for (int lag = 0; lag < size; lag++) {
            products[lag] += LagSequences.dot(response, index, response, index - lag, addedCount);
        }
        for (int lag = 2 - size; lag < size + q && q > 0; lag++) {
            crossProducts[size + lag] += LagSequences.dot(response, index, squaredResponse, index - lag, addedCount);
        }
        rowCount = count;
    }

    /** Returns {@code H' H}. */
    DD[][] computeGram() {
        double[][] gram = new double[size][size];
        for (int i = 0; i < size; i++) {
            for (int j = i; j < size; j++) {
                gram[i][j] = products[j - i] - sumLastRows(response, j - i, i);
                gram[j][i] = gram[i][j];
            }
        }
        return DoubleDoubles.fromDoubles(gram);
    }

    /** Returns the gradient of {@code trace(weights H' H)} by the MA coefficients, for symmetric {@code weights}. */
    DD[] differentiateTrace(DD[][] weights) {
        DD[] gradient = DoubleDoubles.createZeros(q);
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                for (int degree = 1; degree <= q; degree++) {
                    int lag = j + degree - i;
                    double product = crossProducts[size + lag] - sumLastRows(squaredResponse, lag, i);
                    gradient[degree - 1] = gradient[degree - 1].add(weights[i][j].multiply(-2 * product));
                }
            }
        }
        return gradient;
    }

    /** Returns what the last {@code count} rows add to the products of the response with {@code other} at {@code lag}. */
    private double sumLastRows(double[] other, int lag, int count) {
        int index = padding + rowCount - count;
        return LagSequences.dot(response, index, other, index - lag, count);
    }
}
