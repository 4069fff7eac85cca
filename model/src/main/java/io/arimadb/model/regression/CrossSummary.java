package io.arimadb.model.regression;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hipparchus.util.MathArrays;

/**
 * Gives the conditional sum of squares of a regression without reading rows, for every order whose filter ends within {@code lagCount} rows.
 * The series and its <em>excerpt</em>, which joins its first and last {@code lagCount} rows, have the same terms at both ends. So their sums differ only by
 * the difference of their lagged products, weighted by the filter's autocovariance. Immutable.
 *
 * @param excerpt the columns of {@code task}
 * @param productDifferences in the layout of {@link CrossSpectra#computeProducts}
 */
record CrossSummary(CrossProductsTask task, double[][] excerpt, double[] productDifferences) {
    /** The numbers of lags that summaries have. */
    static final ImmutableList<Integer> LEVELS = ImmutableList.of(1 << 10, 1 << 12, 1 << 14);

    /** Bounds the sums of a chunk. */
    private static final int MAX_PRODUCT_COUNT = 1 << 20;

    /** Bounds the products that the driver derives for Fourier terms: 32 MiB. */
    private static final int MAX_DERIVED_PRODUCT_COUNT = 1 << 22;

    /** A shorter series is evaluated about as fast on its rows. */
    private static final int MIN_ROWS_PER_LAG = 16;

    /**
     * The driver keeps several floating-point results of each running worker, so with more sums in all chunks, only a few workers could run at once
     * (journal/regression.md). Fixed-point sums cost a pass for the energies.
     */
    private static final long MAX_FLOATING_POINT_SUM_COUNT = 1 << 23;

    /** @param isPartial whether it names the result of {@link #sumOtherProducts}, instead of a summary */
    private record CacheKey(
            HashCode digest,
            Order order,
            List<Double> mean,
            int lagCount,
            int columnCount,
            boolean isFixedPoint,
            boolean isPartial)
            implements StatisticKey {

        static CacheKey create(RegressionSeries series, CrossProductsTask task, CrossProductsTask passTask) {
            return new CacheKey(
                    series.computeDigest(task.coefficients()),
                    task.order(),
                    Doubles.asList(task.mean()),
                    task.lagCount(),
                    task.getColumnCount(),
                    needsFixedPoint(series, passTask),
                    task.omitsFourierTerms());
        }

        @Override
        public long estimateBytes() {
            return (long) Double.BYTES * lagCount * (CrossSpectra.countPairs(columnCount) + 2L * columnCount);
        }
    }

    /** Returns the numbers of lags that the summaries of {@code series} can have, ascending. */
    static List<Integer> listLagCounts(RegressionSeries series, LeastSquares pilot) {
        return LEVELS.stream()
                .takeWhile(lagCount -> {
                    CrossProductsTask task = createTask(series.design(), pilot, lagCount);
                    return series.rows().getRowCount() >= (long) MIN_ROWS_PER_LAG * task.historyLength()
                            && series.canSendHistory(task.historyLength())
                            && task.countSums() <= MAX_DERIVED_PRODUCT_COUNT
                            && (derivesFourierProducts(series) ? task.withoutFourierColumns() : task).countSums()
                                    <= MAX_PRODUCT_COUNT;
                })
                .toList();
    }

    /** Takes up to three passes, unless the series has the summary already. */
    static CrossSummary of(RegressionSeries series, LeastSquares pilot, int lagCount) {
        // The summary outlasts the search, so it must not keep the table.
        Design design = series.design().withTableCells(new double[0]);
        CrossProductsTask task = createTask(design, pilot, lagCount);
        // Without other regressors, the longest pass costs no more than a shorter one, and it serves all summaries.
        int passLagCount =
                design.getColumnCount() == 0 ? listLagCounts(series, pilot).getLast() : lagCount;
        CrossProductsTask passTask = derivesFourierProducts(series)
                ? createTask(design, pilot, passLagCount).withoutFourierColumns()
                : task;
        CacheKey key = CacheKey.create(series, task, passTask);
        return series.rows().memoize(key, CrossSummary.class, () -> {
            double[] products = passTask.omitsFourierTerms()
                    ? sumOtherProducts(series, passTask)
                    : sumProducts(series, task, key.isFixedPoint);
            Optional<GramMatrix> unlagged =
                    passTask.omitsFourierTerms() ? Optional.of(pilot.computeMatrix(series)) : Optional.empty();
            return series.rows()
                    .callWithMemory(
                            "a summary of regressors",
                            task.estimateSize(1, 0).workingBytes() + 3 * key.estimateBytes(),
                            () -> create(series, task, products, unlagged));
        });
    }

