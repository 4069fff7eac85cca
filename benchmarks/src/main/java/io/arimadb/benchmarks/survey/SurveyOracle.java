package io.arimadb.benchmarks.survey;

import com.google.common.primitives.Doubles;
import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.series.GapRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hipparchus.linear.MatrixUtils;
import org.hipparchus.linear.RealMatrix;
import org.hipparchus.linear.RealVector;
import org.hipparchus.linear.SingularValueDecomposition;
import org.hipparchus.util.MathArrays;

/**
 * The maximum of the likelihood of docs/estimator.md next to a fit, in linear time and by other formulas than the estimator's. The mean, the regressors
 * and the missing lag rows are columns of one {@link OracleFilter}. The eigenvalues of the lag rows' information show which of them are determined.
 */
final class SurveyOracle {
    private static final double LAG_PRECISION = 1e-6;
    private static final double MIN_EIGENVALUE = 1e-9;
    private static final double MAX_STEP = 2e-4;

    /** A difference's step, relative to the distance of the nearest root from the unit circle. */
    private static final double RELATIVE_STEP = 3e-3;

    private final FittedModel model;
    private final Order order;
    private final List<Segment> segments = new ArrayList<>();

    /** The mean, if the model has one, and the regressors' coefficients. */
    private final double[] linearCoefficients;

    private final int observationCount;
    private final double step;

    /** In the layouts of {@link FitOutcome#listEstimates} and {@link FitOutcome#listStandardErrors}. */
    record Estimate(double[] values, double[] standardErrors) {}

    /** @param columns one for each linear coefficient, and then the fit's errors, with a straight line across each gap */
    private record Segment(boolean[] isReading, List<double[]> columns, boolean isStationary) {
        Segment withStationaryStart() {
            return new Segment(isReading, columns, true);
        }
    }

    private record SegmentSums(OracleFilter.Sums sums, int undeterminedCount) {}

    /** The best linear coefficients at some AR and MA coefficients, as changes from the fit's. */
    private record Profile(double sse, double logDeterminant, int count, double[] changes, double[] inverseDiagonal) {
        double getLoss() {
            return (Math.log(sse) + logDeterminant / count) / 2;
        }
    }

    /** {@code readings} has NaN for each missing reading. */
    SurveyOracle(FittedModel model, double[] readings, List<double[]> regressors, boolean hasStationaryStart) {
        this.model = model;
        order = model.order();
        step = Stream.concat(
                        order.getArPolynomials().stream()
                                .map(ar -> MathArrays.scale(-1, ar.copyFrom(model.coefficients()))),
                        order.getMaPolynomials().stream().map(ma -> ma.copyFrom(model.coefficients())))
                .flatMap(terms -> LagPolynomials.findInverseRoots(terms).stream())
                .mapToDouble(root -> RELATIVE_STEP * (1 - root.norm()))
                .reduce(MAX_STEP, Math::min);
        double[] slopes = model.regression().coefficients();
        linearCoefficients = Doubles.concat(model.hasMean() ? new double[] {model.getMean()} : new double[0], slopes);
        double[] errors = readings.clone();
        for (int column = 0; column < slopes.length; column++) {
            errors = MathArrays.ebeSubtract(errors, MathArrays.scale(slopes[column], regressors.get(column)));
        }
        List<double[]> columns = new ArrayList<>(model.hasMean() ? List.of(new double[readings.length]) : List.of());
        columns.addAll(regressors);
        columns.add(errors);
        int[] rows = IntStream.range(0, readings.length)
                .filter(row -> !Double.isNaN(readings[row]))
                .toArray();
        GapRule rule = GapRule.of(order);
        for (int first = 0, end = 1; first < rows.length; end++) {
            if (end == rows.length || rule.isLong(rows[end] - rows[end - 1] - 1L)) {
                segments.add(
                        createSegment(columns, Arrays.copyOfRange(rows, first, end), hasStationaryStart || first > 0));
                first = end;
            }
        }
        OracleFilter noise = new OracleFilter(order, new double[order.getCoefficientCount()]);
        if (sumSegment(noise, segments.getFirst()).undeterminedCount > 0) {
            segments.set(0, segments.getFirst().withStationaryStart());
        }
        observationCount = segments.stream()
                .mapToInt(segment ->
                        sumSegment(noise, segment.withStationaryStart()).sums.count())
                .sum();
    }

