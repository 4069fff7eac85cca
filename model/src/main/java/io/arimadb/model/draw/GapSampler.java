package io.arimadb.model.draw;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.arimadb.model.gaps.DrawnLengths;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.GapLayout;
import io.arimadb.model.gaps.Seasons;
import io.arimadb.model.generator.RandomSequence;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Fills gaps with a {@link ConditionalDraw}, window by window. A window is an aligned interval of the grid, and has the gaps
 * that its readings end. Its draws depend only on its readings and a margin of readings on each side, so a chunk can draw its
 * inner windows alone. The others are its <em>edge windows</em>, which {@link #drawEdgeWindows} draws.
 *
 * <p>A long series is also cut into <em>sections</em>, aligned power-of-two intervals of keys, at which windows and margins end. A
 * chunk of the default size consists of whole sections, so it has no edge windows. Immutable.
 */
public final class GapSampler {
    /** Raised by each release that changes a drawn value or a {@link BreakShift}. Fits of two versions are not comparable. */
    public static final int VERSION = 3;

    private static final int SHORT_LAG_COUNT = 15;

    /** Where many values are drawn, the error of a short autoregression outweighs the time of a longer one. */
    private static final int DENSE_SHORT_LAG_COUNT = 32;

    /** A run of drawn values has the autocovariance of its model, which must then reach as far back as a slow MA root. */
    private static final int[] RUN_LAGS = IntStream.rangeClosed(0, 64).toArray();

    private static final int MIN_RUN_LENGTH = 16;

    private static final double MIN_DENSE_SHARE = 0.03;
    private static final int LAGS_PER_SEASON = 5;

    /** A season gets more than {@link #LAGS_PER_SEASON} only while the window has this many readings for each lag. */
    private static final int MIN_READINGS_PER_LAG = 16;

    private static final int MIN_MARGIN_READING_COUNT = 256;
    private static final int MARGINS_PER_WINDOW = 16;

    /** Bounds the work where long gaps separate a margin's readings. A margin always has its nearest reading. */
    private static final int MAX_ROWS_PER_MARGIN_READING = 8;

    /** A section has 2^17 to 2^18 grid times, and a chunk of the default size at least 2^19. */
    private static final int MIN_SECTION_LENGTH_LOG2 = 17;

    private final TimeGrid grid;
    private final GapFill fill;
    private final Lags lags;
    private final Lags denseLags;
    private final int marginReadingCount;
    private final int windowLength;
    private final int sectionWidthLog2;

    /**
     * The weights of an MA term repeat after each season, so that gets as many lags as the start if the readings suffice.
     *
     * @param candidates with a descending number of lags for each season
     */
    private record Lags(List<int[]> candidates) {
        static Lags create(Seasons seasons, int shortLagCount) {
            return new Lags(IntStream.iterate(shortLagCount + 1, count -> count >= LAGS_PER_SEASON, count -> count - 1)
                    .limit(seasons.periods().isEmpty() ? 1 : shortLagCount)
                    .mapToObj(count -> SeasonalLags.listLags(seasons, shortLagCount, count))
                    .toList());
        }

        int[] selectLags(int readingCount) {
            return candidates.stream()
                    .filter(lags -> MIN_READINGS_PER_LAG * lags.length <= readingCount)
                    .findFirst()
                    .orElse(candidates.getLast());
        }
    }

    /** The readings from {@code start} up to {@code end}, and those of their section. */
    private record Window(int start, int end, int sectionStart, int sectionEnd) {}

    /** The inclusive indexes of the readings of a window and its margins. {@code first} is -1 for the reading before the chunk. */
    private record ReadingRange(int first, int last) {}

    /**
     * Readings with a straight line across each gap.
     *
     * @param previousValue that of the reading before row 0, or NaN
     * @param filledKeys the key of each missing row of {@code rows}
     * @param breakSeeds the seed of the last row of each gap for which {@link DrawnGaps#canShift} holds
     */
    private record Lines(
            GapLayout layout, GappedRows rows, double previousValue, long[] filledKeys, Set<Long> breakSeeds) {
        /** Returns the index of the window's first missing row. */
        int getFirstIndex(Window window) {
            return layout.countFilledBefore(window.start - 1);
        }

        int countMissing(Window window) {
            return layout.countFilledBefore(window.end - 1) - getFirstIndex(window);
        }

        Readings selectReadings(ReadingRange range) {
            KeyRuns.Cursor cursor = layout.getKeys().createCursor();
            long[] keys = new long[range.last - range.first + 1];
            double[] values = new double[keys.length];
            for (int i = range.first; i <= range.last; i++) {
                keys[i - range.first] =
                        i < 0 ? checkNotNull(layout.getPrevious()).key() : cursor.getKey(i);
                values[i - range.first] = i < 0 ? previousValue : rows.getValue(layout.getRow(i));
            }
            return new Readings(keys, values, keys.length);
        }

        /** Returns the rows from {@code start}, which is -1 for the previous reading, up to {@code end}. */
        GappedRows slice(int start, int end) {
            GappedRows slice = rows.slice(start, end);
            return start >= 0
                    ? slice
                    : new GappedRows(
                            Doubles.concat(new double[] {previousValue}, Arrays.copyOf(rows.lines(), end)),
                            0,
                            slice.rowCount(),
                            slice.missingRows(),
                            slice.seeds());
        }
    }

    public GapSampler(TimeGrid grid, GapFill fill) {
        this.grid = grid;
        this.fill = fill;
        lags = Lags.create(fill.seasons(), SHORT_LAG_COUNT);
        denseLags = Lags.create(fill.seasons(), DENSE_SHORT_LAG_COUNT);
        marginReadingCount =
                Math.max(MIN_MARGIN_READING_COUNT, IntMath.ceilingPowerOfTwo(Ints.max(lags.candidates.getLast())));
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
    public Readings fillSeries(Readings readings) {
        GapLayout layout = new GapLayout(KeyRuns.of(readings), grid, fill, null);
        double[] values = Arrays.copyOf(readings.values(), layout.getRowCount());
        fillChunk(layout, values, BreakShift.findAll(readings, grid, fill), new double[0], true);
        return layout.createRowKeys().toReadings(values);
    }

    /**
     * Fills the gaps of a chunk, which then equals its rows in the whole series.
     *
     * @param values the readings, with room for all rows of {@code layout}
     * @param edgeValues the values of the filled rows of the chunk's edge windows, in order
     * @param shifts those that apply to the readings and to the one before them
     * @param endsSection whether no reading of the last one's section follows the chunk
     */
    public void fillChunk(
            GapLayout layout, double[] values, List<BreakShift> shifts, double[] edgeValues, boolean endsSection) {
        KeyRuns keys = layout.getKeys();
        Reading previous = layout.getPrevious();
        boolean startsSection = previous == null || !areInOneSection(previous.key(), keys.getKey(0));
        Lines lines = createLines(layout, values, shifts);
        ConditionalDraw draw = new ConditionalDraw(fill);
        double[] drawn = new double[layout.getFilledCount()];
        int usedCount = 0;
        for (Window window : listWindows(keys)) {
            int count = lines.countMissing(window);
            if ((!startsSection && isEdge(window, 0)) || (!endsSection && isEdge(window, keys.getRowCount()))) {
                System.arraycopy(edgeValues, usedCount, drawn, lines.getFirstIndex(window), count);
                usedCount += count;
            } else if (count > 0) {
                System.arraycopy(drawWindow(draw, lines, window), 0, drawn, lines.getFirstIndex(window), count);
            }
        }
        checkArgument(usedCount == edgeValues.length, "got %s edgeValues for %s rows", edgeValues.length, usedCount);
        for (int i = 0; i < drawn.length; i++) {
            values[lines.rows.missingRows()[i]] = drawn[i];
        }
    }

    /**
     * Returns only the filled rows of the edge windows at some chunk boundaries.
     *
     * @param readings reaching {@link #getEdgeReadingCount} readings past each boundary, or to the end of the series
     * @param boundaries the indexes in {@code readings} at which a chunk starts within a section
     */
    public Readings drawEdgeWindows(Readings readings, List<Integer> boundaries, List<BreakShift> shifts) {
        GapLayout layout = new GapLayout(KeyRuns.of(readings), grid, fill, null);
        Lines lines = createLines(layout, Arrays.copyOf(readings.values(), layout.getRowCount()), shifts);
        ConditionalDraw draw = new ConditionalDraw(fill);
        LongStream.Builder keys = LongStream.builder();
        DoubleStream.Builder values = DoubleStream.builder();
        for (Window window : listWindows(layout.getKeys())) {
            if (lines.countMissing(window) > 0 && boundaries.stream().anyMatch(boundary -> isEdge(window, boundary))) {
                double[] drawn = drawWindow(draw, lines, window);
                for (int i = 0; i < drawn.length; i++) {
                    keys.add(lines.filledKeys[lines.getFirstIndex(window) + i]);
                    values.add(drawn[i]);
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

    /** Shifts {@code values}, and inserts the lines into them. */
    private Lines createLines(GapLayout layout, double[] values, List<BreakShift> shifts) {
        Reading previous = layout.getPrevious();
        double[] previousValue = {Double.NaN};
        if (previous != null) {
            previousValue[0] = previous.value();
            BreakShift.applyAll(shifts, KeyRuns.createProgression(previous.key(), 0, 1), previousValue, grid);
        }
        BreakShift.applyAll(shifts, layout.getKeys(), values, grid);
        layout.insertRows(values, previousValue[0]);
        int[] missingRows = new int[layout.getFilledCount()];
        long[] keys = new long[missingRows.length];
        layout.listFilledRows(missingRows, keys);
        long[] seeds = new long[keys.length];
        for (int i = seeds.length - 1; i >= 0; i--) {
            seeds[i] = RandomSequence.mixBits(i == seeds.length - 1 || keys[i + 1] != keys[i] ? keys[i] : seeds[i + 1]);
        }
        Set<Long> breakSeeds = new HashSet<>();
        GapLayout.visitGaps(layout.getKeys(), grid, previous, (endIndex, missingCount) -> {
            if (DrawnLengths.canShift(fill, missingCount)) {
                breakSeeds.add(seeds[layout.countFilledBefore(endIndex) - 1]);
            }
        });
        return new Lines(
                layout,
                new GappedRows(values, 0, layout.getRowCount(), missingRows, seeds),
                previousValue[0],
                keys,
                breakSeeds);
    }

    private List<Window> listWindows(KeyRuns keys) {
        List<Window> windows = new ArrayList<>();
        for (int sectionStart = 0, sectionEnd; sectionStart < keys.getRowCount(); sectionStart = sectionEnd) {
            sectionEnd = findRunEnd(keys, sectionStart, keys.getRowCount(), this::getSectionIndex);
            for (int start = sectionStart; start < sectionEnd; start = windows.getLast().end) {
                int end = findRunEnd(
                        keys, start, start + Math.min(windowLength, sectionEnd - start), this::getWindowIndex);
                windows.add(new Window(start, end, sectionStart, sectionEnd));
            }
        }
        return windows;
    }

    /** Returns the first index below {@code end} whose key is in a later interval than that at {@code start}, or {@code end}. */
    private static int findRunEnd(KeyRuns keys, int start, int end, LongUnaryOperator toIntervalIndex) {
        long intervalIndex = toIntervalIndex.applyAsLong(keys.getKey(start));
        int low = start + 1;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (toIntervalIndex.applyAsLong(keys.getKey(middle)) == intervalIndex) {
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

    private ReadingRange addMargins(GapLayout layout, Window window) {
        int maxMarginRowCount = MAX_ROWS_PER_MARGIN_READING * marginReadingCount;
        int firstRow = layout.getRow(window.start - 1) + 1;
        int endRow = layout.getRow(window.end - 1) + 1;
        // A gap at the start of a section still needs the reading before it.
        int first = firstRow < layout.getRow(window.sectionStart)
                ? window.start - 1
                : Math.max(window.sectionStart, window.start - marginReadingCount);
        while (firstRow - layout.getRow(first) > maxMarginRowCount) {
            first++;
        }
        int last = Math.min(window.sectionEnd - window.end, marginReadingCount) + window.end - 1;
        while (layout.getRow(last) - endRow > maxMarginRowCount) {
            last--;
        }
        return new ReadingRange(first, last);
    }

    /** Returns the decisions that an order without seasons takes for the gaps of {@code window}. Its windows subdivide this one. */
    private GapJumps findPlainJumps(Lines lines, Window window, ReadingRange range) {
        Readings readings = lines.selectReadings(range);
        GapSampler plain =
                new GapSampler(grid, new GapFill(fill.kind(), Seasons.NONE, fill.maxGapLength(), fill.hasSections()));
        GapLayout layout = new GapLayout(KeyRuns.of(readings), grid, plain.fill, null);
        Lines plainLines = plain.createLines(layout, Arrays.copyOf(readings.values(), layout.getRowCount()), List.of());
        GapJumps jumps = new GapJumps(lines.breakSeeds);
        for (Window plainWindow : plain.listWindows(layout.getKeys())) {
            int start = range.first + plainWindow.start;
            if (window.start <= start && start < window.end && plainLines.countMissing(plainWindow) > 0) {
                ReadingRange plainRange = plain.addMargins(layout, plainWindow);
                int offset = layout.getRow(plainRange.first);
                jumps.addPlainWindow(
                        plainLines.slice(offset, layout.getRow(plainRange.last) + 1),
                        layout.getRow(plainWindow.start - 1) + 1 - offset,
                        layout.getRow(plainWindow.end - 1) + 1 - offset);
            }
        }
        return jumps;
    }

    /** Returns the values of a window's missing rows. */
    private double[] drawWindow(ConditionalDraw draw, Lines lines, Window window) {
        GapLayout layout = lines.layout;
        ReadingRange range = addMargins(layout, window);
        int first = range.first;
        int last = range.last;
        GappedRows rows = lines.slice(layout.getRow(first), layout.getRow(last) + 1);
        boolean isDense = last - first < (1 - MIN_DENSE_SHARE) * (rows.rowCount() - 1);
        int marginRowCount = layout.getRow(window.start - 1) + 1 - layout.getRow(first);
        boolean hasRuns = isDense && fill.getPeriod() == 1 && Ints.max(rows.listGapLengths()) >= MIN_RUN_LENGTH;
        double[] drawn = draw.drawValues(
                rows,
                marginRowCount,
                hasRuns ? RUN_LAGS : (isDense ? denseLags : lags).selectLags(last - first + 1),
                fill.getPeriod() == 1 ? new GapJumps(lines.breakSeeds) : findPlainJumps(lines, window, range));
        int firstIndex = rows.countMissingBefore(marginRowCount);
        return Arrays.copyOfRange(drawn, firstIndex, firstIndex + lines.countMissing(window));
    }
}