    static double[] sumProducts(RegressionSeries series, CrossProductsTask task, boolean isFixedPoint) {
        List<double[]> tables = series.sliceTable(series.design().table(), task.historyLength());
        double[] energies = isFixedPoint
                ? series.rows().runTask(new ColumnEnergiesTask(task), tables).sums()
                : new double[0];
        // An overflow must stay visible in the products.
        CrossProductsTask chosen =
                Arrays.stream(energies).allMatch(Double::isFinite) ? task.withEnergies(energies) : task;
        return chosen.decodeSums(series.rows().runTask(chosen, tables).sums());
    }

    static CrossProductsTask createTask(Design design, LeastSquares pilot, int lagCount) {
        return new CrossProductsTask(
                design, pilot.model().order(), pilot.coefficients(), pilot.mean(), lagCount, false, new double[0]);
    }

    private static boolean derivesFourierProducts(RegressionSeries series) {
        return series.design().usesPeriodicity() && series.hasConsecutivePositions();
    }

    private static boolean needsFixedPoint(RegressionSeries series, CrossProductsTask task) {
        return (long) task.countSums() * series.rows().getChunkCount() > MAX_FLOATING_POINT_SUM_COUNT;
    }

    private static double[] sumOtherProducts(RegressionSeries series, CrossProductsTask task) {
        CacheKey key = CacheKey.create(series, task, task);
        return series.rows().memoize(key, double[].class, () -> sumProducts(series, task, key.isFixedPoint));
    }

    /** @param unlagged the products at lag 0, if {@code passProducts} omit the Fourier terms */
    private static CrossSummary create(
            RegressionSeries series, CrossProductsTask task, double[] passProducts, Optional<GramMatrix> unlagged) {
        Function<SeriesRows, double[][]> reader = task.createColumnReader(series.design());
        int length = task.historyLength();
        double[][] head = reader.apply(series.rows().readRows(0, length));
        double[][] tail = reader.apply(series.rows().readRows(series.rows().getRowCount() - length, length));
        double[] products = unlagged.map(matrix ->
                        new FourierProducts(series.design(), head, tail, matrix).completeProducts(passProducts))
                .orElse(passProducts);
        CrossSpectra spectra = new CrossSpectra(head.length, task.lagCount());
        spectra.addBlock(head, 0, true);
        spectra.addBlock(tail, 0, true);
        double[][] excerpt = new double[head.length][];
        Arrays.setAll(excerpt, column -> Doubles.concat(head[column], tail[column]));
        return new CrossSummary(task, excerpt, MathArrays.ebeSubtract(products, spectra.computeProducts()));
    }

    /** The summary at one vector of ARIMA coefficients, as a function of the regressors' coefficients. Not thread-safe. */
    final class Form {
        private final Order order;
        private final AdjointFilter filter;
        private final int responseLength;
        private final double meanChange;
        private final VectorLoops loops = new VectorLoops();

        /** Of the filtered columns: the lower triangle. */
        private final double[][] products;

        private double errorMagnitude;

        /** @param responseLength from {@link AdjointFilter#findResponseLength} */
        Form(Order order, double[] armaCoefficients, int responseLength) {
            this.order = order;
            this.responseLength = responseLength;
            filter = new AdjointFilter(order, armaCoefficients);
            meanChange = task.mean().length == 0 ? 0 : armaCoefficients[order.getCoefficientCount()] - task.mean()[0];
            double[] response = readResponse(filterImpulse());
            double[] weights = new double[responseLength];
            Arrays.setAll(
                    weights,
                    lag -> (lag == 0 ? 1 : 2) * loops.computeDot(response, 0, response, lag, responseLength - lag));
            double[][] residuals = Arrays.stream(excerpt)
                    .map(column -> filterValues(column).residuals())
                    .toArray(double[][]::new);
            products = new double[excerpt.length][];
            for (int i = 0; i < products.length; i++) {
                products[i] = new double[i + 1];
                for (int j = 0; j <= i; j++) {
                    products[i][j] =
                            loops.computeDot(weights, 0, productDifferences, getPairOffset(i, j), responseLength)
                                    + loops.computeDot(residuals[i], 0, residuals[j], 0, residuals[i].length);
                }
            }
            for (int lag = 0, offset = getPairOffset(products.length - 1, products.length - 1);
                    lag < responseLength;
                    lag++) {
                errorMagnitude += Math.abs(weights[lag] * productDifferences[offset + lag]);
            }
        }

