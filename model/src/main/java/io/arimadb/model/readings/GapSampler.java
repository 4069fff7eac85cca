package io.arimadb.model.readings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills gaps with a {@link ConditionalDraw}, window by window. A window is an aligned interval of the grid, and has the gaps
 * that its readings end. Its draws depend only on its readings and a margin of readings on each side, so a chunk can draw its
 * inner windows alone. The others are its <em>edge windows</em>, which {@link #drawEdgeWindows} draws.
 *
 * <p>A long series is also cut into <em>sections</em>, aligned power-of-two intervals of keys, at which windows and margins end. A
 * chunk of the default size consists of whole sections, so it has no edge windows. Immutable.
 */
public final class GapSampler {
    private static final int SHORT_LAG_COUNT = 15;

    /** Where many values are drawn, the error of a short autoregression outweighs the time of a longer one. */
    private static final int DENSE_SHORT_LAG_COUNT = 32;

    private static final double MIN_DENSE_SHARE = 0.03;
    private static final int LAGS_PER_SEASON = 5;
    private static final int MAX_SEASON_COUNT = 8;
    private static final int MAX_SEASON_COUNT_OF_SEVERAL_PERIODS = 2;
    private static final int MAX_SEASONS_LENGTH = 1024;
    private static final int MIN_MARGIN_READING_COUNT = 256;
    private static final int MARGINS_PER_WINDOW = 16;

    /** Bounds the work where long gaps separate a margin's readings. A margin always has its nearest reading. */
    private static final int MAX_ROWS_PER_MARGIN_READING = 8;

    /** A section has 2^17 to 2^18 grid times, and a chunk of the default size at least 2^19. */
    private static final int MIN_SECTION_LENGTH_LOG2 = 17;

    private final TimeGrid grid;
    private final GapFill fill;
    private final int[] lags;
    private final int[] denseLags;
    private final int marginReadingCount;
    private final int windowLength;
    private final int sectionWidthLog2;

    /** The readings from {@code start} up to {@code end}, and those of their section. */
    private record Window(int start, int end, int sectionStart, int sectionEnd) {}

    /** Readings, and the same with a straight line across each gap, where {@code readingRows} gives each reading's row. */
    private record Lines(Readings rows, int[] readingRows) {
        int getFirstRow(Window window) {
            return window.start == 0 ? 0 : readingRows[window.start - 1] + 1;
        }

        int getEndRow(Window window) {
            return readingRows[window.end - 1] + 1;
        }

        boolean hasGaps(Window window) {
            return getEndRow(window) - getFirstRow(window) > window.end - window.start;
        }
    }

    public GapSampler(TimeGrid grid, GapFill fill) {
        this.grid = grid;
        this.fill = fill;
        lags = listLags(fill.seasons().periods(), SHORT_LAG_COUNT);
        denseLags = listLags(fill.seasons().periods(), DENSE_SHORT_LAG_COUNT);
        marginReadingCount = Math.max(MIN_MARGIN_READING_COUNT, IntMath.ceilingPowerOfTwo(lags[lags.length - 1]));
        windowLength = MARGINS_PER_WINDOW * marginReadingCount;
        sectionWidthLog2 = Math.min(
                Long.SIZE - 1,
                MIN_SECTION_LENGTH_LOG2 + LongMath.log2(Math.max(1, grid.getNominalStep()), RoundingMode.CEILING));
    }

    /** Returns whether the draws around the readings at these keys can depend on each other. */
    public boolean areInOneSection(long key, long nextKey) {
        return getSectionIndex(key) == getSectionIndex(nextKey);
    }

    /** Returns how many readings on each side of a chunk boundary determine the draws of its edge windows. */
    public int getEdgeReadingCount() {
        return windowLength + 2 * marginReadingCount;
    }

    /** Returns a whole series with its gaps filled. */
    Readings fillSeries(Readings readings) {
        Lines lines = createLines(BreakShift.applyAll(BreakShift.findAll(readings, grid, fill), readings, grid), null);
        double[] values = lines.rows.values().clone();
        for (Window window : listWindows(readings)) {
            if (lines.hasGaps(window)) {
                double[] drawn = drawWindow(lines, window);
                System.arraycopy(drawn, 0, values, lines.getFirstRow(window), drawn.length);
            }
        }
        return new Readings(lines.rows.keys(), values, values.length);
    }

    /**
     * Returns a chunk with its gaps filled, equal to its rows in the whole series.
     *
     * @param previous the reading before the chunk
     * @param edgeValues the values of the filled rows of the chunk's edge windows, in order
     * @param shifts those that apply to the readings and to {@code previous}
     * @param endsSection whether no reading of the last one's section follows the chunk
     */
    public Readings fillChunk(
            Readings readings,
            @Nullable Reading previous,
            List<BreakShift> shifts,
            double[] edgeValues,
            boolean endsSection) {
        boolean startsSection = previous == null || !areInOneSection(previous.key(), readings.keys()[0]);
        if (startsSection && previous != null && grid.countMissing(previous.key(), readings.keys()[0]) > 0) {
            Readings extended = new Readings(
                    Longs.concat(new long[] {previous.key()}, readings.keys()),
                    Doubles.concat(new double[] {previous.value()}, readings.values()),
                    readings.count() + 1);
            Readings rows = fillChunk(extended, null, shifts, edgeValues, endsSection);
            return new Readings(
                    Arrays.copyOfRange(rows.keys(), 1, rows.count()),
                    Arrays.copyOfRange(rows.values(), 1, rows.count()),
                    rows.count() - 1);
        }
        Lines lines = createLines(BreakShift.applyAll(shifts, readings, grid), previous);
        long[] keys = lines.rows.keys();
        double[] values = lines.rows.values().clone();
        int usedCount = 0;
        for (Window window : listWindows(readings)) {
            if ((!startsSection && isEdge(window, 0)) || (!endsSection && isEdge(window, readings.count()))) {
                for (int row = lines.getFirstRow(window); row < lines.getEndRow(window) - 1; row++) {
                    if (keys[row] == keys[row + 1]) {
                        values[row] = edgeValues[usedCount++];
                    }
                }
            } else if (lines.hasGaps(window)) {
                double[] drawn = drawWindow(lines, window);
                System.arraycopy(drawn, 0, values, lines.getFirstRow(window), drawn.length);
            }
        }
        checkArgument(usedCount == edgeValues.length, "got %s edgeValues for %s rows", edgeValues.length, usedCount);
        return new Readings(keys, values, values.length);
    }

    /**
     * Returns only the filled rows of the edge windows at some chunk boundaries.
     *
     * @param readings reaching {@link #getEdgeReadingCount} readings past each boundary, or to the end of the series
     * @param boundaries the indexes in {@code readings} at which a chunk starts within a section
     */
    public Readings drawEdgeWindows(Readings readings, List<Integer> boundaries, List<BreakShift> shifts) {
        Lines lines = createLines(BreakShift.applyAll(shifts, readings, grid), null);
        LongStream.Builder keys = LongStream.builder();
        DoubleStream.Builder values = DoubleStream.builder();
        for (Window window : listWindows(readings)) {
            if (lines.hasGaps(window) && boundaries.stream().anyMatch(boundary -> isEdge(window, boundary))) {
                double[] drawn = drawWindow(lines, window);
                for (int i = 0, row = lines.getFirstRow(window); i < drawn.length - 1; i++, row++) {
                    if (lines.rows.keys()[row] == lines.rows.keys()[row + 1]) {
                        keys.add(lines.rows.keys()[row]);
                        values.add(drawn[i]);
                    }
                }
            }
        }
        long[] keyArray = keys.build().toArray();
        return new Readings(keyArray, values.build().toArray(), keyArray.length);
    }

    private boolean isEdge(Window window, int boundary) {
        return window.sectionStart <= boundary
                && boundary <= window.sectionEnd
                && window.start - marginReadingCount < boundary
                && boundary < window.end + marginReadingCount;
    }

    private Lines createLines(Readings readings, @Nullable Reading previous) {
        Readings rows = fill.fillGaps(readings, grid, previous);
        int[] readingRows = new int[readings.count()];
        for (int row = 0, reading = 0; row < rows.count(); row++) {
            if (row == rows.count() - 1 || rows.keys()[row] != rows.keys()[row + 1]) {
                readingRows[reading++] = row;
            }
        }
        return new Lines(rows, readingRows);
    }

    private List<Window> listWindows(Readings readings) {
        List<Window> windows = new ArrayList<>();
        for (int sectionStart = 0, sectionEnd; sectionStart < readings.count(); sectionStart = sectionEnd) {
            sectionEnd = findRunEnd(readings.keys(), sectionStart, readings.count(), this::getSectionIndex);
            for (int start = sectionStart; start < sectionEnd; start = windows.getLast().end) {
                int end = findRunEnd(
                        readings.keys(),
                        start,
                        start + Math.min(windowLength, sectionEnd - start),
                        this::getWindowIndex);
                windows.add(new Window(start, end, sectionStart, sectionEnd));
            }
        }
        return windows;
    }

    /** Returns the first index below {@code end} whose key is in a later interval than that at {@code start}, or {@code end}. */
    private static int findRunEnd(long[] keys, int start, int end, LongUnaryOperator toIntervalIndex) {
        long intervalIndex = toIntervalIndex.applyAsLong(keys[start]);
        int low = start + 1;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (toIntervalIndex.applyAsLong(keys[middle]) == intervalIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getSectionIndex(long key) {
        return fill.hasSections() ? key >> sectionWidthLog2 : 0;
    }

    private long getWindowIndex(long key) {
        return Math.floorDiv(grid.getIndex(key), windowLength);
    }

    /** Returns the values of a window's rows. */
    private double[] drawWindow(Lines lines, Window window) {
        int[] readingRows = lines.readingRows;
        int maxMarginRowCount = MAX_ROWS_PER_MARGIN_READING * marginReadingCount;
        int firstRow = lines.getFirstRow(window);
        int endRow = lines.getEndRow(window);
        // A gap at the start of a section still needs the reading before it.
        int first = firstRow < readingRows[window.sectionStart]
                ? window.start - 1
                : Math.max(window.sectionStart, window.start - marginReadingCount);
        while (firstRow - readingRows[first] > maxMarginRowCount) {
            first++;
        }
        int last = Math.min(window.sectionEnd - window.end, marginReadingCount) + window.end - 1;
        while (readingRows[last] - endRow > maxMarginRowCount) {
            last--;
        }
        boolean isDense = last - first < (1 - MIN_DENSE_SHARE) * (readingRows[last] - readingRows[first]);
        double[] values = ConditionalDraw.drawValues(
                lines.rows,
                readingRows[first],
                readingRows[last] + 1,
                firstRow - readingRows[first],
                isDense ? denseLags : lags,
                fill.getPeriod());
        return Arrays.copyOfRange(values, firstRow - readingRows[first], endRow - readingRows[first]);
    }

    /** Returns the first lags, and those that follow each sum of whole seasons, where a seasonal model has its weights. */
    private static int[] listLags(List<Integer> periods, int shortLagCount) {
        List<Integer> seasonLags = List.of(0);
        for (int period : periods) {
            int maxCount = periods.size() == 1 ? MAX_SEASON_COUNT : MAX_SEASON_COUNT_OF_SEVERAL_PERIODS;
            int seasonCount = Math.clamp(MAX_SEASONS_LENGTH / period, 1, maxCount);
            seasonLags = seasonLags.stream()
                    .flatMap(lag -> IntStream.rangeClosed(0, seasonCount).mapToObj(count -> lag + count * period))
                    .toList();
        }
        return seasonLags.stream()
                .flatMapToInt(lag -> IntStream.range(lag, lag + (lag == 0 ? shortLagCount + 1 : LAGS_PER_SEASON)))
                .distinct()
                .sorted()
                .toArray();
    }
}
