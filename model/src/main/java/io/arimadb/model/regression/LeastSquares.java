package io.arimadb.model.regression;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Doubles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hipparchus.util.MathArrays;

/**
 * Ordinary least squares on the differenced rows. Missing readings count as they do in the likelihood of the differencing alone.
 *
 * @param model from {@link #removeArmaTerms}
 * @param mean has an element if {@code model} has a mean
 * @param omittedColumns the regressors whose coefficients no solution changes. They are 0, except after {@link #fixColumns}
 */
public record LeastSquares(ModelSpec model, double[] coefficients, double[] mean, Set<Integer> omittedColumns) {
    /** In standard errors. A coefficient of a hundredth of its standard error then has six digits. */
    private static final double MAX_UNFILTERED_ERROR = 1e-8;

    /** The share of a term's variance that changes its standard error by 0.1%, the documented tolerance. */
    private static final double MAX_OMITTED_VARIANCE_SHARE = 2e-3;

    /** Names the products of one round, which later searches of the same rows share. */
    private record CacheKey(HashCode digest, ModelSpec model, List<Double> mean, int termCount)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 3L * Double.BYTES * GramMatrix.countSums(termCount + 2);
        }
    }

    /** Returns what the coefficients of {@code model}'s regression depend on: its differencing and its mean. */
    public static ModelSpec removeArmaTerms(ModelSpec model) {
        return model.withOrder(new Order(model.order().factors().stream()
                .map(factor -> new Order.Factor(0, factor.d(), 0, factor.period()))
                .toList()));
    }

    /** Throws {@code INVALID_SERIES} with the names of the regressors that the rows do not determine. */
    public static LeastSquares estimate(RegressionSeries series, ModelSpec model, Set<Integer> omittedColumns) {
        checkFourierTerms(series.spec().fourier(), model.order());
        LeastSquares zero = createZero(series, model, omittedColumns);
        if (zero.coefficients.length == 0) {
            return zero;
        }
        // The second round corrects the rounding errors of a response that is much larger than its errors.
        return zero.refine(series).refine(series);
    }

    /** Returns the regressor columns that {@code options} omit: the last of each dependency among the terms and the mean of {@code model}. */
    public static Set<Integer> findOmittedColumns(RegressionSeries series, ModelSpec model, FitOptions options) {
        int columnCount = series.design().getColumnCount();
        if (!options.omitsDependentRegressors() || columnCount == 0) {
            return Set.of();
        }
        return findDependentColumns(createZero(series, model, Set.of()).computeMatrix(series), columnCount, Set.of());
    }

    /**
     * Returns the regressor columns that only the lag rows of {@code joint} determine, and for which this estimate is more precise. A conditional
     * likelihood sees such a column only through the AR terms, so its coefficient is a residual divided by an AR coefficient, which may be near 0.
     */
    public LagRowColumns findLagRowColumns(RegressionSeries series, FittedModel joint) {
        int arLag = joint.order().getArLag();
        int columnCount = series.design().getColumnCount();
        if (arLag == 0 || columnCount == 0) {
            return LagRowColumns.NONE;
        }
        GramMatrix matrix = computeFirstMatrix(series);
        double[] inverseDiagonal = matrix.computeInverseDiagonal();
        // At any autocorrelation, the variance of a sum of arLag rows is at most arLag times that of independent ones.
        double maxVariance = arLag * matrix.getSumOfSquares() / (double) joint.rowCount();
        Set<Integer> impreciseColumns = IntStream.range(0, columnCount)
                .filter(column -> !omittedColumns.contains(column)
                        && !(joint.regression().standardErrors()[column]
                                <= Math.sqrt(maxVariance * inverseDiagonal[column])))
                .boxed()
                .collect(Collectors.toSet());
        if (impreciseColumns.isEmpty()) {
            return LagRowColumns.NONE;
        }
        GramMatrix lagRows = new GramPasses(series, new LikelihoodSpec(model.order(), false))
                .filterFirstRows(
                        joint.order().getConditioningRowCount(),
                        new double[mean.length],
                        new double[coefficients.length],
                        model.hasMean());
        GramMatrix laterRows = matrix.subtractRows(lagRows);
        Set<Integer> dependentColumns = findDependentColumns(laterRows, columnCount, omittedColumns);
        Set<Integer> fixedColumns = Set.copyOf(Sets.intersection(impreciseColumns, dependentColumns));
        return fixedColumns.isEmpty()
                ? LagRowColumns.NONE
                : new LagRowColumns(fixedColumns, findDependentTerms(laterRows, dependentColumns, inverseDiagonal));
    }

    /**
     * Returns the {@code dependentColumns} of {@code laterRows} that are not omitted, and the terms whose coefficients change with theirs.
     *
     * @param variances of the least-squares coefficients on all rows, relative to the residual variance
     */
    private Set<Integer> findDependentTerms(GramMatrix laterRows, Set<Integer> dependentColumns, double[] variances) {
        GramMatrix independent = laterRows.omitColumns(dependentColumns);
        if (!independent.hasFullRank()) {
            return IntStream.range(0, variances.length).boxed().collect(Collectors.toSet());
        }
        double[] conditionalVariances = independent.computeInverseDiagonal();
        Set<Integer> terms = new HashSet<>();
        for (int column : Sets.difference(dependentColumns, omittedColumns)) {
            double[] weights = independent.solveSystem(IntStream.range(0, variances.length)
                    .mapToDouble(term -> laterRows.getProduct(term, column))
                    .toArray());
            terms.add(column);
            IntStream.range(0, variances.length)
                    .filter(term -> weights[term] * weights[term] * variances[column]
                            > MAX_OMITTED_VARIANCE_SHARE * conditionalVariances[term])
                    .forEach(terms::add);
        }
        return terms;
    }

    /** Returns this estimate for solutions that keep its coefficients of the regressors at {@code columns}. */
    public LeastSquares fixColumns(Set<Integer> columns) {
        return new LeastSquares(model, coefficients, mean, Set.copyOf(Sets.union(omittedColumns, columns)));
    }

    /** Returns {@code omittedColumns}, and the last of the first {@code columnCount} columns in each dependency among the others. */
    private static Set<Integer> findDependentColumns(GramMatrix matrix, int columnCount, Set<Integer> omittedColumns) {
        Set<Integer> columns = new HashSet<>(omittedColumns);
        for (GramMatrix rest = matrix.omitColumns(omittedColumns);
                !rest.hasFullRank();
                rest = matrix.omitColumns(Set.copyOf(columns))) {
            Optional<Integer> last = rest.findDependency().stream()
                    .filter(column -> column < columnCount)
                    .max(Comparator.naturalOrder());
            if (last.isEmpty() || !columns.add(last.get())) {
                break;
            }
        }
        return Set.copyOf(columns);
    }

    /** Returns whether the rows determine the coefficients of the regressors beside the differences and the mean of {@code model}. */
    public static boolean canEstimate(RegressionSeries series, ModelSpec model, Set<Integer> omittedColumns) {
        return series.design().countTerms() == 0
                || findEstimate(series, model, omittedColumns).isPresent();
    }

    /** As {@link #estimate} in one round, for a start. Returns nothing if the rows do not determine the coefficients. */
    static Optional<LeastSquares> findEstimate(RegressionSeries series, ModelSpec model, Set<Integer> omittedColumns) {
        LeastSquares zero = createZero(series, model, omittedColumns);
        return Optional.of(zero.computeMatrix(series).omitColumns(omittedColumns))
                .filter(GramMatrix::hasFullRank)
                .map(zero::addSolution);
    }

    /** Returns whether sums over the unfiltered regressors of {@code series}, as in a gradient pass, determine their coefficients. */
    public boolean allowsGradientPasses(RegressionSeries series) {
        return computeFirstMatrix(series).estimateUnfilteredError() <= MAX_UNFILTERED_ERROR;
    }

    /** Returns the products of the first round on {@code series}, which are usually cached. */
    GramMatrix computeFirstMatrix(RegressionSeries series) {
        return createZero(series, model, omittedColumns).computeMatrix(series).omitColumns(omittedColumns);
    }

    private static LeastSquares createZero(RegressionSeries series, ModelSpec model, Set<Integer> omittedColumns) {
        return new LeastSquares(
                model,
                new double[series.design().countTerms()],
                new double[model.getCoefficientCount()],
                omittedColumns);
    }

    /** Returns the products of the differenced regressors, the constant if there is a mean, and the errors. */
    GramMatrix computeMatrix(RegressionSeries series) {
        return series.rows()
                .memoize(
                        new CacheKey(
                                series.computeDigest(coefficients), model, Doubles.asList(mean), coefficients.length),
                        GramMatrix.class,
                        () -> new GramPasses(series, new LikelihoodSpec(model.order(), false))
                                .computeMatrix(mean, coefficients, model.hasMean()));
    }

    private LeastSquares refine(RegressionSeries series) {
        GramMatrix matrix = computeMatrix(series).omitColumns(omittedColumns);
        if (!matrix.hasFullRank()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES, describeDependency(matrix.findDependency(), series.spec(), model));
        }
        return addSolution(matrix);
    }

    private LeastSquares addSolution(GramMatrix matrix) {
        double[] step = matrix.solveCoefficients();
        return new LeastSquares(
                model,
                MathArrays.ebeAdd(coefficients, Arrays.copyOf(step, coefficients.length)),
                MathArrays.ebeAdd(mean, Arrays.copyOfRange(step, coefficients.length, step.length)),
                omittedColumns);
    }

    private static void checkFourierTerms(FourierTerms fourier, Order order) {
        for (FourierTerms.Term term : fourier.listTerms()) {
            for (int period : order.listDifferencePeriods()) {
                if (term.repeatsAfter(period)) {
                    throw new ArimadbException(
                            ErrorCode.INVALID_SERIES,
                            "the difference of period %d removes the Fourier term \"%s\"; use either that difference or that season of fourier"
                                    .formatted(period, term.getName()));
                }
            }
        }
    }

    private static String describeDependency(List<Integer> columns, RegressionSpec spec, ModelSpec model) {
        List<String> termNames = spec.listTermNames();
        boolean isDifferenced = model.order().getDifferencingLag() > 0;
        String meanName = isDifferenced ? "the drift" : "the mean";
        List<String> names = Lists.transform(
                columns, column -> column < termNames.size() ? "\"" + termNames.get(column) + "\"" : meanName);
        String rows = isDifferenced ? "after differencing" : "on the fitted rows";
        return names.size() == 1
                ? "regressor %s is 0 %s; remove it".formatted(names.getFirst(), rows)
                : "%s and %s are linearly dependent %s, or nearly so; remove one of them, or center the regressors before taking their powers"
                        .formatted(String.join(", ", names.subList(1, names.size())), names.getFirst(), rows);
    }
}
