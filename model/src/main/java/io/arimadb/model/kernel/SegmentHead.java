package io.arimadb.model.kernel;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.FilterGraph.StateBlock;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The first rows of a segment in scalar arithmetic, where terms are added that no {@link Program} has. It computes the signals and the
 * sums of the steady gradient of a plain order, from lags of zero.
 */
final class SegmentHead {
    private final Recurrence recurrence;
    private final int p;
    private final int q;
    private final double[] residuals;

    /** The negated derivatives of the residuals by the first AR and by the first MA coefficient. */
    private final double[] arDerivatives;

    private final double[] maDerivatives;

    /**
     * @param values differenced and centered
     * @param forcing is added to the input of the residuals' MA filter on the first rows
     * @param impulse is added to that of the AR derivatives on the first row
     */
    SegmentHead(Recurrence recurrence, double[] values, double[] forcing, double impulse) {
        this.recurrence = recurrence;
        Order.Factor factor = recurrence.getShape().order().factors().getFirst();
        p = factor.p();
        q = factor.q();
        residuals = new double[values.length];
        arDerivatives = new double[values.length];
        maDerivatives = new double[values.length];
        double[] weights = recurrence.getWeights();
        for (int row = 0; row < values.length; row++) {
            residuals[row] = values[row] + (row < forcing.length ? forcing[row] : 0);
            arDerivatives[row] = row == 0 ? impulse : values[row - 1];
            maDerivatives[row] = row == 0 ? 0 : residuals[row - 1];
            for (int lag = Math.min(p, row); lag > 0; lag--) {
                residuals[row] += weights[lag - 1] * values[row - lag];
            }
            for (int lag = Math.min(q, row); lag > 0; lag--) {
                residuals[row] += weights[p + lag - 1] * residuals[row - lag];
                arDerivatives[row] += weights[p + lag - 1] * arDerivatives[row - lag];
                maDerivatives[row] += weights[p + lag - 1] * maDerivatives[row - lag];
            }
        }
    }

    /** Returns the recurrence's sums over these rows. */
    DD[] computeSums() {
        double[] sums = new double[recurrence.getShape().getSumCount()];
        double[] weights = recurrence.getWeights();
        double meanGain = (1 + Arrays.stream(weights, 0, p).sum())
                / (1 - Arrays.stream(weights, p, p + q).sum());
        for (int row = 0; row < residuals.length; row++) {
            double residual = residuals[row];
            sums[0] += residual * residual;
            for (int lag = 0; lag < p && lag <= row; lag++) {
                sums[1 + lag] -= 2 * residual * arDerivatives[row - lag];
            }
            for (int lag = 0; lag < q && lag <= row; lag++) {
                sums[1 + p + lag] -= 2 * residual * maDerivatives[row - lag];
            }
            if (sums.length > 1 + p + q) {
                sums[1 + p + q] -= 2 * residual * meanGain;
            }
        }
        return DoubleDoubles.fromDoubles(sums);
    }

    /** Returns the state of the steady graph after these rows, which must be at least {@code max(p, q)}. */
    double[] getEndState() {
        FilterGraph graph = recurrence.getGraphs().steady();
        double[] state = new double[graph.getStateLength()];
        for (StateBlock block : graph.stateBlocks()) {
            double[] signal = block.signal() == graph.residualSignal()
                    ? residuals
                    : block.parent() == null ? arDerivatives : maDerivatives;
            System.arraycopy(signal, signal.length - block.length(), state, block.offset(), block.length());
        }
        return state;
    }
}