    /** Takes one Newton step from the fit, with derivatives from central differences. */
    Estimate findMaximum() {
        int dimension = order.getCoefficientCount();
        double[] start = Arrays.copyOf(model.coefficients(), dimension);
        Profile center = evaluateProfile(start);
        double[] gradient = new double[dimension];
        double[] curvatures = new double[dimension];
        double[][] hessian = new double[dimension][dimension];
        double[][] slopes = new double[dimension][];
        for (int i = 0; i < dimension; i++) {
            Profile above = evaluateNear(start, i, i, 0.5);
            Profile below = evaluateNear(start, i, i, -0.5);
            double outerChange = evaluateNear(start, i, i, 1).getLoss()
                    - evaluateNear(start, i, i, -1).getLoss();
            gradient[i] = (8 * (above.getLoss() - below.getLoss()) - outerChange) / (12 * step);
            slopes[i] = MathArrays.scale(0.5 / step, MathArrays.ebeSubtract(above.changes, below.changes));
            curvatures[i] = above.getLoss() + below.getLoss() - 2 * center.getLoss();
            for (int j = 0; j <= i; j++) {
                double mixed = j == i
                        ? 4 * curvatures[i]
                        : evaluateNear(start, i, j, 1).getLoss()
                                + evaluateNear(start, i, j, -1).getLoss()
                                - 2 * center.getLoss();
                hessian[i][j] = (mixed - curvatures[i] - curvatures[j]) / (2 * step * step);
                hessian[j][i] = hessian[i][j];
            }
        }
        double[][] inverse = invertMatrix(hessian);
        double[] end = MathArrays.ebeSubtract(start, multiplyVector(inverse, gradient));
        Profile best = evaluateProfile(end);
        double[] variances = new double[dimension + linearCoefficients.length];
        Arrays.setAll(variances, i -> {
            if (i < dimension) {
                return inverse[i][i];
            }
            double[] slope =
                    Arrays.stream(slopes).mapToDouble(row -> row[i - dimension]).toArray();
            return best.sse * best.inverseDiagonal[i - dimension] + computeDot(slope, multiplyVector(inverse, slope));
        });
        double logLikelihood =
                -(observationCount * (1 + Math.log(2 * Math.PI * best.sse / best.count)) + best.logDeterminant) / 2;
        return new Estimate(
                Doubles.concat(end, MathArrays.ebeAdd(linearCoefficients, best.changes), new double[] {logLikelihood}),
                Arrays.stream(variances)
                        .map(variance -> Math.sqrt(variance / observationCount))
                        .toArray());
    }

    private Profile evaluateNear(double[] coefficients, int firstIndex, int secondIndex, double stepCount) {
        double[] moved = coefficients.clone();
        moved[firstIndex] += stepCount * step;
        moved[secondIndex] += stepCount * step;
        return evaluateProfile(moved);
    }

    private Profile evaluateProfile(double[] coefficients) {
        OracleFilter filter = new OracleFilter(order, coefficients);
        OracleFilter.Sums total = segments.stream()
                .map(segment -> sumSegment(filter, segment).sums)
                .reduce((left, right) -> new OracleFilter.Sums(
                        left.products().add(right.products()),
                        left.logDeterminant() + right.logDeterminant(),
                        left.count() + right.count()))
                .orElseThrow();
        int size = linearCoefficients.length;
        double[][] inverse = invertMatrix(IntStream.range(0, size)
                .mapToObj(row -> Arrays.copyOf(total.products().getRow(row), size))
                .toArray(double[][]::new));
        double[] rightSide = Arrays.copyOf(total.products().getRow(size), size);
        double[] changes = multiplyVector(inverse, rightSide);
        return new Profile(
                total.products().getEntry(size, size) - computeDot(changes, rightSide),
                total.logDeterminant(),
                total.count(),
                changes,
                IntStream.range(0, size).mapToDouble(i -> inverse[i][i]).toArray());
    }

