package io.arimadb.model.grid;

import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.readings.TimeGrid.Kind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Schedule} that explains the times that the last rows of a series skip. */
public final class ScheduleInference {
    /** A schedule is inferred from at most this many of the last rows. */
    public static final int MAX_ROW_COUNT = 1 << 17;

    private static final int MAX_CYCLE_LENGTH = 1 << 20;
    public static final int MAX_RUN_COUNT = 512;

    /** All candidates are compared on the same times: at most this many of the longest cycle. */
    static final int MAX_CYCLE_COUNT = 8;

    /** Without a calendar, the candidates are the distances from the last typical gap to this many earlier ones. */
    private static final int INTEGER_CANDIDATE_COUNT = 16;

    /** A schedule may mispredict this fraction of the skipped times, and of the rows. */
    private static final double MAX_MISMATCH = 0.25;

    private record Candidate(Schedule schedule, double mismatchFraction) {}

    private ScheduleInference() {}

    /**
     * Of equally good candidates, the first wins: the clock of {@code zone}, and the shortest cycle.
     *
     * @param zone UTC unless the keys are those of a timestamptz
     */
    public static @Nullable Schedule chooseSchedule(TimeGrid grid, long[] keys, ZoneId zone) {
        long[] runStartKeys = findRunStartKeys(grid, keys);
        if (runStartKeys.length == 0) {
            return null;
        }
        List<TimeGrid> grids = new ArrayList<>(List.of(grid));
        boolean dividesDay = grid.keysPerDay() > 0 && grid.keysPerDay() % grid.step() == 0;
        if (grid.isEquallySpaced() && dividesDay && !GridFitter.followsLocalClock(grid.step())) {
            long lastTime = grid.getKey(grid.getIndex(keys[keys.length - 1]));
            TimeGrid clock = GridFitter.createClock(grid.keysPerDay(), zone);
            long phase = Math.floorMod(clock.toLocalKey(lastTime), grid.step());
            grids.addFirst(new TimeGrid(Kind.FIXED, grid.step(), phase, grid.keysPerDay(), 0, clock.zoneId()));
        }
        // One weekend without rows is too little for a grid or a weekly cycle, but not for rows that skip every night
        // too.
        TimeGrid local = grids.getFirst();
        if (grid.kind() == Kind.FIXED && dividesDay && GridFitter.countWeekdayWeeks(local, Arrays.stream(keys)) > 1) {
            grids.add(new TimeGrid(Kind.WEEKDAYS, grid.step(), local.phase(), grid.keysPerDay(), 0, local.zoneId()));
        }
        // A row that is early or late can be on the other side of a clock change than its grid time.
        long[] gridKeys = local.hasClockChanges()
                ? Arrays.stream(keys)
                        .map(key -> grid.getKey(grid.getIndex(key)))
                        .toArray()
                : keys;
        return grids.stream()
                .distinct()
                .flatMap(candidate -> listCandidates(candidate, gridKeys, runStartKeys).stream())
                .min(Comparator.comparingDouble(Candidate::mismatchFraction))
                .map(Candidate::schedule)
                .orElse(null);
    }

    /** Returns the keys that end the gaps of one length: the one whose repetitions skip the most times. */
    static long[] findRunStartKeys(TimeGrid grid, long[] keys) {
        return IntStream.range(1, keys.length)
                .boxed()
                .collect(Collectors.groupingBy(
                        row -> grid.countMissing(keys[row - 1], keys[row]), TreeMap::new, Collectors.toList()))
                .tailMap(1L)
                .entrySet()
                .stream()
                .max(Comparator.comparingDouble(
                        entry -> entry.getKey() * (entry.getValue().size() - 1.0)))
                .stream()
                .flatMap(entry -> entry.getValue().stream())
                .mapToLong(row -> keys[row])
                .toArray();
    }

