package io.arimadb.model.regression;

import static java.util.Objects.requireNonNull;

import io.arimadb.model.forecast.ColumnFilter;
import io.arimadb.model.series.SeriesRows;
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

    private final double[] others;
    private final double[] otherRawSquares;
    private final ColumnProducts otherProducts;
    private final long[] rowCountsByPhase;
    /** The filtered other columns, phase by phase. */
    private final double[] sumsByPhase;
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
        others = new double[otherIndexes.length];
        otherRawSquares = new double[others.length];
        otherProducts = new ColumnProducts(others.length);
        rowCountsByPhase = new long[cycleLength];
        sumsByPhase = new double[cycleLength * others.length];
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
    int consumeRows(SeriesRows rows, int firstRow, double[] errors, int columnCount, boolean isCounted) {
        ColumnFilter runFilter = requireNonNull(otherFilter);
        double[] times = rows.columns().get(Design.TIME_COLUMN);
        int row = firstRow;
        for (; row < errors.length && rows.isReading(row) && reader.findPhase(times[row]) == nextPhase; row++) {
            if (columnCount > 0) {
                System.arraycopy(reader.readColumns(rows, row), 0, others, 0, columnCount);
            }
            others[columnCount] = 0;
            others[others.length - 1] = errors[row];
            for (int column = 0; column < (isCounted ? others.length : 0); column++) {
                otherRawSquares[column] += others[column] * others[column];
            }
            runFilter.consumeReading(others);
            if (isCounted) {
                addRow();
            }
            nextPhase = nextPhase + 1 < cycleLength ? nextPhase + 1 : 0;
        }
        return row;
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
        double[][] otherTriangle = otherProducts.getTriangle();
        for (int i = 0; i < others.length; i++) {
            rawSquares[otherIndexes[i]] += otherRawSquares[i];
            for (int j = 0; j <= i; j++) {
                triangle[otherIndexes[i]][otherIndexes[j]] += otherTriangle[i][j];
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
                for (int j = 0; j < others.length; j++) {
                    triangle[Math.max(index, otherIndexes[j])][Math.min(index, otherIndexes[j])] +=
                            terms[i] * sumsByPhase[phase * others.length + j];
                }
            }
        }
    }

    private void addRow() {
        otherProducts.addRow(others);
        rowCountsByPhase[nextPhase]++;
        for (int column = 0; column < others.length; column++) {
            sumsByPhase[nextPhase * others.length + column] += others[column];
        }
    }

    private double[] filterTerms(ColumnFilter fourierFilter, int position) {
        double[] terms = reader.copyFourierTerms(position);
        fourierFilter.consumeReading(terms);
        return terms;
    }
}
