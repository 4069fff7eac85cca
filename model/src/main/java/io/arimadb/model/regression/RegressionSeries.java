package io.arimadb.model.regression;

import com.google.common.hash.HashCode;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A series with the columns that a {@link Design} describes, and that design. Thread-safe. */
public record RegressionSeries(ChunkedSeries rows, RegressionSpec spec, Design design, SeriesColumns columns) {
    /** The size of the rows that are read at once. */
    static final int BLOCK_BYTES = 2 << 20;

    /** A history must fit in a message, beside its task. */
    private static final int MAX_HISTORY_BYTES = 32 << 20;

    private record CheckKey(HashCode digest, int chunkCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 64L * chunkCount;
        }
    }

    /** {@code table} is null unless {@code spec} names one. */
    public static RegressionSeries of(
            ChunkedSeries rows, SeriesPlan plan, RegressionSpec spec, @Nullable RegressorTable table) {
        return new RegressionSeries(
                rows,
                spec,
                Design.of(
                        spec,
                        table == null ? null : table.alignToReadings(plan),
                        plan.grid(),
                        plan.columns().zone()),
                plan.columns());
    }

    public RegressionSeries withRows(ChunkedSeries value) {
        return new RegressionSeries(value, spec, design, columns);
    }

    /** Returns this series with {@code level} subtracted from its response. */
    public RegressionSeries withLevel(double level) {
        return new RegressionSeries(rows, spec, design.withLevel(level), columns);
    }

    /** Returns this series with the arithmetic of {@code version}. */
    public RegressionSeries withVersion(EstimatorVersion version) {
        return version.isAtLeast(EstimatorVersion.THIRD)
                ? new RegressionSeries(rows, spec, design.withThirdVersion(), columns)
                : this;
    }

    /** Returns the errors at the regressors' {@code coefficients}, with their gaps filled for {@code order}. */
    public ErrorSeries getErrors(double[] coefficients, Order order) {
        return new ErrorSeries(this, createErrors(coefficients, order), false);
    }

    /** Returns the series that the ARIMA part of {@code model} describes. */
    public ErrorSeries getErrors(FittedModel model) {
        return getErrors(model.regression().coefficients(), model.order());
    }

    /** Throws {@code INVALID_SERIES} if a reading before {@code endRowIndex} lacks a regressor, or is outside the transform's domain. */
    public void checkReadings(long endRowIndex) {
        List<double[]> outputs = describeChunks();
        long firstRowIndex = 0;
        for (int chunk = 0; chunk < outputs.size(); firstRowIndex += rows.getChunkRowCount(chunk++)) {
            long row = (long) outputs.get(chunk)[ErrorCheckTask.INVALID_ROW];
            if (row >= 0 && firstRowIndex + row < endRowIndex) {
                throw new ArimadbException(
                        ErrorCode.INVALID_SERIES, describeDefect(rows.readRows(firstRowIndex + row, 1)));
            }
        }
    }

    RegressionErrors createErrors(double[] coefficients, Order order) {
        return RegressionErrors.create(design, coefficients, rows.getFilledRowCount() == 0 ? null : GapRule.of(order));
    }

    /** Returns the outputs of an {@link ErrorCheckTask}. */
    private List<double[]> describeChunks() {
        if (rows.getRowCount() == 0) {
            return List.of();
        }
        // Zero times a value that is not finite is NaN.
        RegressionErrors errors = RegressionErrors.create(
                design.withLevel(0).withoutFourierTerms(), new double[design.getColumnCount()], null);
        return rows.memoize(
                        new CheckKey(errors.computeDigest(), rows.getChunkCount()),
                        TaskResult.class,
                        () -> rows.runTask(new ErrorCheckTask(errors), List.of()))
                .chunkOutputs();
    }

    /** Returns whether each Fourier term is one sinusoid on all rows: they skip no grid time, and the clock does not change. */
    boolean hasConsecutivePositions() {
        List<double[]> chunks = describeChunks();
        return new FourierClock(design)
                .isConsecutive(
                        (long) chunks.getFirst()[ErrorCheckTask.FIRST_TIME],
                        (long) chunks.getLast()[ErrorCheckTask.LAST_TIME],
                        rows.getRowCount());
    }

    /** Returns, for each chunk, the cells of {@code table} for it and for the chunks of its history; nothing without a table. */
    List<double[]> sliceTable(@Nullable RegressorTable table, int historyLength) {
        if (table == null) {
            return List.of();
        }
        if (rows.getChunkCount() == 1) {
            return List.of(table.cells());
        }
        List<double[]> chunks = describeChunks();
        List<double[]> slices = new ArrayList<>();
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
            int first = chunk;
            for (long rowCount = 0; rowCount < historyLength && first > 0; ) {
                rowCount += rows.getChunkRowCount(--first);
            }
            slices.add(table.slice(
                            chunks.get(first)[ErrorCheckTask.FIRST_TIME], chunks.get(chunk)[ErrorCheckTask.LAST_TIME])
                    .cells());
        }
        return slices;
    }

    /** Returns a hash of the design, with all its table, and of {@code coefficients}. */
    HashCode computeDigest(double[] coefficients) {
        return new RegressionErrors(design, coefficients, null).computeDigest();
    }

    boolean canSendHistory(int historyLength) {
        long rowCount = rows.getChunkCount() == 1 ? 0 : Math.min(historyLength, rows.getRowCount());
        return rowCount * Double.BYTES * design.getSeriesColumnCount() <= MAX_HISTORY_BYTES;
    }

    /** Reads the rows from {@code startIndex} up to {@code endIndex}, in blocks of bounded size. */
    void readBlocks(long startIndex, long endIndex, Consumer<SeriesRows> consumer) {
        int blockLength = BLOCK_BYTES / Double.BYTES / design.getSeriesColumnCount();
        for (long index = startIndex; index < endIndex; index += blockLength) {
            consumer.accept(rows.readRows(index, (int) Math.min(blockLength, endIndex - index)));
        }
    }

    private String describeDefect(SeriesRows reading) {
        String time = columns.formatKey((long) reading.columns().get(Design.TIME_COLUMN)[0]);
        double[] regressors = new DesignReader(design).readRegressors(reading, 0);
        for (int column = 0; column < design.getColumnCount(); column++) {
            if (!Double.isFinite(regressors[column])) {
                return "regressor \"%s\"%s has no finite value at time %s, which has a reading; supply one, or exclude that reading with NULL, time_from or time_to"
                        .formatted(
                                spec.columnNames().get(column),
                                spec.tableName() == null ? "" : " of table \"" + spec.tableName() + "\"",
                                time);
            }
        }
        return "transform => 'log' needs positive values, but the reading at time %s is %s; set it to NULL, or omit transform"
                .formatted(time, reading.values()[0]);
    }
}