    private static List<Candidate> listCandidates(TimeGrid grid, long[] keys, long[] runStartKeys) {
        long lastIndex = grid.getIndex(keys[keys.length - 1]);
        long maxAge = LongMath.saturatedSubtract(lastIndex, grid.getIndex(keys[0]));
        int[] cycleLengths = listCycleLengths(grid, runStartKeys)
                .filter(length -> length > 1 && length <= MAX_CYCLE_LENGTH && length <= maxAge)
                .mapToInt(Math::toIntExact)
                .sorted()
                .toArray();
        if (cycleLengths.length == 0) {
            return List.of();
        }
        int timeCount = (int) Math.min(maxAge, (long) MAX_CYCLE_COUNT * cycleLengths[cycleLengths.length - 1] - 1) + 1;
        BitSet rowAges = new BitSet(timeCount);
        Arrays.stream(keys)
                .map(key -> LongMath.saturatedSubtract(lastIndex, grid.getIndex(key)))
                .filter(age -> age >= 0 && age < timeCount)
                .forEach(age -> rowAges.set((int) age));
        BitSet skipAges = new BitSet(timeCount);
        skipAges.set(0, timeCount);
        skipAges.andNot(rowAges);
        grid.listNonexistentIndexes(lastIndex - timeCount + 1, lastIndex)
                .forEach(index -> skipAges.clear((int) (lastIndex - index)));
        return Arrays.stream(cycleLengths)
                .mapToObj(length -> createCandidate(grid, length, lastIndex, rowAges, skipAges, timeCount))
                .flatMap(Optional::stream)
                .toList();
    }

    private static LongStream listCycleLengths(TimeGrid grid, long[] runStartKeys) {
        if (grid.kind().countsMonths()) {
            int stepsPerYear = grid.kind() == Kind.HALF_MONTHS ? 24 : 12;
            return LongStream.of(stepsPerYear % grid.step() == 0 ? stepsPerYear / grid.step() : 0);
        }
        if (grid.keysPerDay() > 0) {
            return LongStream.of(1, grid.kind() == Kind.WEEKDAYS ? 5 : 7)
                    .map(dayCount -> dayCount * grid.keysPerDay())
                    .filter(duration -> duration % grid.step() == 0)
                    .map(duration -> duration / grid.step());
        }
        int last = runStartKeys.length - 1;
        return IntStream.range(Math.max(0, last - INTEGER_CANDIDATE_COUNT), last)
                .mapToLong(i -> grid.countMissing(runStartKeys[i], runStartKeys[last]) + 1);
    }

    /**
     * Schedules the slots that have a row in at least half of their cycles.
     *
     * @param rowAges for each row, the number of grid times from it to {@code lastIndex}
     * @param skipAges the same for each existing grid time without a row
     */
    private static Optional<Candidate> createCandidate(
            TimeGrid grid, int cycleLength, long lastIndex, BitSet rowAges, BitSet skipAges, int timeCount) {
        ImmutableIntArray.Builder runBounds = ImmutableIntArray.builder();
        boolean inRun = false;
        int mismatchCount = 0;
        for (int slot = 0; slot < cycleLength; slot++) {
            int rowCount = 0;
            int skipCount = 0;
            for (int age = Math.floorMod(lastIndex - slot, cycleLength); age < timeCount; age += cycleLength) {
                rowCount += rowAges.get(age) ? 1 : 0;
                skipCount += skipAges.get(age) ? 1 : 0;
            }
            // A slot that is seen only once cannot tell a closing time from an outage.
            mismatchCount += rowCount + skipCount == 1 ? skipCount : Math.min(rowCount, skipCount);
            if (inRun != rowCount >= skipCount) {
                inRun = !inRun;
                runBounds.add(slot);
            }
        }
        ImmutableIntArray bounds = (inRun ? runBounds.add(cycleLength) : runBounds).build();
        int rowCount = rowAges.cardinality();
        boolean isValid = !skipAges.isEmpty()
                && bounds.length() <= 2 * MAX_RUN_COUNT
                && mismatchCount <= MAX_MISMATCH * Math.min(rowCount, skipAges.cardinality());
        return isValid
                ? Optional.of(new Candidate(new Schedule(grid, cycleLength, bounds), (double) mismatchCount / rowCount))
                : Optional.empty();
    }
}
