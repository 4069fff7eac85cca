package io.arimadb.model.regression;

import io.arimadb.common.Blocking;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import io.arimadb.model.summary.Differencing;
import java.util.Arrays;
import java.util.List;

/**
 * Sums the {@link CrossSpectra#computeProducts} of a regression series, after the differences of {@code order}. Its columns are the
 * regressors, the constant 1 if there is a mean, and the errors at {@code coefficients} less that mean. A chunk's input is that of a {@link GramTask}.
 * With missing readings the sums are approximate: each column has a straight line across the gaps that lie within one block.
 *
 * @param mean has one element, or none
 */
public record CrossProductsTask(Design design, Order order, double[] coefficients, double[] mean, int lagCount)
        implements ChunkTask {
    int getColumnCount() {
        return coefficients.length + mean.length + 1;
    }

    @Override
    public int historyLength() {
        return lagCount + order.getDifferencingLag();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        long sumCount = (long) CrossSpectra.countPairs(getColumnCount()) * lagCount;
        long rowValueCount = (long) historyLength() * (6L * getColumnCount() + 4L * design.getSeriesColumnCount());
        return TaskSize.ofDoubles(sumCount, 0, 2 * sumCount + rowValueCount + design.estimateBytes() / Double.BYTES);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        DesignReader reader = new DesignReader(design.withTableCells(input.chunkInput()));
        ChunkWindows windows = new ChunkWindows(chunk, input.historyRows());
        CrossSpectra spectra = new CrossSpectra(getColumnCount(), lagCount);
        for (int start = -lagCount; start < chunk.getRowCount(); start += lagCount) {
            Blocking.checkInterrupted();
            int end = Math.min(chunk.getRowCount(), start + lagCount);
            double[][] columns = computeColumns(reader, windows.readRows(start - order.getDifferencingLag(), end));
            spectra.addBlock(columns, end - start - columns[0].length, start >= 0);
        }
        return new TaskResult(spectra.computeProducts(), List.of(new double[0]));
    }

    /** Returns the columns of {@code rows}, without the rows that the differences consume. */
    double[][] computeColumns(DesignReader reader, SeriesRows rows) {
        double[][] columns = new double[getColumnCount()][rows.getRowCount()];
        double[] errors = columns[columns.length - 1];
        for (int row = 0; row < errors.length; row++) {
            double[] regressors = reader.readRegressors(rows, row);
            for (int term = 0; term < regressors.length; term++) {
                columns[term][row] = regressors[term];
            }
            errors[row] = design.computeResponse(rows.values()[row]) - reader.combineRegressors(coefficients);
        }
        if (rows.countFilledRows() > 0) {
            Arrays.stream(columns).forEach(column -> RegressionErrors.drawLines(rows, column));
        }
        Differencing differencing = Differencing.of(order);
        Arrays.setAll(columns, column -> differencing.apply(columns[column]));
        if (mean.length > 0) {
            double[] constants = columns[coefficients.length];
            Arrays.fill(constants, 1);
            VectorLoops.addMultiple(columns[columns.length - 1], 0, -mean[0], constants, 0, constants.length);
        }
        return columns;
    }
}
