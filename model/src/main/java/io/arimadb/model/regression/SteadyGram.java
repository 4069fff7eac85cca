package io.arimadb.model.regression;

import static java.util.Objects.requireNonNull;

import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.likelihood.Range;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.SeriesRows;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the part of a {@link GramTask} that comes from <em>steady runs</em>: readings at consecutive phases, after the filter has forgotten the last gap or
 * clock change. The filtered Fourier terms repeat there. So only the other columns are filtered, and their sums by phase give their products with those terms.
 */
final class SteadyGram {

    private final DesignReader reader;
    private final ColumnFilter filter;
    private final int cycleLength;
    private final int[] fourierIndexes;
    /** The regressors that are not Fourier terms, the constant if there is one, and the errors. */
    private final int[] otherIndexes;

    private final int columnRegressorCount;
    private final VectorLoops loops = new VectorLoops();
    private final double[] otherRawSquares;
    /** A lower triangle. */
    private final double[][] otherProducts;

    private final long[] rowCountsByPhase;
    /** For each of the other columns, its filtered sum at each phase. */
    private final double[][] sumsByPhase;
    /** The filtered Fourier terms at each phase. */
    private final double[][] filteredTerms;

    /** The filter of the other columns during a run. That of the Fourier terms stays at {@link #startPhase} meanwhile. */
    private @Nullable ColumnFilter otherFilter;

    private int startPhase;
    private int nextPhase;

    /** {@code filter} has all {@code columnCount} columns, and is steady at {@code phase}. */
    SteadyGram(Design design, DesignReader reader, ColumnFilter filter, int columnCount, int phase) {
        this.reader = reader;
        this.filter = filter;
        cycleLength = reader.getCycleLength();
        fourierIndexes =
                IntStream.range(design.getColumnCount(), design.countTerms()).toArray();
        otherIndexes = design.listOtherIndexes(columnCount);
        columnRegressorCount = design.getColumnCount();
        otherRawSquares = new double[otherIndexes.length];
        otherProducts = new double[otherIndexes.length][];
        Arrays.setAll(otherProducts, i -> new double[i + 1]);
        rowCountsByPhase = new long[cycleLength];
        sumsByPhase = new double[otherIndexes.length][cycleLength];
        filteredTerms = new double[cycleLength][];
        ColumnFilter fourierFilter = filter.selectColumns(fourierIndexes);
        for (int step = 0; step < cycleLength; step++) {
            filteredTerms[(phase + step) % cycleLength] = filterTerms(fourierFilter, phase + step);
        }
    }

    boolean isInRun() {
        return otherFilter != null;
    }

    /** The filter must be steady, and its next row must have {@code phase}. */
    void startRun(int phase) {
        otherFilter = filter.selectColumns(otherIndexes);
        startPhase = phase;
        nextPhase = phase;
    }

    /**
     * Continues the run from {@code firstRow}, and returns the index of the first row that is not in it.
     *
     * @param isCounted false if {@code rows} only start the filter
     */
    int consumeRows(SeriesRows rows, int firstRow, double[] errors, int[] phases, boolean isCounted) {
        int endRow = firstRow;
        for (; endRow < errors.length && phases[endRow] == nextPhase && rows.isReading(endRow); endRow++) {
            rowCountsByPhase[nextPhase] += isCounted ? 1 : 0;
            nextPhase = nextPhase + 1 < cycleLength ? nextPhase + 1 : 0;
        }
        int count = endRow - firstRow;
        double[][] columns = new double[otherIndexes.length][count];
        for (int row = 0; row < count && columnRegressorCount > 0; row++) {
            double[] regressors = reader.readColumns(rows, firstRow + row);
            for (int column = 0; column < columnRegressorCount; column++) {
                columns[column][row] = regressors[column];
            }
        }
        System.arraycopy(errors, firstRow, columns[columns.length - 1], 0, count);
        for (int column = 0; column < columns.length; column++) {
            double[] raw = columns[column];
            columns[column] = requireNonNull(otherFilter)
                    .consumeColumn(column, Range.of(raw))
                    .array();
            if (isCounted) {
                otherRawSquares[column] += loops.computeDot(raw, 0, raw, 0, count);
                addColumn(columns, column, count, phases[firstRow]);
            }
        }
        return endRow;
    }

    /** Advances the filter of all columns to the end of the run. */
    void endRun() {
        ColumnFilter fourierFilter = filter.selectColumns(fourierIndexes);
        for (int phase = startPhase; phase != nextPhase; phase = (phase + 1) % cycleLength) {
            filterTerms(fourierFilter, phase);
        }
        filter.replaceColumns(fourierIndexes, fourierFilter);
        filter.replaceColumns(otherIndexes, requireNonNull(otherFilter));
        otherFilter = null;
    }

    /** Adds the sums of all runs to the lower {@code triangle} of the products, and to the columns' {@code rawSquares}. */
    void addSums(double[][] triangle, double[] rawSquares) {
        for (int i = 0; i < otherIndexes.length; i++) {
            rawSquares[otherIndexes[i]] += otherRawSquares[i];
            for (int j = 0; j <= i; j++) {
                triangle[otherIndexes[i]][otherIndexes[j]] += otherProducts[i][j];
            }
        }
        for (int phase = 0; phase < cycleLength; phase++) {
            double rowCount = (double) rowCountsByPhase[phase];
            double[] rawTerms = reader.copyFourierTerms(phase);
            double[] terms = filteredTerms[phase];
            for (int i = 0; i < terms.length; i++) {
                int index = fourierIndexes[i];
                rawSquares[index] += rowCount * rawTerms[i] * rawTerms[i];
                for (int j = 0; j <= i; j++) {
                    triangle[index][fourierIndexes[j]] += rowCount * terms[i] * terms[j];
                }
                for (int j = 0; j < otherIndexes.length; j++) {
                    triangle[Math.max(index, otherIndexes[j])][Math.min(index, otherIndexes[j])] +=
                            terms[i] * sumsByPhase[j][phase];
                }
            }
        }
    }

    /** {@code columns} are filtered up to {@code column}, and have {@code count} rows from {@code firstPhase} on. */
    private void addColumn(double[][] columns, int column, int count, int firstPhase) {
        double[] dots =
                loops.computeDots(columns[column], 0, Arrays.copyOf(columns, column + 1), new int[column + 1], count);
        VectorLoops.addMultiple(otherProducts[column], 0, 1, dots, 0, dots.length);
        for (int row = 0, phase = firstPhase; row < count; row += cycleLength - phase, phase = 0) {
            VectorLoops.addMultiple(
                    sumsByPhase[column], phase, 1, columns[column], row, Math.min(cycleLength - phase, count - row));
        }
    }

    private double[] filterTerms(ColumnFilter fourierFilter, int position) {
        double[] terms = reader.copyFourierTerms(position);
        fourierFilter.consumeReading(terms);
        return terms;
    }
}
