package io.arimadb.model.estimator;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.Memo;
import io.arimadb.model.Arguments;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitPhase;
import io.arimadb.model.FittedModel;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.RegressionEstimate;
import io.arimadb.model.estimator.MaximumSearch.Maximum;
import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.LikelihoodIteration.Outcome;
import io.arimadb.model.optimizer.LikelihoodIteration.Result;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.regression.CenteredRegressors;
import io.arimadb.model.regression.ErrorSeries;
import io.arimadb.model.regression.JointStart;
import io.arimadb.model.regression.LagRowColumns;
import io.arimadb.model.regression.LeastSquares;
import io.arimadb.model.regression.ProfileLikelihood;
import io.arimadb.model.regression.ProfileLikelihood.Source;
import io.arimadb.model.regression.RegressionSeries;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.regression.SummaryProfile;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.ReferenceSeries;
import io.arimadb.model.summary.Residuals;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Fits regressions with ARIMA errors (docs/regressors.md). Least squares gives a first series of errors, whose estimate starts a
 * {@link MaximumSearch} on the {@link ProfileLikelihood}. Both run on the reference chunks, the search on their summary where it can. The rows then confirm the end.
 *
 * <p>The optimizer moves only the ARIMA coefficients. At each point, the regressors' best coefficients come from the first of these forms that applies. A
 * summary has the lagged products of all pairs of terms for 2^10, 2^12 or 2^14 lags. It needs 16 times as many rows, and at most 42, 20 or 8 terms.
 * Fourier terms on rows with consecutive times do not count for those limits, as long as all terms are at most 88, 42 or 20.
 *
 * <ol>
 *   <li>A corrected summary: at least 2^17 rows, and the filter's weights fall to 1e-3 within a summary. With missing readings or the exact likelihood, at
 *       most 5% are missing, no difference crosses a long gap, and the sparse solver seeds every chunk. It takes 2 to 8 passes, which all orders share, and gives the start of the third form.
 *       Where the summary is exact at its maximum, the second form confirms that instead.
 *   <li>The summary: the conditional sum of squares of a complete series, whose filter forgets a row within a summary. It takes 1 pass.
 *   <li>The rows: each point takes a pass that filters every term, and those of the errors' likelihood. Their sums of squares must agree to 1e-8.
 *       After a corrected summary, the points of the Hessian take only a gradient pass each.
 * </ol>
 *
 * <p>Nearly dependent terms, such as {@link CenteredRegressors}, always take the third form.
 *
 * <p>An instance serves the orders of one search on one series. Thread-safe.
 */
final class RegressionEstimator {
    /**
     * What the orders with one differencing share.
     *
     * @param allowsSummary false if the terms are so nearly dependent that each point must filter them
     */
    private record Pilot(
            JointStart start,
            @Nullable CenteredRegressors centering,
            boolean allowsSummary,
            SummaryProfile summary,
            CorrectedSearch correctedSearch,
            MaximumSearch search,
            Estimator estimator) {
        static Pilot create(JointStart start, RegressionSeries series, boolean isJoint, FitOptions options) {
            boolean checksDependence = isJoint && options.version().isAtLeast(EstimatorVersion.THIRD);
            CenteredRegressors centering = checksDependence
                    ? CenteredRegressors.find(series, start.pilot()).orElse(null)
                    : null;
            SummaryProfile summary = new SummaryProfile(start.pilot());
            return new Pilot(
                    start,
                    centering,
                    !checksDependence || (centering == null && start.pilot().allowsGradientPasses(series)),
                    summary,
                    new CorrectedSearch(summary, options),
                    new MaximumSearch(options, false),
                    new Estimator(options));
        }

        /** Returns a pilot whose fits keep its coefficients of the regressors at {@code columns}. */
        Pilot fixColumns(Set<Integer> columns, RegressionSeries series, FitOptions options) {
            return create(new JointStart(start.level(), start.pilot().fixColumns(columns)), series, true, options);
        }

        double[] getCoefficients() {
            return start.pilot().coefficients();
        }
    }

    private record FixedColumnsKey(ModelSpec differencing, Set<Integer> columns) {}

    private final FitOptions options;
    private final Map<ModelSpec, Memo<Pilot>> pilots = new ConcurrentHashMap<>();
    private final Map<FixedColumnsKey, Memo<Pilot>> fixedPilots = new ConcurrentHashMap<>();

    RegressionEstimator(FitOptions options) {
        this.options = options;
    }

