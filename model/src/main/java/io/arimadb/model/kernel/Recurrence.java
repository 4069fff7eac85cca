package io.arimadb.model.kernel;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.FilterGraph.StateBlock;
import io.arimadb.model.kernel.RecurrenceDefinition.Summand;
import io.arimadb.model.summary.Differencing;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The residual recurrence and its derivatives at fixed coefficients. Thread-safe.
 *
 * <p>Its <i>sums</i> are the SSE, then the gradient, then the Hessian's lower triangle by rows.
 */
public final class Recurrence {
    private final RecurrenceShape shape;
    private final FilterGraph.Variants graphs;
    private final double[] coefficients;
    private final double[] weights;
    private final List<Integer> differenceLags;
    private final Map<Integer, FactorTransfer> transfers = new ConcurrentHashMap<>();
    private final Supplier<long[]> factorDecayLengths = Suppliers.memoize(this::computeFactorDecayLengths);

    /** Creates the recurrence at {@code coefficients}, which have {@link Order}'s layout, with or without a mean. */
    public Recurrence(Order order, double[] coefficients, DerivativeOrder derivativeOrder) {
        int meanCount = coefficients.length - order.getCoefficientCount();
        checkArgument(meanCount == 0 || meanCount == 1, "%s coefficients for order %s", coefficients.length, order);
        this.coefficients = coefficients.clone();
        shape = new RecurrenceShape(order, meanCount == 1, derivativeOrder);
        graphs = FilterGraph.getVariants(shape);
        weights = Arrays.stream(coefficients).map(coefficient -> -coefficient).toArray();
        differenceLags = Differencing.of(order).periods();
    }

    /** Returns the number of scans after which, up to rounding, all states are exact; 0 if there is no state. */
    int getScanCount() {
        return graphs.exact().getScanCount();
    }

    /** Returns the last {@link Order#getMaLag} residuals in {@code state}, oldest first. */
    public double[] getLastResiduals(double[] state) {
        for (StateBlock block : graphs.steady().stateBlocks()) {
            if (block.signal() == graphs.steady().residualSignal()) {
                int endIndex = block.offset() + block.length();
                return Arrays.copyOfRange(state, endIndex - shape.order().getMaLag(), endIndex);
            }
        }
        return new double[0];
    }

    /** Returns a row count after which the state no longer depends on the start state. */
    public long computeDecayLength() {
        return Arrays.stream(factorDecayLengths.get()).sum();
    }

    /** Returns the decay length of all MA factors but the one with the longest period, which must exist. */
    long getCouplingLength() {
        long[] lengths = factorDecayLengths.get();
        return Arrays.stream(lengths, 0, lengths.length - 1).sum();
    }

    RecurrenceShape getShape() {
        return shape;
    }

    FilterGraph.Variants getGraphs() {
        return graphs;
    }

    double[] getCoefficients() {
        return coefficients;
    }

    List<Integer> getDifferenceLags() {
        return differenceLags;
    }

    double[] getWeights() {
        return weights;
    }

    FactorTransfer getTransfer(int factorIndex) {
        return transfers.computeIfAbsent(factorIndex, this::createTransfer);
    }

    /** Adds to {@code sums} what {@code products}, the totals of the products of {@code graph}, contribute. */
    void addSums(FilterGraph graph, double[] products, double[] sums) {
        for (Summand summand : graph.summands()) {
            double value = summand.multiplier() * products[summand.productIndex()];
            for (int factorIndex : summand.gainFactors()) {
                value *= computeArGain(factorIndex);
            }
            sums[summand.sumIndex()] += value;
        }
    }

    private long[] computeFactorDecayLengths() {
        return graphs.exact().stateBlocks().stream()
                .map(StateBlock::factorIndex)
                .distinct()
                .mapToLong(factorIndex -> getTransfer(factorIndex).computeDecayLength())
                .toArray();
    }

    private double computeArGain(int factorIndex) {
        int offset = shape.order().getArOffset(factorIndex);
        double gain = 1;
        for (int i = 0; i < shape.order().factors().get(factorIndex).p(); i++) {
            gain -= coefficients[offset + i];
        }
        return gain;
    }

    private FactorTransfer createTransfer(int factorIndex) {
        Order.Factor factor = shape.order().factors().get(factorIndex);
        int offset = shape.order().getMaOffset(factorIndex);
        List<StateBlock> blocks = graphs.exact().stateBlocks().stream()
                .filter(block -> block.factorIndex() == factorIndex)
                .toList();
        return new FactorTransfer(
                Arrays.copyOfRange(coefficients, offset, offset + factor.q()), factor.period(), blocks);
    }
}
