package io.arimadb.model.start;

import com.google.common.base.Suppliers;
import io.arimadb.model.Order;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.FirstLevelSums;
import io.arimadb.model.summary.SeriesSummary;
import io.arimadb.model.summary.SeriesSummary.Decomposition;
import io.arimadb.model.summary.SeriesSummary.Interior;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * The statistics of a series {@code w} that an order does not difference further, although its lagged products {@code c} agree in
 * most of their digits. The summary of its differences {@code z} gives {@code c[k] - c[0]} to full precision, and
 * {@code c[0]} contributes {@code c[0] (phi(1) / theta(1))^2} to the sum of squares.
 *
 * <p>Lagged products treat {@code w} as 0 outside its rows. Its <i>padded</i> differences are therefore its first value, {@code
 * z}, and minus its last value. Their lagged products are {@code 2 c[k] - c[k - 1] - c[k + 1]}. Not thread-safe.
 */
final class IntegratedSeries {
    /** The variables of the AR polynomial separate the unit root, and another that an MA root cancels. */
    static final int AR_BASIS_DEPTH = 2;

    /** {@link #getInterior} takes quadratic time. */
    static final int MAX_INTERIOR_LAG_COUNT = 1024;

    /** Below this ratio of {@code c[0]} to {@code c[0] - c[1]}, the products are precise enough. */
    private static final double MIN_ENERGY_RATIO = 1e5;

    /** An order has at most one difference more. */
    private static final int MAX_D = 2;

    private final ChunkedSeries series;
    private final Differencing furtherDifferencing;
    private final SeriesSummary summary;
    private final SeriesSummary differences;
    private final double firstValue;
    private final double lastValue;
    private final double[] products;
    private final Map<Integer, Interior> interiors = new HashMap<>();