    /** @param isSequential whether the fit ends with scalar passes over all rows on the calling thread */
    FittedModel fitOrder(RegressionSeries source, Order order, FitListener listener, boolean isSequential) {
        RegressionSeries series = source.withVersion(options.version());
        listener.onPhase(FitPhase.SUMMARIZING);
        int termCount = series.spec().listTermNames().size();
        ChunkedSeries rows = series.rows();
        Arguments.checkRowCount(
                "order %s with %d regressors".formatted(order, termCount),
                rows.getRowCount() - rows.getFilledRowCount(),
                order.getConditioningRowCount() + options.getSpec(order).getCoefficientCount() + termCount + 1L);
        series.checkReadings(Long.MAX_VALUE);
        RegressionSeries reference = series.withRows(ReferenceSeries.of(rows));
        ModelSpec differencing = LeastSquares.removeArmaTerms(options.getSpec(order));
        boolean isJoint = termCount > 0 && series.spec().method() == RegressionSpec.Method.JOINT;
        Pilot pilot = pilots.computeIfAbsent(differencing, _ -> new Memo<>()).get(() -> {
            LeastSquares leastSquares = LeastSquares.estimate(
                    reference, differencing, LeastSquares.findOmittedColumns(reference, differencing, options));
            JointStart start = isJoint
                    ? JointStart.find(reference, leastSquares, options.version())
                    : new JointStart(0, leastSquares);
            return Pilot.create(start, reference, isJoint, options);
        });
        if (isJoint) {
            double level = pilot.start.level();
            Function<Pilot, FittedModel> fitter = start -> start.start.restoreLevel(fitJointly(
                    series.withLevel(level), reference.withLevel(level), order, start, listener, isSequential));
            FittedModel model = fitter.apply(pilot);
            LagRowColumns lagRowColumns =
                    options.version().isAtLeast(EstimatorVersion.THIRD) && !options.hasStationaryStart()
                            ? pilot.start.pilot().findLagRowColumns(reference, model)
                            : LagRowColumns.NONE;
            Set<Integer> fixedColumns = lagRowColumns.fixedColumns();
            if (!fixedColumns.isEmpty()) {
                model = fitter.apply(fixedPilots
                        .computeIfAbsent(new FixedColumnsKey(differencing, fixedColumns), _ -> new Memo<>())
                        .get(() -> pilot.fixColumns(fixedColumns, reference, options)));
                model = lagRowColumns.removeStandardErrors(model);
            }
            return addLastErrors(
                    model.withRegression(
                            model.regression().omitTerms(pilot.start.pilot().omittedColumns()),
                            model.lastValues(),
                            model.lastResiduals()),
                    series.getErrors(model));
        }
        ErrorSeries errors = series.getErrors(pilot.getCoefficients(), order);
        FittedModel model = isSequential
                ? pilot.estimator.fitOrderSequentially(readAllValues(errors), errors, order)
                : pilot.estimator.fitOrder(errors, order, listener);
        // The standard errors of least squares assume uncorrelated errors.
        double[] standardErrors =
                DoubleStream.generate(() -> Double.NaN).limit(termCount).toArray();
        return model.withRegression(
                new RegressionEstimate(pilot.getCoefficients(), standardErrors),
                model.lastValues(),
                model.lastResiduals());
    }

    private FittedModel fitJointly(
            RegressionSeries series,
            RegressionSeries reference,
            Order order,
            Pilot pilot,
            FitListener listener,
            boolean isSequential) {
        ErrorSeries pilotErrors = reference.getErrors(pilot.getCoefficients(), order);
        LikelihoodEstimator.Summary summary = LikelihoodEstimator.summarizeSeries(pilotErrors, order, options);
        boolean hasReferenceChunks = !isSequential && !(reference.rows() instanceof ReferenceSeries);
        FitListener searchListener = hasReferenceChunks ? listener : FitListener.forwardPhases(listener);
        Optional<CorrectedSearch.End> corrected = !pilot.allowsSummary
                ? Optional.empty()
                : pilot.correctedSearch.findMaximum(
                        createProblem(reference, reference, order, pilot),
                        pilotErrors,
                        summary.transform(),
                        searchListener);
        boolean endsOnRows = options.version().isAtLeast(EstimatorVersion.THIRD);
        if (corrected.isPresent() && hasReferenceChunks && !endsOnRows) {
            CorrectedSearch.End end = corrected.get();
            FittedModel model = LikelihoodEstimator.createModel(pilotErrors, order, options, summary, end.maximum());
            Optional<RegressionEstimate> estimate = requireNonNull(end.profile())
                    .estimateRegression(model.coefficients(), factorCovariance(end.maximum(), model), model.sums());
            if (estimate.isPresent()) {
                return model.withRegression(estimate.get(), model.lastValues(), model.lastResiduals());
            }
        }
        Maximum maximum = corrected
                .map(CorrectedSearch.End::maximum)
                .orElseGet(() -> pilot.search.findMaximum(
                        pilotErrors,
                        order,
                        searchListener,
                        (nested, passes) ->
                                createProfile(reference, reference, nested, pilot, passes, Source.SUMMARY)));
        AtomicReference<ProfileLikelihood> profile = new AtomicReference<>();
        LikelihoodIteration iteration = Likelihoods.createIteration(
                passes -> profile.updateAndGet(_ -> createProfile(
                        series, reference, order, pilot, passes, isSequential ? Source.SEQUENTIAL : Source.CHUNKS)),
                pilotErrors,
                order,
                summary.transform(),
                options,
                listener);
        listener.onPhase(FitPhase.ITERATING);
        boolean isCorrected =
                endsOnRows && corrected.map(CorrectedSearch.End::profile).isPresent();
        if (isCorrected && !isSequential) {
            requireNonNull(profile.get()).enableGradientPasses(options);
        }
        // A corrected summary gives only a start: its products, and so its Hessian, can be far from those of the rows.
        Result end = isCorrected
                ? iteration.maximize(maximum.end().point(), maximum.end().expansion(), false)
                : iteration.confirm(maximum.end());
        if (endsOnRows && end.outcome() != Outcome.FAILED) {
            requireNonNull(profile.get()).confirmHistory(end.coefficients());
            end = iteration.refineMaximum(end, profile.get()::measureChange);
        }
        Maximum result = maximum.withEnd(end, iteration);
        FittedModel model = LikelihoodEstimator.createModel(pilotErrors, order, options, summary, result);
        return requireNonNull(profile.get()).addRegression(model, factorCovariance(result, model));
    }

