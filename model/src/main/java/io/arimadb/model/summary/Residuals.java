package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import io.arimadb.model.FittedModel;
import io.arimadb.model.iteration.ResidualPlan;
import io.arimadb.model.series.ChunkedSeries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The residuals of a model on a series. They are computed where the chunks are stored, and never collected whole. */
public final class Residuals {
    private final ChunkedSeries series;
    private final ResidualPlan plan;
    private final int conditioningRowCount;

    /** Iterates until the chunks' start states converge. {@code series} must be longer than the model's conditioning rows. */
    public Residuals(FittedModel model, ChunkedSeries series) {
        this.series = series;
        plan = ResidualPlan.prepare(series, model.order(), model.coefficients());
        conditioningRowCount = model.order().getConditioningRowCount();
    }

    /** Returns the residuals of {@code count} rows; those of the conditioning rows are zero. */
    public double[] readValues(long firstRowIndex, int count) {
        return Doubles.concat(
                readOutputs(firstRowIndex, firstRowIndex + count, count).toArray(double[][]::new));
    }

    /** Summarizes the residuals after the conditioning rows. */
    public SeriesSummary computeSummary(int lagCount) {
        return new SeriesSummary(
                (firstIndex, count) -> readValues(conditioningRowCount + firstIndex, count),
                series.getRowCount() - conditioningRowCount,
                Differencing.NONE,
                lagCount,
                center -> series.runTask(
                                new ResidualSummaryTask(plan.task(), conditioningRowCount, lagCount, center),
                                prependHistories(lagCount - 1))
                        .sums());
    }

    /** Returns each chunk's start state, preceded by up to {@code historyCount} residuals of the rows before the chunk. */
    private List<double[]> prependHistories(int historyCount) {
        List<double[]> chunkInputs = new ArrayList<>();
        double[] history = {};
        for (double[] tail : readOutputs(conditioningRowCount, series.getRowCount(), historyCount)) {
            chunkInputs.add(
                    plan.chunkInputs().isEmpty()
                            ? history
                            : Doubles.concat(history, plan.chunkInputs().get(chunkInputs.size())));
            double[] extended = Doubles.concat(history, tail);
            history = Arrays.copyOfRange(extended, Math.max(extended.length - historyCount, 0), extended.length);
        }
        return chunkInputs;
    }

    private List<double[]> readOutputs(long firstRowIndex, long endRowIndex, int maxCountPerChunk) {
        return series.runTask(
                        new ResidualRangeTask(plan.task(), firstRowIndex, endRowIndex, maxCountPerChunk),
                        plan.chunkInputs())
                .chunkOutputs();
    }
}
