package io.arimadb.model;

import org.jspecify.annotations.Nullable;

/**
 * The options of the estimator.
 *
 * @param includeMean null to fit a mean exactly when the order has no differencing; with differencing the mean is drift
 * @param seedStates whether a chunk may derive its start state from the rows before it when the recurrence decays fast
 * @param omitsDependentRegressors whether a regressor column whose coefficient the rows do not determine gets 0, instead of failing the fit
 */
public record FitOptions(
        Method method,
        @Nullable Boolean includeMean,
        InitialValues initialValues,
        Lagging lagging,
        boolean seedStates,
        EstimatorVersion version,
        boolean omitsDependentRegressors) {
    public static final FitOptions DEFAULT = new FitOptions(
            Method.CSS, null, InitialValues.SUMMARY, Lagging.CORRECTED, true, EstimatorVersion.LATEST, false);

    /** How the likelihood treats the first rows. The names are those of R's {@code arima}. */
    public enum Method {
        /** The first rows serve only as lags. Without missing readings, this is conditional sum of squares. */
        CSS,
        /** The exact likelihood: the differenced series starts from its stationary distribution. */
        ML
    }

    /** Where the iteration on the rows starts. */
    public enum InitialValues {
        /** At the best of several minimizations on the lagged-product summary. */
        SUMMARY,
        /** At zero AR and MA coefficients and the sample mean. */
        ZERO
    }

    /** How the chunks' start states become the true states. */
    public enum Lagging {
        /** By a scan over the chunks, in a number of passes that does not depend on the chunk count. */
        CORRECTED,
        /**
         * By repeating passes, each from the previous end states, until they converge. Off by default because a root near
         * the unit circle then costs up to one pass per chunk; turn it on to cross-check the correction
         * (journal/lagging.md).
         */
        PLAIN
    }

    /** Returns what a fit of {@code order} estimates. */
    public ModelSpec getSpec(Order order) {
        boolean hasMean = includeMean == null ? order.getDifferencingLag() == 0 : includeMean;
        return hasMean ? ModelSpec.ofMean(order) : ModelSpec.of(order);
    }

    public boolean hasStationaryStart() {
        return method == Method.ML;
    }

    /** Returns whether the likelihood of a series with {@code filledRowCount} rows without a reading depends on its SSE alone. */
    public boolean isSumOfSquares(long filledRowCount) {
        return method == Method.CSS && filledRowCount == 0;
    }

    public FitOptions withMethod(Method value) {
        return new FitOptions(
                value, includeMean, initialValues, lagging, seedStates, version, omitsDependentRegressors);
    }

    public FitOptions withIncludeMean(@Nullable Boolean value) {
        return new FitOptions(method, value, initialValues, lagging, seedStates, version, omitsDependentRegressors);
    }

    public FitOptions withInitialValues(InitialValues value) {
        return new FitOptions(method, includeMean, value, lagging, seedStates, version, omitsDependentRegressors);
    }

    public FitOptions withLagging(Lagging value) {
        return new FitOptions(method, includeMean, initialValues, value, seedStates, version, omitsDependentRegressors);
    }

    public FitOptions withSeedStates(boolean value) {
        return new FitOptions(method, includeMean, initialValues, lagging, value, version, omitsDependentRegressors);
    }

    public FitOptions withVersion(EstimatorVersion value) {
        return new FitOptions(method, includeMean, initialValues, lagging, seedStates, value, omitsDependentRegressors);
    }

    /** Returns the options for one of many series, whose caller cannot remove a regressor from that series alone. */
    public FitOptions toEachSeriesOptions() {
        return new FitOptions(
                method,
                includeMean,
                initialValues,
                lagging,
                seedStates,
                version,
                version.isAtLeast(EstimatorVersion.THIRD));
    }
}
