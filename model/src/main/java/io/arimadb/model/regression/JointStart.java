package io.arimadb.model.regression;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FittedModel;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.start.StartSeries;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Where the joint fits with one differencing begin. See journal/regression.md.
 *
 * @param level what they subtract from the response, so that its errors are rounded relative to their variation
 * @param pilot the coefficients of the regressors, and the mean of the errors less {@code level}
 */
public record JointStart(double level, LeastSquares pilot) {
    /** Least squares is inefficient for errors with a higher lag-1 autocorrelation, and inconsistent for integrated ones. */
    private static final double MAX_AUTOCORRELATION = 0.9;

    private static final int MAX_DIFFERENCE_COUNT = 2;

    /** A level is a multiple of about this many standard deviations, so that it is 0 for most series and its subtraction is exact. */
    private static final double LEVEL_DEVIATION_COUNT = 1024;

    /** Improves {@code leastSquares}, which was estimated on {@code series}. */
    public static JointStart find(RegressionSeries series, LeastSquares leastSquares, EstimatorVersion version) {
        ModelSpec model = leastSquares.model();
        LeastSquares best = leastSquares;
        while (best.model().order().factors().getFirst().d() < MAX_DIFFERENCE_COUNT
                && isNearlyIntegrated(series, best, version)) {
            Optional<LeastSquares> differenced = LeastSquares.findEstimate(
                    series, addDifference(best.model().order()), leastSquares.omittedColumns());
            if (differenced.isEmpty()) {
                break;
            }
            best = differenced.get();
        }
        ErrorSeries errors = series.getErrors(best.coefficients(), model.order());
        SeriesSummary summary = summarizeErrors(errors, model.order(), version);
        double[] mean =
                best == leastSquares || !model.hasMean() ? leastSquares.mean() : new double[] {summary.getMean()};
        boolean isDifferenced = model.order().getDifferencingLag() > 0;
        double center = isDifferenced ? errors.readValues(0, 1)[0] : model.hasMean() ? mean[0] : 0;
        double unit = Math.scalb(1.0, Math.getExponent(LEVEL_DEVIATION_COUNT * Math.sqrt(summary.getVariance())));
        // Constant errors are refused later, with their own message.
        double level = summary.getVariance() > 0 ? center - center % unit : 0;
        return new JointStart(
                level,
                new LeastSquares(
                        model,
                        best.coefficients(),
                        isDifferenced || level == 0 ? mean : new double[] {mean[0] - level},
                        leastSquares.omittedColumns()));
    }

    /** Converts {@code model}, which was fitted to the response less the level, to a model of the response. */
    public FittedModel restoreLevel(FittedModel model) {
        if (level == 0 || model.order().getDifferencingLag() > 0) {
            return model;
        }
        double[] coefficients = model.coefficients().clone();
        coefficients[coefficients.length - 1] += level;
        return model.withCoefficients(coefficients);
    }

    private static boolean isNearlyIntegrated(
            RegressionSeries series, LeastSquares estimate, EstimatorVersion version) {
        Order order = estimate.model().order();
        SeriesSummary summary = summarizeErrors(series.getErrors(estimate.coefficients(), order), order, version);
        double[] autocovariances = summary.getAutocovariances(1);
        return autocovariances[1] > MAX_AUTOCORRELATION * autocovariances[0];
    }

    private static SeriesSummary summarizeErrors(ErrorSeries errors, Order order, EstimatorVersion version) {
        return StartSeries.of(errors, order, version).summarizeDifferences(order);
    }

    /** The drift takes a trend of the errors. */
    private static ModelSpec addDifference(Order order) {
        List<Order.Factor> factors = new ArrayList<>(order.factors());
        factors.set(0, new Order.Factor(0, factors.getFirst().d() + 1, 0, 1));
        return ModelSpec.ofMean(new Order(factors));
    }
}
