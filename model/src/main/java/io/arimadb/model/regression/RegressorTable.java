package io.arimadb.model.regression;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.grid.GridInference;
import io.arimadb.model.grid.GridOptions;
import io.arimadb.model.grid.KeySample;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.TimeGrid;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Regressors that are step functions of the time. The array is never changed.
 *
 * @param cells for each row in time order: the first time to which it applies, the first to which it no longer applies, and {@code columnCount} values, NaN
 *     for NULL
 */
public record RegressorTable(int columnCount, double[] cells) {
    /** The limit on the length of {@code cells}, which must fit in a message. */
    public static final int MAX_CELL_COUNT = 1 << 22;

    private static final int BOUND_COUNT = 2;
    private static final int DIGEST_BLOCK_LENGTH = 4096;

    /** Throws unless a table of {@code rowCount} rows fits. */
    public static void checkSize(String tableName, long rowCount, int columnCount) {
        int maxRowCount = MAX_CELL_COUNT / (columnCount + BOUND_COUNT);
        if (rowCount > maxRowCount) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "table \"%s\" has over %d rows, the limit for %d regressors that are matched by time; store them in the source table instead"
                            .formatted(tableName, maxRowCount, columnCount));
        }
    }

    /** Has the rules of the latest version. */
    public static RegressorTable create(
            String tableName, long[] keys, List<double[]> columns, SeriesColumns timeColumn) {
        return create(tableName, keys, columns, timeColumn, EstimatorVersion.LATEST);
    }

    /**
     * Creates a table whose rows apply for one interval of the time grid that they have, or else only at their own times.
     *
     * @param keys ascending
     * @param columns have a value for each key
     * @param timeColumn describes the keys, with the zone of the fit
     */
    public static RegressorTable create(
            String tableName, long[] keys, List<double[]> columns, SeriesColumns timeColumn, EstimatorVersion version) {
        ReadingStatistics statistics =
                new Readings(keys, new double[keys.length], keys.length).describe(OnDuplicate.ERROR);
        if (statistics.duplicates().count() > 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "table \"%s\" has several rows at time %s; regressors need one row for each time"
                            .formatted(
                                    tableName,
                                    timeColumn.formatKey(statistics.duplicates().firstKey())));
        }
        TimeGrid grid = new GridInference(
                        statistics,
                        KeySample.Reader.ofKeys(keys),
                        timeColumn,
                        new GridOptions(timeColumn.zone(), true, null, null, false, version),
                        OnGap.IGNORE)
                .inferGrid(null);
        if (grid.kind() == TimeGrid.Kind.NONE || keys.length < 2) {
            return of(RegressorIntervals.ofTimes(keys), columns);
        }
        return of(
                version.isAtLeast(EstimatorVersion.THIRD)
                        ? RegressorIntervals.ofGridTimes(keys, grid)
                        : RegressorIntervals.ofStoredTimes(keys, grid),
                columns);
    }

    static RegressorTable of(RegressorIntervals intervals, List<double[]> columns) {
        int width = columns.size() + BOUND_COUNT;
        double[] cells = new double[intervals.starts().length * width];
        for (int row = 0; row < intervals.starts().length; row++) {
            cells[row * width] = intervals.starts()[row];
            cells[row * width + 1] = intervals.ends()[row];
            for (int column = 0; column < columns.size(); column++) {
                cells[row * width + BOUND_COUNT + column] = columns.get(column)[row];
            }
        }
        return new RegressorTable(columns.size(), cells);
    }

    /** Returns a table that gives the stored time of each reading of {@code plan} the row that applies at its grid time. */
    RegressorTable alignToReadings(SeriesPlan plan) {
        boolean isConsecutive = plan.onGap() == OnGap.CONSECUTIVE;
        boolean isAligned = !isConsecutive && plan.statistics().offGridRows().count() == 0 && !appliesAtOwnTimes();
        return isAligned || !plan.version().isAtLeast(EstimatorVersion.THIRD)
                ? this
                : alignRows(plan.grid(), !isConsecutive);
    }

    /** Returns a table that gives the ascending {@code times} of {@code grid} the rows that readings at those times get. */
    public RegressorTable selectGridTimes(TimeGrid grid, long[] times) {
        double step = (double) grid.getNominalStep();
        return appliesAtOwnTimes()
                ? slice((double) times[0] - step, (double) times[times.length - 1] + step)
                        .alignRows(grid, true)
                : this;
    }

    private boolean appliesAtOwnTimes() {
        return cells.length > 0 && cells[1] == Math.nextUp(cells[0]);
    }

    private RegressorTable alignRows(TimeGrid grid, boolean movesAllRows) {
        if (grid.kind() == TimeGrid.Kind.NONE) {
            return this;
        }
        GridAlignment alignment = new GridAlignment(grid, movesAllRows);
        double[] starts = copyColumn(-BOUND_COUNT);
        RegressorIntervals intervals = appliesAtOwnTimes()
                ? alignment.alignTimes(starts)
                : alignment.alignIntervals(new RegressorIntervals(starts, copyColumn(1 - BOUND_COUNT)));
        double[] aligned = cells.clone();
        for (int row = 0; row < starts.length; row++) {
            aligned[row * getWidth()] = intervals.starts()[row];
            aligned[row * getWidth() + 1] = intervals.ends()[row];
        }
        return new RegressorTable(columnCount, aligned);
    }

    /** Returns this table with {@code converter}, which must be increasing, applied to its times. */
    public RegressorTable convertTimes(LongUnaryOperator converter) {
        double[] converted = cells.clone();
        for (int start = 0; start < cells.length; start += getWidth()) {
            converted[start] = Design.toTime(converter.applyAsLong((long) cells[start]));
            converted[start + 1] = Design.toTime(converter.applyAsLong((long) Math.ceil(cells[start + 1])));
        }
        return new RegressorTable(columnCount, converted);
    }

    HashCode computeDigest() {
        Hasher hasher = Hashing.sha256().newHasher();
        ByteBuffer buffer = ByteBuffer.allocate(DIGEST_BLOCK_LENGTH * Double.BYTES);
        for (int start = 0; start < cells.length; start += DIGEST_BLOCK_LENGTH) {
            int count = Math.min(DIGEST_BLOCK_LENGTH, cells.length - start);
            buffer.asDoubleBuffer().put(cells, start, count);
            hasher.putBytes(buffer.array(), 0, count * Double.BYTES);
        }
        return hasher.hash();
    }

    int getRowCount() {
        return cells.length / getWidth();
    }

    /** Returns infinity after the last row. */
    double getStartTime(int row) {
        return row < getRowCount() ? cells[row * getWidth()] : Double.POSITIVE_INFINITY;
    }

    double[] copyColumn(int column) {
        return IntStream.range(0, getRowCount())
                .mapToDouble(row -> cells[row * getWidth() + BOUND_COUNT + column])
                .toArray();
    }

    /** Adds the rows from {@code firstRow} times {@code weights} to {@code sums}. A row that applies to no reading has the weight 0, and may have NaN. */
    void addWeightedRows(int firstRow, double[] weights, double[] sums) {
        for (int i = 0; i < weights.length; i++) {
            if (weights[i] != 0) {
                VectorLoops.addMultiple(
                        sums, 0, weights[i], cells, (firstRow + i) * getWidth() + BOUND_COUNT, columnCount);
            }
        }
    }

    /** Returns the last row that starts at or before {@code time}, or -1. The search begins at {@code hintRow}. */
    int findRow(double time, int hintRow) {
        int low = hintRow >= 0 && cells[hintRow * getWidth()] <= time ? hintRow : -1;
        int high = low + 2 < getRowCount() && cells[(low + 2) * getWidth()] > time ? low + 2 : getRowCount();
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (cells[middle * getWidth()] <= time) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Copies the values of {@code row}, from {@link #findRow}, to the start of {@code target}; NaN unless it applies at {@code time}. */
    void copyValues(int row, double time, double[] target) {
        if (row >= 0 && time < cells[row * getWidth() + 1]) {
            System.arraycopy(cells, row * getWidth() + BOUND_COUNT, target, 0, columnCount);
        } else {
            Arrays.fill(target, 0, columnCount, Double.NaN);
        }
    }

    /** Returns the first time after {@code time} at which {@link #copyValues} can give other values. {@code row} is from {@link #findRow}. */
    double getChangeTime(int row, double time) {
        double nextStart = getStartTime(row + 1);
        return row >= 0 && time < cells[row * getWidth() + 1]
                ? Math.min(nextStart, cells[row * getWidth() + 1])
                : nextStart;
    }

    /** Returns the rows that apply from {@code firstTime} to {@code lastTime}. */
    RegressorTable slice(double firstTime, double lastTime) {
        return new RegressorTable(
                columnCount,
                Arrays.copyOfRange(
                        cells,
                        Math.max(0, findRow(firstTime, -1)) * getWidth(),
                        (findRow(lastTime, -1) + 1) * getWidth()));
    }

    /** Returns the table whose only column is the sum of these columns times the first of {@code coefficients}. */
    RegressorTable combineColumns(double[] coefficients) {
        double[] combined = new double[getRowCount() * (BOUND_COUNT + 1)];
        for (int start = 0, index = 0; start < cells.length; start += getWidth()) {
            combined[index++] = cells[start];
            combined[index++] = cells[start + 1];
            double sum = 0;
            for (int column = 0; column < columnCount; column++) {
                sum += coefficients[column] * cells[start + BOUND_COUNT + column];
            }
            combined[index++] = sum;
        }
        return new RegressorTable(1, combined);
    }

    private int getWidth() {
        return columnCount + BOUND_COUNT;
    }
}
