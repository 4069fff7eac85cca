package io.arimadb.model.regression;

import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.List;

/**
 * Sums the {@link GramMatrix} of a regression series. Each chunk starts its filter on its history. If the design has a table, a chunk's
 * input is the cells of the rows that it needs.
 *
 * @param armaCoefficients the AR and MA coefficients, and optionally the mean of the differenced errors
 * @param coefficients of the regressors, in the errors that are the last column
 * @param hasConstant whether the column before that is a constant of the differenced series
 */
public record GramTask(
        Design design,
        LikelihoodSpec spec,
        double[] armaCoefficients,
        double[] coefficients,
        boolean hasConstant,
        int historyLength)
        implements ChunkTask {
    int getColumnCount() {
        return coefficients.length + (hasConstant ? 2 : 1);
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        long sumBytes = (long) Double.BYTES * GramMatrix.countSums(getColumnCount());
        long rowBytes =
                2L * Double.BYTES * design.getSeriesColumnCount() * (historyLength + DesignReader.TILE_ROW_COUNT);
        return new TaskSize(
                sumBytes,
                0,
                4 * sumBytes
                        + rowBytes
                        + design.estimateBytes()
                        + ColumnFilter.estimateBytes(spec.order(), getColumnCount()));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {

        boolean startsSeries = input.firstRowIndex() == input.historyRows().getRowCount();
        GramAccumulator accumulator =
                new GramAccumulator(this, design.withTableCells(input.chunkInput()), startsSeries);
        accumulator.consumeRows(input.historyRows(), false);
        for (int start = 0; start < chunk.getRowCount(); start += DesignReader.TILE_ROW_COUNT) {
            accumulator.consumeRows(
                    chunk.readRows(start, Math.min(DesignReader.TILE_ROW_COUNT, chunk.getRowCount() - start)), true);
        }
        return new TaskResult(accumulator.getSums(), List.of(new double[0]));
    }
}
