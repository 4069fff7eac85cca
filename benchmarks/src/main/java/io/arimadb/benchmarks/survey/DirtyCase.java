package io.arimadb.benchmarks.survey;

import static io.arimadb.benchmarks.survey.FitOutcome.computeError;
import static io.arimadb.benchmarks.survey.FitOutcome.listEstimates;
import static io.arimadb.benchmarks.survey.FitOutcome.listStandardErrors;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import io.arimadb.benchmarks.survey.DirtySeries.Defect;
import io.arimadb.benchmarks.survey.SurveyReport.Finding;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.Transform;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.regression.FourierTerms;
import io.arimadb.model.regression.RegressionInputs;
import io.arimadb.model.regression.RegressionSpec;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.LocalSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One {@link DirtySeries}, whose own order is fitted sequentially, in the default chunks and in others, and by the {@link SurveyOracle}. */
record DirtyCase(
        Order order, int rowCount, Set<Defect> defects, long seed, List<Integer> chunkRowCounts, FitOptions options) {
    /** Declared, because with one of four phases missing, two thirds of the rows lie on a grid of twice the interval. */
    private static final GridOptions GRID =
            new GridOptions(null, false, new TimeInterval(TimeGrid.Kind.FIXED, 1), 0L, false);

    /** The rows of a series as a fit reads them. */
    private record Input(
            long[] keys, PreparedSeries prepared, @Nullable RegressionInputs regression) {}

    void run(SurveyReport report) {
        DirtySeries series = DirtySeries.simulate(order, rowCount, defects, seed);
        Input input = prepareInput(series);
        FitOutcome sequential = FitOutcome.of(() -> new SequentialSeries(
                        input.prepared,
                        ChunkBoundaries.ofDefaultSize(input.keys, input.keys.length),
                        options,
                        input.regression)
                .fitOrder(order));
        FittedModel expected = sequential.model();
        report.recordFit(false, expected == null ? 0 : expected.iterationCount());
        if (expected == null) {
            report.recordFinding(Finding.FAILURE, sequential.describe(), formatCommand());
            return;
        }
        for (int chunkRowCount :
                Lists.asList(ChunkBoundaries.DEFAULT_CHUNK_ROWS, chunkRowCounts.toArray(Integer[]::new))) {
            compareFit(report, Finding.DIFFERENCE, fitChunks(input, chunkRowCount), expected);
        }
        if (defects.contains(Defect.JUMP) && order.getDifferencingLag() > 0) {
            FitOutcome level = fitChunks(prepareInput(series.removeJumps()), ChunkBoundaries.DEFAULT_CHUNK_ROWS);
            compareFit(report, Finding.DEPENDS_ON_JUMP, level, expected);
        }
        if (!expected.atBoundary()) {
            SurveyOracle.Estimate estimate = new SurveyOracle(
                            expected, series.readings(), series.regressors(), options.hasStationaryStart())
                    .findMaximum();
            compareEstimates(report, Finding.DIFFERS_FROM_ORACLE, expected, estimate);
        }
    }

    private void compareFit(SurveyReport report, Finding finding, FitOutcome outcome, FittedModel expected) {
        FittedModel model = outcome.model();
        if (model == null) {
            report.recordFinding(Finding.ONLY_ONE_COMPLETES, outcome.describe(), formatCommand());
        } else {
            compareEstimates(
                    report,
                    finding,
                    model,
                    new SurveyOracle.Estimate(listEstimates(expected), listStandardErrors(expected)));
        }
    }

    private void compareEstimates(
            SurveyReport report, Finding finding, FittedModel model, SurveyOracle.Estimate expected) {
        double error = computeError(listEstimates(model), expected.values());
        report.recordPair(error);
        if (!(error <= SurveyReport.MAX_RELATIVE_ERROR)) {
            report.recordFinding(finding, describeError(listEstimates(model), expected.values()), formatCommand());
        }
        if (!model.atBoundary()
                && !(computeError(listStandardErrors(model), expected.standardErrors())
                        <= SurveyReport.MAX_DIFFERENCED_STANDARD_ERROR)) {
            report.recordFinding(
                    Finding.WRONG_STANDARD_ERROR,
                    describeError(listStandardErrors(model), expected.standardErrors()),
                    formatCommand());
        }
    }

    private static String describeError(double[] actual, double[] expected) {
        return "error %.1e%n  actual: %s%n  expected: %s"
                .formatted(computeError(actual, expected), Arrays.toString(actual), Arrays.toString(expected));
    }

    private FitOutcome fitChunks(Input input, int chunkRowCount) {
        PreparedSeries prepared = input.prepared;
        int[] rowCounts =
                ChunkBoundaries.of(input.keys, input.keys.length, chunkRowCount).countRows(prepared.keys());
        RegressionInputs regression = input.regression;
        Estimator estimator = new Estimator(options);
        if (regression == null) {
            return FitOutcome.of(() ->
                    estimator.fitOrder(LocalSeries.ofChunks(prepared.rows(), rowCounts), order, FitListener.NONE));
        }
        LocalSeries chunks = LocalSeries.ofChunks(regression.addColumns(prepared.rows(), prepared.keys()), rowCounts);
        return FitOutcome.of(() ->
                estimator.fitRegression(regression.createSeries(chunks, prepared.plan()), order, FitListener.NONE));
    }

    private Input prepareInput(DirtySeries series) {
        long[] keys = LongStream.range(0, rowCount)
                .filter(key -> !Double.isNaN(series.readings()[(int) key]))
                .toArray();
        RowOptions rowOptions = new RowOptions(
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                OnDuplicate.ERROR,
                OnGap.LIKELIHOOD,
                GapFill.of(OnGap.LIKELIHOOD, order),
                GRID);
        List<String> names = IntStream.range(0, series.regressors().size())
                .mapToObj(index -> "x" + index)
                .toList();
        return new Input(
                keys,
                PreparedSeries.create(selectRows(series.readings(), keys), rowOptions, SeriesColumns.INTEGER_KEYS),
                names.isEmpty()
                        ? null
                        : new RegressionInputs(
                                new RegressionSpec(
                                        Transform.NONE, names, null, FourierTerms.NONE, RegressionSpec.Method.JOINT),
                                Lists.transform(series.regressors(), values -> selectRows(values, keys)),
                                null));
    }

    private static Readings selectRows(double[] values, long[] keys) {
        return new Readings(
                keys.clone(),
                Arrays.stream(keys).mapToDouble(key -> values[(int) key]).toArray(),
                keys.length);
    }

    private String formatCommand() {
        return "bin/arimadb bench survey --cases 1 --dirty --defects %s --seed %d --min-rows %d --max-rows %d --orders '%s' --chunk-rows %s --initial-values %s --method %s"
                .formatted(
                        Joiner.on(',').join(defects),
                        seed,
                        rowCount,
                        rowCount,
                        order,
                        Joiner.on(',').join(chunkRowCounts),
                        options.initialValues(),
                        options.method());
    }
}