        /** Returns the products of the regressors and the pilot's errors, or nothing if the summary does not determine their solution. */
        Optional<GramMatrix> findMatrix(double maxCancellation, Set<Integer> omittedColumns) {
            int termCount = task.coefficients().length;
            double[] weights = createWeights(new double[termCount]);
            double[][] triangle = Arrays.copyOf(products, termCount + 1);
            triangle[termCount] = IntStream.rangeClosed(0, termCount)
                    .mapToDouble(row -> multiplyRow(row, weights))
                    .toArray();
            triangle[termCount][termCount] = IntStream.range(termCount, weights.length)
                    .mapToDouble(row -> weights[row] * multiplyRow(row, weights))
                    .sum();
            return Optional.of(new GramMatrix(triangle, new double[termCount + 1]).omitColumns(omittedColumns))
                    .filter(matrix ->
                            matrix.hasFullRank() && errorMagnitude <= maxCancellation * matrix.getSumOfSquares());
        }

        /** Returns the absolute rounding error of the sum of squares. */
        double estimateRoundingError() {
            return Math.ulp(1.0) * errorMagnitude;
        }

        /** Returns the gradient by the ARIMA coefficients where the regressors' coefficients exceed the pilot's by {@code changes}. */
        double[] computeGradient(double[] changes) {
            double[] weights = createWeights(changes);
            double[] errors = new double[excerpt[0].length];
            double[] errorProducts = new double[responseLength];
            for (int i = 0; i < weights.length; i++) {
                VectorLoops.addMultiple(errors, 0, weights[i], excerpt[i], 0, errors.length);
                for (int j = 0; j <= i; j++) {
                    VectorLoops.addMultiple(
                            errorProducts,
                            0,
                            (i == j ? 1 : 2) * weights[i] * weights[j],
                            productDifferences,
                            getPairOffset(i, j),
                            responseLength);
                }
            }
            double[] sums = new double[AdjointFilter.countSums(order)];
            AdjointFilter.Window ends = filterValues(errors);
            System.arraycopy(ends.residuals(), 0, ends.adjoints(), 0, ends.residuals().length);
            filter.addGradient(ends, sums, 0);

            double[] symmetricProducts = new double[2 * responseLength - 1];
            Arrays.setAll(symmetricProducts, index -> errorProducts[Math.abs(index - responseLength + 1)]);
            AdjointFilter.Window impulse = filterImpulse();
            double[] response = readResponse(impulse);
            for (int lag = 0; lag < responseLength; lag++) {
                impulse.adjoints()[impulse.end() - responseLength + lag] =
                        loops.computeDot(response, 0, symmetricProducts, responseLength - 1 - lag, responseLength);
            }
            filter.addGradient(impulse, sums, 0);
            return filter.toGradient(sums, 0, -multiplyRow(changes.length, weights));
        }

        /** Returns the weight of each column in the errors. */
        private double[] createWeights(double[] changes) {
            double[] weights = Arrays.copyOf(MathArrays.scale(-1, changes), excerpt.length);
            weights[changes.length] = -meanChange;
            weights[weights.length - 1] = 1;
            return weights;
        }

        private double multiplyRow(int row, double[] weights) {
            double sum = 0;
            for (int column = 0; column < weights.length; column++) {
                sum += products[Math.max(row, column)][Math.min(row, column)] * weights[column];
            }
            return sum;
        }

        private int getPairOffset(int row, int column) {
            return (CrossSpectra.countPairs(row) + column) * task.lagCount();
        }

        private AdjointFilter.Window filterValues(double[] values) {
            AdjointFilter.Window window = AdjointFilter.Window.create(order, values.length);
            System.arraycopy(values, 0, window.values(), window.start(), values.length);
            filter.computeResiduals(window);
            return window;
        }

        private AdjointFilter.Window filterImpulse() {
            double[] values = new double[order.getArLag() + responseLength];
            values[order.getArLag()] = 1;
            return filterValues(values);
        }

        private double[] readResponse(AdjointFilter.Window impulse) {
            return Arrays.copyOfRange(impulse.residuals(), impulse.end() - responseLength, impulse.end());
        }
    }
}