    /** Replaces the last values and residuals of {@code model} by those of {@code errors}. */
    private FittedModel addLastErrors(FittedModel model, ErrorSeries errors) {
        long rowCount = errors.getRowCount();
        int valueCount = model.order().getConditioningRowCount();
        int residualCount = model.order().getMaLag();
        return model.withRegression(
                model.regression(),
                errors.readValues(rowCount - valueCount, valueCount),
                residualCount > 0 && options.isSumOfSquares(errors.getFilledRowCount())
                        ? computeLastResiduals(model, errors)
                        : model.lastResiduals());
    }

    /** Reads only the last rows, unless the filter depends on all. */
    private static double[] computeLastResiduals(FittedModel model, ChunkedSeries errors) {
        OptionalInt warmUpLength = ColumnFilter.findWarmUpLength(model.order(), model.coefficients());
        int tailLength = (int) Math.min(errors.getRowCount(), warmUpLength.orElse(0));
        ChunkedSeries rows = warmUpLength.isEmpty()
                ? errors
                : LocalSeries.of(errors.readValues(errors.getRowCount() - tailLength, tailLength), 1);
        return new Residuals(model, rows)
                .readValues(
                        rows.getRowCount() - model.order().getMaLag(),
                        model.order().getMaLag());
    }

    private static Optional<List<double[]>> factorCovariance(Maximum maximum, FittedModel model) {
        return StandardErrors.factorCovariance(
                maximum.end().expansion(), model.sums().observationCount());
    }

    private ProfileLikelihood.Problem createProblem(
            RegressionSeries series, RegressionSeries reference, Order order, Pilot pilot) {
        boolean hasSummary =
                pilot.allowsSummary && options.isSumOfSquares(series.rows().getFilledRowCount());
        return new ProfileLikelihood.Problem(
                series,
                reference,
                UndeterminedLags.chooseSpec(reference.rows(), order, options),
                pilot.start.pilot(),
                hasSummary ? pilot.summary : null,
                pilot.centering,
                options.version());
    }

    private ProfileLikelihood createProfile(
            RegressionSeries series,
            RegressionSeries reference,
            Order order,
            Pilot pilot,
            PassListener passes,
            Source source) {
        return new ProfileLikelihood(
                createProblem(series, reference, order, pilot),
                source,
                passes,
                errors -> createEvaluator(errors, order, passes, source == Source.SEQUENTIAL));
    }

    private Likelihood createEvaluator(ChunkedSeries errors, Order order, PassListener passes, boolean isSequential) {
        if (!options.isSumOfSquares(errors.getFilledRowCount())) {
            return isSequential
                    ? Likelihoods.createSequential(errors, order, options)
                    : Likelihoods.createChunked(errors, order, options, passes);
        }
        Objective objective = isSequential
                ? new SequentialObjective(readAllValues(errors), order)
                : new ChunkedObjective(errors, order, options, passes);

        return (candidates, precision) -> candidates.stream()
                .map(coefficients -> objective.evaluate(coefficients, DerivativeOrder.GRADIENT, precision))
                .map(evaluation -> ProfileLikelihood.createSums(
                                errors, order, evaluation.preciseSse(), evaluation.preciseGradient())
                        .withBoundaryMismatch(evaluation.boundaryMismatch())
                        .withRounding(precision, 0))
                .toList();
    }

    private static MemorySegment readAllValues(ChunkedSeries series) {
        return MemorySegment.ofArray(series.readValues(0, Math.toIntExact(series.getRowCount())));
    }
}
