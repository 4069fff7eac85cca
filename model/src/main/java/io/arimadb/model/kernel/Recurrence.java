package io.arimadb.model.kernel;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.FilterGraph.StateBlock;
import io.arimadb.model.kernel.RecurrenceDefinition.Gain;
import io.arimadb.model.kernel.RecurrenceDefinition.Summand;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The residual recurrence and its derivatives at fixed coefficients. Thread-safe.
 *
 * <p>Its <i>sums</i> are the SSE, then the gradient, then the Hessian's lower triangle by rows.
 */
public final class Recurrence {
    private final Parameters parameters;
    private final RecurrenceShape shape;
    private final FilterGraph.Variants graphs;
    private final Precision precision;
    private final DD[] coefficients;
    private final double[] weights;
    private final DifferencedRows.Format rowFormat;
    private final Map<Integer, FactorTransfer> transfers = new ConcurrentHashMap<>();
    private final Supplier<long[]> factorDecayLengths = Suppliers.memoize(this::computeFactorDecayLengths);
    private final Supplier<Double> transientGain = Suppliers.memoize(() ->
            streamTransfers().mapToDouble(FactorTransfer::computeTransientGain).reduce(1, Math::max));
    private final Supplier<Optional<ImpulseResponse>> impulseResponse =
            Suppliers.memoize(() -> ImpulseResponse.create(this));

    /**
     * The values that determine a recurrence, without its transfers, which can be large.
     *
     * @param coefficients in the encoding of {@code precision}
     */
    public record Parameters(
            Order order, ImmutableDoubleArray coefficients, DerivativeOrder derivativeOrder, Precision precision) {
        public Recurrence createRecurrence() {
            return new Recurrence(order, precision.decodeNumbers(coefficients.toArray()), derivativeOrder, precision);
        }
    }

    /** Creates the recurrence at {@code coefficients}, which have {@link Order}'s layout, with or without a mean. */
    public Recurrence(Order order, double[] coefficients, DerivativeOrder derivativeOrder) {
        this(order, DoubleDoubles.fromDoubles(coefficients), derivativeOrder, Precision.DOUBLE);
    }

    /** Creates the recurrence at {@code coefficients}, rounded to {@code precision}. */
    public Recurrence(Order order, DD[] coefficients, DerivativeOrder derivativeOrder, Precision precision) {
        this.precision = precision;
        this.coefficients = precision.decodeNumbers(precision.encodeNumbers(coefficients));
        parameters = new Parameters(
                order,
                ImmutableDoubleArray.copyOf(precision.encodeNumbers(this.coefficients)),
                derivativeOrder,
                precision);
        shape = new RecurrenceShape(ModelSpec.inferLayout(order, coefficients.length), derivativeOrder);
        graphs = FilterGraph.getVariants(shape);
        DD[] weighted = DoubleDoubles.createZeros(order.getCoefficientCount() + 1);
        System.arraycopy(coefficients, 0, weighted, 0, coefficients.length);
        weights = precision == Precision.DOUBLE
                ? DoubleDoubles.getHighParts(weighted)
                : Doubles.concat(DoubleDoubles.getHighParts(weighted), DoubleDoubles.getLowParts(weighted));
        Arrays.setAll(weights, i -> -weights[i]);
        rowFormat = new DifferencedRows.Format(order.listDifferencePeriods(), precision);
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
                double[] residuals = new double[shape.order().getMaLag()];
                Arrays.setAll(
                        residuals,
                        i -> precision
                                .readNumber(state, endIndex - residuals.length + i)
                                .hi());
                return residuals;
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

    /** Returns the largest {@link FactorTransfer#computeTransientGain} of the MA factors. */
    double getTransientGain() {
        return transientGain.get();
    }

    Optional<ImpulseResponse> findImpulseResponse() {
        return impulseResponse.get();
    }

    Recurrence withPrecision(Precision value) {
        return new Recurrence(shape.order(), coefficients, shape.derivativeOrder(), value);
    }

    public Parameters getParameters() {
        return parameters;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Recurrence recurrence && parameters.equals(recurrence.parameters);
    }

    @Override
    public int hashCode() {
        return parameters.hashCode();
    }

    RecurrenceShape getShape() {
        return shape;
    }

    FilterGraph.Variants getGraphs() {
        return graphs;
    }

    public Precision getPrecision() {
        return precision;
    }

    DifferencedRows.Format getRowFormat() {
        return rowFormat;
    }

    double[] getWeights() {
        return weights;
    }

    FactorTransfer getTransfer(int factorIndex) {
        return transfers.computeIfAbsent(factorIndex, this::createTransfer);
    }

    /** Adds to {@code sums} what {@code products}, the totals of the products of {@code graph}, contribute. */
    void addSums(FilterGraph graph, DD[] products, DD[] sums) {
        for (Summand summand : graph.summands()) {
            DD value = products[summand.productIndex()].multiply(summand.multiplier());
            for (Gain gain : summand.gains()) {
                value = value.multiply(computeGain(gain));
            }
            sums[summand.sumIndex()] = sums[summand.sumIndex()].add(value);
        }
    }

    private long[] computeFactorDecayLengths() {
        return streamTransfers().mapToLong(FactorTransfer::computeDecayLength).toArray();
    }

    private Stream<FactorTransfer> streamTransfers() {
        return graphs.exact().stateBlocks().stream()
                .map(StateBlock::factorIndex)
                .distinct()
                .map(this::getTransfer);
    }

    private DD computeGain(Gain gain) {
        Order order = shape.order();
        Order.Factor factor = order.factors().get(gain.factorIndex());
        int offset = gain.isMa() ? order.getMaOffset(gain.factorIndex()) : order.getArOffset(gain.factorIndex());
        DD sum = DD.ZERO;
        for (int i = 0; i < (gain.isMa() ? factor.q() : factor.p()); i++) {
            sum = sum.add(coefficients[offset + i]);
        }
        return gain.isMa() ? DD.ONE.add(sum).reciprocal() : DD.ONE.subtract(sum);
    }

    private FactorTransfer createTransfer(int factorIndex) {
        Order.Factor factor = shape.order().factors().get(factorIndex);
        int offset = shape.order().getMaOffset(factorIndex);
        List<StateBlock> blocks = graphs.exact().stateBlocks().stream()
                .filter(block -> block.factorIndex() == factorIndex)
                .toList();
        return new FactorTransfer(
                Arrays.copyOfRange(coefficients, offset, offset + factor.q()), factor.period(), blocks, precision);
    }
}
