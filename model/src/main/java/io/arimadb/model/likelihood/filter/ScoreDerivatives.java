package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.arimadb.model.likelihood.filter.HessianSweep.Signal;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The negated derivatives of a missing row's score {@code a(F) u} by the AR and MA coefficients, as weights of the {@link Signal}s from that row on. With
 * the differencing polynomial {@code delta}:
 *
 * <pre>
 * by phi[i]:    F^i delta(F) u + F^(p-i) a(F) FILTERED_Y        by theta[j]:    F^j a(F) FILTERED_U + F^(q-j) a(F) FILTERED_Z
 * </pre>
 */
final class ScoreDerivatives {
    private final SortedMap<Integer, double[]> weightsByOffset = new TreeMap<>();

    ScoreDerivatives(int p, int q, double[] differencing, double[] integratedAr) {
        for (int lag = 1; lag <= p; lag++) {
            addTerms(lag - 1, Signal.U, lag, differencing);
            addTerms(lag - 1, Signal.FILTERED_Y, p - lag, integratedAr);
        }
        for (int lag = 1; lag <= q; lag++) {
            addTerms(p + lag - 1, Signal.FILTERED_U, lag, integratedAr);
            addTerms(p + lag - 1, Signal.FILTERED_Z, q - lag, integratedAr);
        }
    }

    /** Returns the {@linkplain Signal#getIndex index} of each term. A term without a weight makes their number even. */
    int[] getOffsets() {
        return Arrays.copyOf(Ints.toArray(weightsByOffset.keySet()), getPaddedCount());
    }

    /** Returns a padded row for each of {@link #getOffsets}, with an element for each coefficient. */
    double[] getWeights() {
        return Arrays.copyOf(
                Doubles.concat(weightsByOffset.values().toArray(double[][]::new)), getPaddedCount() * WIDTH);
    }

    private int getPaddedCount() {
        return weightsByOffset.size() + weightsByOffset.size() % 2;
    }

    private void addTerms(int coefficient, Signal signal, int firstStep, double[] polynomial) {
        for (int i = 0; i < polynomial.length; i++) {
            double[] weights = weightsByOffset.computeIfAbsent(signal.getIndex(firstStep + i), _ -> new double[WIDTH]);
            weights[coefficient] = polynomial[i];
        }
    }
}