    private record CacheKey(int d, int lagCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) lagCount * Double.BYTES;
        }
    }

    /** {@code w} is {@code series} with {@code d} differences. */
    IntegratedSeries(ChunkedSeries series, int d, int lagCount) {
        this.series = series;
        furtherDifferencing = Differencing.of(Order.of(0, d + 1, 0));
        summary = SeriesSummary.of(series, Differencing.of(Order.of(0, d, 0)), lagCount);
        differences = SeriesSummary.of(series, furtherDifferencing, lagCount);
        firstValue = summary.getCenteredHead()[0];
        lastValue = summary.getReversedTail()[0];
        products = series.memoize(new CacheKey(d, lagCount), double[].class, this::computeProducts);
    }

    /** {@code summary} is any level of the summary of {@code order}. */
    static boolean appliesTo(Order order, SeriesSummary summary, int lagCount) {
        return ModalObjective.supportsOrder(order)
                && order.getDifferencingLag() <= MAX_D
                && order.getArLag() > 0
                && !SeriesSummary.isHeldWhole(summary.getRowCount() - 1, lagCount)
                && summary.getProducts()[0] > MIN_ENERGY_RATIO * (summary.getProducts()[0] - summary.getProducts()[1]);
    }

    ModalStatistics getModalStatistics() {
        return new ModalStatistics(
                summary, products, Suppliers.memoize(this::computeEnergies), summary.getProducts()[0]);
    }

    /** Returns the energy of the padded differences, to which the rounding errors of the statistics are proportional. */
    double getDifferenceEnergy() {
        return -2 * products[1];
    }

    /** Returns the interior of the summary's decomposition, without the terms of {@link #evaluateLevel}. */
    Interior getInterior(int lagCount) {
        return interiors.computeIfAbsent(lagCount, _ -> {
            double[] edges = summary.getDecomposition(lagCount).edges();
            double[] interiorProducts = new double[lagCount];
            for (int lag = 1; lag < lagCount; lag++) {
                interiorProducts[lag] = products[lag] + sumSquaredDifferences(edges, lag) / 2;
            }
            return new Interior(0, 0, 0, interiorProducts);
        });
    }

    /** Returns the part of the interior's sum of squares that its product at lag 0 and the mean contribute. */
    Quadratic evaluateLevel(Order.Factor factor, double[] coefficients, Decomposition decomposition) {
        Interior interior = decomposition.interior();
        int meanIndex = factor.p() + factor.q();
        DeltaBasis arBasis = new DeltaBasis(0, factor.p(), 1);
        DeltaBasis maBasis = new DeltaBasis(factor.p(), factor.q(), 1);
        Jet gain = arBasis.differentiateValueAtOne(coefficients, -1, 0)
                .multiply(maBasis.differentiateValueAtOne(coefficients, 1, factor.p())
                        .reciprocal());
        Jet shift = coefficients.length > meanIndex ? Jet.ofVariable(meanIndex, coefficients[meanIndex]) : Jet.ofZero();
        shift.accumulate(-interior.center());
        Jet energy = shift.multiply(shift.multiply(interior.rowCount()).accumulate(-2 * interior.sum()))
                .accumulate(interior.products()[0]);
        Quadratic expansion = energy.multiply(gain.multiply(gain))
                .toQuadratic(IntStream.range(0, coefficients.length).toArray());
        return arBasis.toCoefficients(maBasis.toCoefficients(expansion));
    }

    /** Returns {@code c[k] - c[0]}, by adding up the products of the padded differences twice. */
    private double[] computeProducts() {
        double center = differences.getCenter();
        double[] head = differences.getCenteredHead();
        double[] tail = differences.getReversedTail();
        double[] result = new double[summary.getLagCount()];
        DD overlapSum = DD.of(2 * differences.getCenteredSum());
        DD slope = DD.ZERO;
        DD change = DD.ZERO;
        for (int lag = 0; lag + 1 < result.length; lag++) {
            DD product = overlapSum
                    .add(DD.ofProduct(center, (double) (differences.getRowCount() - lag)))
                    .multiply(center)
                    .add(differences.getProducts()[lag]);
            slope = slope.subtract(
                    lag == 0
                            ? product.add(DD.ofSquare(firstValue))
                                    .add(DD.ofSquare(lastValue))
                                    .multiply(0.5)
                            : product.add(
                                    firstValue * (head[lag - 1] + center) - lastValue * (tail[lag - 1] + center)));
            change = change.add(slope);
            result[lag + 1] = change.doubleValue();
            overlapSum = overlapSum.subtract(head[lag] + tail[lag]);
        }
        return result;
    }

    /** Filtering the padded differences by {@code 1 / (1 - r B)} gives each sum of {@code w}, times a power of {@code 1 - r}. */
    private FilterEnergies computeEnergies() {
        FilterEnergies centered = FirstLevelSums.getEnergies(series, furtherDifferencing);
        double center = differences.getCenter();
        long count = differences.getRowCount();
        FilterEnergies result = FilterEnergies.createEmpty();
        for (int node = 0; node < FilterEnergies.ROOT_COUNT; node++) {
            double distance = FilterEnergies.getDistance(node);
            double root = 1 - distance;
            double decay = count * StrictMath.log1p(-distance);
            double powerSum = -StrictMath.expm1(decay) / distance;
            double endPower = root * StrictMath.exp(decay);
            double duration = 1 + 2 * root / distance;
            double centerTerms = duration * (differences.getCenteredSum() + center * count / 2)
                    - root / distance * (centered.heads()[node] + centered.tails()[node] + center * powerSum);
            double head = root * (centered.heads()[node] + center * powerSum);
            double tail = root * (centered.tails()[node] + center * powerSum);
            double paddedHalfEnergy = centered.halfEnergies()[node]
                    + center * centerTerms
                    + firstValue * (firstValue / 2 + head - lastValue * endPower)
                    + lastValue * (lastValue / 2 - tail);
            result.halfEnergies()[node] = -root * paddedHalfEnergy / (distance * distance);
            result.heads()[node] = (firstValue + head - lastValue * endPower) / distance;
            result.tails()[node] = (lastValue - tail - firstValue * endPower) / distance;
        }
        return result;
    }

    /** Returns {@code 2 (c[0] - c[lag])} for {@code values} minus the center. */
    private double sumSquaredDifferences(double[] values, int lag) {
        DD sum = DD.ZERO;
        for (int row = 0; row < values.length + lag; row++) {
            double later = row < values.length ? values[row] : summary.getCenter();
            double difference = later - (row >= lag ? values[row - lag] : summary.getCenter());
            sum = sum.add(difference * difference);
        }
        return sum.doubleValue();
    }
}
