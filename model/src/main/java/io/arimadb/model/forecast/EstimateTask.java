package io.arimadb.model.forecast;

import com.google.common.primitives.Doubles;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowRange;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Estimates some of {@code rows} of a series whose missing readings are NaN. All chunks run at once, each with its own filter. A task cannot
 * read the rows after its chunk, so for a fill, each chunk reports the rows that lie a warm-up length before its own.
 *
 * <p>The sum counts the gaps that are too long to fill. {@link Output} decodes a chunk's output.
 *
 * @param threshold the standardized residual above which a reading is an anomaly, in the series' units
 * @param missingCount of the whole series
 * @param maxChunkCount the most estimates that a chunk outputs
 * @param maxTotalCount the caller's bound on the estimates that all chunks output
 */
public record EstimateTask(
        Kind kind,
        GapResiduals filter,
        double threshold,
        long missingCount,
        RowRange rows,
        int maxChunkCount,
        int maxTotalCount)
        implements ChunkTask {
    public static final int MAX_GAP_LENGTH = GapSmoother.MAX_GAP_LENGTH;

    /** The distance, in estimates, between the rows that a chunk outputs instead of too many estimates. */
    public static final int MARK_INTERVAL = 1 << 12;

    /** The row, the value and the variance. */
    private static final int FIELD_COUNT = 3;

    /** The rows that get an estimate. */
    public enum Kind {
        /** Each missing reading, whose value is its smoothed mean. */
        FILL,
        /** Each reading outside its one-step interval, whose value is its prediction error. */
        ANOMALY
    }

    /** @param variance in residual variances */
    public record Estimate(long rowIndex, double value, double variance) {}

    /**
     * The output of one chunk.
     *
     * @param fields the number of estimates, and then either them, or the row of every {@link #MARK_INTERVAL}th, from the first on
     */
    public record Output(double[] fields) {
        public int getCount() {
            return (int) fields[0];
        }

        public boolean hasEstimates() {
            return fields.length == 1 + FIELD_COUNT * getCount();
        }

        /** Requires {@link #hasEstimates}. */
        public Stream<Estimate> streamEstimates() {
            return IntStream.iterate(1, start -> start < fields.length, start -> start + FIELD_COUNT)
                    .mapToObj(start -> new Estimate((long) fields[start], fields[start + 1], fields[start + 2]));
        }

        /** Returns the row of the estimate at {@code index}, which is a multiple of {@link #MARK_INTERVAL}. */
        public long getMarkedRow(int index) {
            return (long) fields[1 + (hasEstimates() ? FIELD_COUNT * index : index / MARK_INTERVAL)];
        }
    }

    /** Returns the half-width of an interval in standard errors. */
    public static double computeQuantile(double level) {
        Forecaster.checkArguments(1, level);
        return Forecaster.computeQuantile(level);
    }

    @Override
    public int historyLength() {
        return kind == Kind.FILL ? 2 * getDelay() : filter.historyLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        long outputCount =
                (long) FIELD_COUNT * maxTotalCount + 2L * chunkCount + filter.seriesRowCount() / MARK_INTERVAL;
        long columnCount = 2L * ExpandedModel.getStateSize(filter.spec().order()) + 8;
        long pendingCount = Math.min(missingCount, (long) rowCount + getDelay());
        long smootherCount =
                kind == Kind.FILL ? Math.min(2L * MissingValues.MAX_ELEMENT_COUNT, 2 * pendingCount * columnCount) : 0;
        TaskSize size = TaskSize.ofDoubles(1, outputCount, 5L * (rowCount + historyLength()) + smootherCount);
        return new TaskSize(
                size.sumBytes(),
                size.outputBytes(),
                size.workingBytes() + KalmanFilter.estimateBytes(filter.spec().order()));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        long originIndex = input.firstRowIndex() - input.history().length;
        long endIndex = input.firstRowIndex() + chunk.getRowCount();
        RowRange ownRows = rows.intersect(input.firstRowIndex(), endIndex, originIndex);
        RowRange reportedRows = kind == Kind.FILL
                ? rows.intersect(
                        input.firstRowIndex() - getDelay(),
                        endIndex == filter.seriesRowCount() ? endIndex : endIndex - getDelay(),
                        originIndex)
                : ownRows;
        if (ownRows.isEmpty() && reportedRows.isEmpty()) {
            return new TaskResult(new double[1], List.of(new double[1]));
        }
        double[] values = Doubles.concat(input.history(), chunk.readValues(0, chunk.getRowCount()));
        double[] estimates = new double[values.length];
        double[] variances = new double[values.length];
        BitSet estimatedRows = new BitSet();
        MissingValues.Listener listener = (row, estimate, variance) -> {
            estimatedRows.set(row);
            estimates[row] = estimate;
            variances[row] = variance;
        };
        if (kind == Kind.FILL) {
            new GapSmoother(filter.createEquation(), values, reportedRows, filter.seriesRowCount(), listener)
                    .smoothValues(originIndex == 0 || filter.historyLength() == ModelEquation.MAX_WARM_UP_LENGTH);
        } else {
            findAnomalies(values, input, reportedRows, listener);
        }
        int count = estimatedRows.cardinality();
        int[] indexes = estimatedRows.stream().toArray();
        DoubleStream fields = count <= maxChunkCount
                ? Arrays.stream(indexes)
                        .boxed()
                        .flatMapToDouble(
                                row -> DoubleStream.of((double) (originIndex + row), estimates[row], variances[row]))
                : IntStream.range(0, Math.ceilDiv(count, MARK_INTERVAL))
                        .mapToDouble(mark -> (double) (originIndex + indexes[mark * MARK_INTERVAL]));
        return new TaskResult(
                new double[] {kind == Kind.FILL ? countLongGaps(values, ownRows) : 0},
                List.of(DoubleStream.concat(DoubleStream.of(count), fields).toArray()));
    }

    /** The rows on each side of a missing reading that its estimate needs. A gap adds no readings to them. */
    private int getDelay() {
        return filter.historyLength() + (int) Math.min(missingCount, MAX_GAP_LENGTH);
    }

    private void findAnomalies(
            double[] values, TaskInput input, RowRange reportedRows, MissingValues.Listener listener) {
        SegmentFilter segments = filter.createFilter(input, Double.NaN);
        segments.reduceWork(GapResiduals.OPERATION_COUNT, filter.seriesRowCount());
        for (int row = 0; row < reportedRows.endRowIndex(); row++) {
            double residual = segments.consumeValue(values[row]);
            if (Math.abs(residual) > threshold && reportedRows.containsRow(row)) {
                listener.addEstimate(row, residual * Math.sqrt(segments.getLastVariance()), segments.getLastVariance());
            }
        }
    }

    private static int countLongGaps(double[] values, RowRange countedRows) {
        int count = 0;
        for (int row = 0, gapLength = 0; row < countedRows.endRowIndex(); row++) {
            gapLength = Double.isNaN(values[row]) ? gapLength + 1 : 0;
            count += gapLength == MAX_GAP_LENGTH + 1 && countedRows.containsRow(row) ? 1 : 0;
        }
        return count;
    }
}
