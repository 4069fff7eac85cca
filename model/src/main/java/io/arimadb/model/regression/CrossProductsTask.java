package io.arimadb.model.regression;

import io.arimadb.common.Blocking;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import io.arimadb.model.summary.Differencing;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Sums the {@link CrossSpectra#computeProducts} of a regression series, after the differences of {@code order}. Its columns are the
 * regressors, the constant 1 if there is a mean, and the errors at {@code coefficients} less that mean. A chunk's input is that of a {@link GramTask}.
 * With missing readings the sums are approximate: each column has a straight line across the gaps that lie within one block.
 *
 * @param mean has one element, or none
 * @param omitsFourierTerms whether the Fourier terms are in the errors only, and are not columns
 * @param energies the result of a {@link ColumnEnergiesTask}, for fixed-point sums, which workers can add up in any order. Empty for floating-point sums
 */
public record CrossProductsTask(
        Design design,
        Order order,
        double[] coefficients,
        double[] mean,
        int lagCount,
        boolean omitsFourierTerms,
        double[] energies)
        implements ChunkTask {
    /** Takes the arguments of {@link CrossSpectra#addBlock}. */
    interface BlockConsumer {
        void acceptBlock(double[][] columns, int offset, boolean isCounted);
    }

    CrossProductsTask withEnergies(double[] value) {
        return new CrossProductsTask(design, order, coefficients, mean, lagCount, omitsFourierTerms, value);
    }

    CrossProductsTask withoutFourierColumns() {
        return new CrossProductsTask(design, order, coefficients, mean, lagCount, true, energies);
    }

    int getColumnCount() {
        return countRegressorColumns() + mean.length + 1;
    }

    int countSums() {
        return CrossSpectra.countPairs(getColumnCount()) * lagCount;
    }

    /** Returns a bound on the doubles that {@link #readBlocks} and the spectra of a block take. */
    long countRowValues() {
        return historyLength() * (6L * getColumnCount() + 4L * design.getSeriesColumnCount())
                + design.estimateBytes() / Double.BYTES;
    }

    @Override
    public int historyLength() {
        return lagCount + order.getDifferencingLag();
    }

    @Override
    public boolean isSummary() {
        return energies.length > 0;
    }

    @Override
    public int countFixedPointSums() {
        return energies.length > 0 ? countSums() : 0;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(countSums(), 0, 2L * countSums() + countRowValues());
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        CrossSpectra spectra = new CrossSpectra(getColumnCount(), lagCount);
        readBlocks(chunk, input, spectra::addBlock);
        double[] products = spectra.computeProducts();
        convertPairs(products, (format, values) -> format.encodeValues(values, lagCount));
        return new TaskResult(
                products, List.of(new double[0]), energies.length > 0 ? Reduction.FIXED_POINT_SUM : Reduction.SUM);
    }

    /** Returns the products that the sums of a result stand for. */
    double[] decodeSums(double[] sums) {
        double[] products = sums.clone();
        convertPairs(products, FixedPoint::decodeValues);
        return products;
    }

    /** Reads the last block of the history, and then the chunk's blocks. */
    void readBlocks(ChunkValues chunk, TaskInput input, BlockConsumer consumer) {
        Function<SeriesRows, double[][]> reader = createColumnReader(design.withTableCells(input.chunkInput()));
        ChunkWindows windows = new ChunkWindows(chunk, input.historyRows());
        for (int start = -lagCount; start < chunk.getRowCount(); start += lagCount) {
            Blocking.checkInterrupted();
            int end = Math.min(chunk.getRowCount(), start + lagCount);
            double[][] columns = reader.apply(windows.readRows(start - order.getDifferencingLag(), end));
            consumer.acceptBlock(columns, end - start - columns[0].length, start >= 0);
        }
    }

    /** Has no effect on floating-point sums. By the Cauchy-Schwarz inequality, the two columns' norms bound a pair's products. */
    private void convertPairs(double[] sums, BiFunction<FixedPoint, double[], double[]> converter) {
        for (int i = 0, start = 0; i < energies.length; i++) {
            for (int j = 0; j <= i; j++, start += lagCount) {
                FixedPoint format = FixedPoint.forMagnitude(Math.sqrt(energies[i]) * Math.sqrt(energies[j]));
                System.arraycopy(
                        converter.apply(format, Arrays.copyOfRange(sums, start, start + lagCount)),
                        0,
                        sums,
                        start,
                        lagCount);
            }
        }
    }

    /** Returns a function from rows to their columns, without the rows that the differences consume. {@code fullDesign} has the table's cells. */
    Function<SeriesRows, double[][]> createColumnReader(Design fullDesign) {
        DesignReader reader = new DesignReader(fullDesign);
        ErrorReader errorReader = new ErrorReader(fullDesign, coefficients);
        return rows -> computeColumns(reader, rows, errorReader.computeErrors(rows));
    }

    private int countRegressorColumns() {
        return omitsFourierTerms ? design.getColumnCount() : coefficients.length;
    }

    private double[][] computeColumns(DesignReader reader, SeriesRows rows, double[] errors) {
        int regressorCount = countRegressorColumns();
        double[][] columns = new double[getColumnCount()][];
        Arrays.setAll(columns, column -> column == columns.length - 1 ? errors : new double[errors.length]);
        for (int row = 0; row < errors.length && regressorCount > 0; row++) {
            double[] regressors = omitsFourierTerms ? reader.readColumns(rows, row) : reader.readRegressors(rows, row);
            for (int term = 0; term < regressorCount; term++) {
                columns[term][row] = regressors[term];
            }
        }
        if (rows.countFilledRows() > 0) {
            Arrays.stream(columns).forEach(column -> RegressionErrors.drawLines(rows, column));
        }
        Differencing differencing = Differencing.of(order);
        Arrays.setAll(columns, column -> differencing.apply(columns[column]));
        if (mean.length > 0) {
            double[] constants = columns[regressorCount];
            Arrays.fill(constants, 1);
            VectorLoops.addMultiple(columns[columns.length - 1], 0, -mean[0], constants, 0, constants.length);
        }
        return columns;
    }
}
