package io.arimadb.model.iteration;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.Order.Factor;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.analysis.differentiation.DSFactory;
import org.hipparchus.analysis.differentiation.DerivativeStructure;

/** An oracle that expands the polynomials as R does and differentiates automatically. It shares no code with the kernel. */
final class TextbookObjective {
    private TextbookObjective() {}

    static Evaluation evaluate(double[] values, Order order, double[] coefficients) {
        DSFactory factory = new DSFactory(coefficients.length, 2);
        NavigableMap<Integer, DerivativeStructure> ar = new TreeMap<>(Map.of(0, factory.constant(1)));
        NavigableMap<Integer, DerivativeStructure> ma = new TreeMap<>(ar);
        double[] series = values;
        int index = 0;
        for (Factor factor : order.factors()) {
            ar = multiplyByFactor(ar, factory, coefficients, index, factor.p(), factor.period(), -1);
            ma = multiplyByFactor(ma, factory, coefficients, index + factor.p(), factor.q(), factor.period(), 1);
            index += factor.p() + factor.q();
            for (int i = 0; i < factor.d(); i++) {
                double[] previous = series;
                series = new double[previous.length - factor.period()];
                Arrays.setAll(series, t -> previous[t + factor.period()] - previous[t]);
            }
        }
        DerivativeStructure mean =
                index < coefficients.length ? factory.variable(index, coefficients[index]) : factory.constant(0);
        DerivativeStructure[] residuals = new DerivativeStructure[ma.lastKey() + series.length];
        Arrays.fill(residuals, factory.constant(0));
        DerivativeStructure sse = factory.constant(0);
        for (int t = ar.lastKey(); t < series.length; t++) {
            DerivativeStructure residual = factory.constant(0);
            for (var term : ar.entrySet()) {
                residual = residual.add(term.getValue().multiply(mean.negate().add(series[t - term.getKey()])));
            }
            for (var term : ma.tailMap(1).entrySet()) {
                residual = residual.subtract(term.getValue().multiply(residuals[ma.lastKey() + t - term.getKey()]));
            }
            residuals[ma.lastKey() + t] = residual;
            sse = sse.add(residual.square());
        }
        double[] lastResiduals = Arrays.stream(residuals, series.length, residuals.length)
                .mapToDouble(DerivativeStructure::getValue)
                .toArray();
        return toEvaluation(sse, lastResiduals);
    }

    private static NavigableMap<Integer, DerivativeStructure> multiplyByFactor(
            Map<Integer, DerivativeStructure> polynomial,
            DSFactory factory,
            double[] coefficients,
            int firstIndex,
            int degree,
            int period,
            int sign) {
        NavigableMap<Integer, DerivativeStructure> product = new TreeMap<>(polynomial);
        for (int i = 0; i < degree; i++) {
            DerivativeStructure weight = factory.variable(firstIndex + i, coefficients[firstIndex + i])
                    .multiply(sign);
            for (var term : polynomial.entrySet()) {
                product.merge(
                        term.getKey() + (i + 1) * period, term.getValue().multiply(weight), DerivativeStructure::add);
            }
        }
        return product;
    }

    private static Evaluation toEvaluation(DerivativeStructure sse, double[] lastResiduals) {
        int count = sse.getFreeParameters();
        double[] gradient = new double[count];
        double[][] hessian = new double[count][count];
        for (int row = 0; row < count; row++) {
            int[] orders = new int[count];
            orders[row]++;
            gradient[row] = sse.getPartialDerivative(orders);
            for (int column = 0; column < count; column++) {
                orders[column]++;
                hessian[row][column] = sse.getPartialDerivative(orders);
                orders[column]--;
            }
        }
        return new Evaluation(
                DD.of(sse.getValue()),
                DoubleDoubles.fromDoubles(gradient),
                DoubleDoubles.fromDoubles(hessian),
                lastResiduals,
                0);
    }
}