    /** Integrates out the directions of the missing lag rows that the readings determine. */
    private SegmentSums sumSegment(OracleFilter filter, Segment segment) {
        int size = segment.columns.size();
        int lagCount = segment.isStationary ? order.getDifferencingLag() : order.getConditioningRowCount();
        if (segment.isReading.length <= lagCount) {
            return new SegmentSums(new OracleFilter.Sums(MatrixUtils.createRealMatrix(size, size), 0, 0), 0);
        }
        List<double[]> columns = new ArrayList<>(segment.columns);
        for (int row = lagCount - order.getDifferencingLag(); row < lagCount; row++) {
            if (!segment.isReading[row]) {
                columns.add(new double[lagCount]);
                columns.getLast()[row] = 1;
            }
        }
        double[] means = new double[columns.size()];
        means[0] = model.hasMean() ? -1 : 0;
        means[size - 1] = model.getMean();
        OracleFilter.Sums sums = filter.filterSegment(
                segment.isReading, columns.toArray(double[][]::new), means, lagCount, segment.isStationary);
        int last = columns.size() - 1;
        if (last < size) {
            return new SegmentSums(sums, 0);
        }
        SingularValueDecomposition directions =
                new SingularValueDecomposition(sums.products().getSubMatrix(size, last, size, last));
        double[] eigenvalues = directions.getSingularValues();
        RealMatrix products = sums.products().getSubMatrix(0, size - 1, 0, size - 1);
        double logDeterminant = sums.logDeterminant();
        int rank = 0;
        for (; size + rank <= last && eigenvalues[rank] > MIN_EIGENVALUE; rank++) {
            double precision = eigenvalues[rank] + LAG_PRECISION;
            RealVector coupling = sums.products()
                    .getSubMatrix(0, size - 1, size, last)
                    .operate(directions.getV().getColumnVector(rank));
            products = products.subtract(coupling.outerProduct(coupling).scalarMultiply(1 / precision));
            logDeterminant += Math.log(precision);
        }
        return new SegmentSums(
                new OracleFilter.Sums(products, logDeterminant, sums.count() - rank), last + 1 - size - rank);
    }

    /** {@code rows} are those of the segment's readings. */
    private static Segment createSegment(List<double[]> columns, int[] rows, boolean isStationary) {
        boolean[] isReading = new boolean[rows[rows.length - 1] + 1 - rows[0]];
        Arrays.stream(rows).forEach(row -> isReading[row - rows[0]] = true);
        List<double[]> lines = new ArrayList<>();
        for (double[] column : columns) {
            double[] line = Arrays.copyOfRange(column, rows[0], rows[0] + isReading.length);
            for (int i = 1; i < rows.length; i++) {
                double slope = (column[rows[i]] - column[rows[i - 1]]) / (rows[i] - rows[i - 1]);
                for (int row = rows[i - 1] + 1; row < rows[i]; row++) {
                    line[row - rows[0]] = column[rows[i - 1]] + slope * (row - rows[i - 1]);
                }
            }
            lines.add(line);
        }
        return new Segment(isReading, lines, isStationary);
    }

    private static double[][] invertMatrix(double[][] matrix) {
        return matrix.length == 0
                ? matrix
                : MatrixUtils.inverse(MatrixUtils.createRealMatrix(matrix)).getData();
    }

    private static double[] multiplyVector(double[][] matrix, double[] vector) {
        return Arrays.stream(matrix).mapToDouble(row -> computeDot(row, vector)).toArray();
    }

    private static double computeDot(double[] left, double[] right) {
        return left.length == 0 ? 0 : MathArrays.linearCombination(left, right);
    }
}
