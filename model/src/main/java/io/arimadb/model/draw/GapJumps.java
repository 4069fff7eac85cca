package io.arimadb.model.draw;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which gaps keep a jump in one step. Detection depends on the length of a window, and so on the order. A step adds far more to the
 * sum of squares than a smoothed jump, so a seasonal order takes these decisions from the windows of a plain order. See
 * journal/bugs/gaps/jump-after-stray-readings.md.
 */
final class GapJumps {
    enum Decision {
        /** The caller's own rows decide. */
        UNDECIDED,
        SMOOTH,
        /** The {@link GapBaseline} continues one side. */
        BASELINE_STEP,
        /** A {@link LevelShift} precedes the gap's first row. */
        SHIFT_AT_START,
        SHIFT_AT_END
    }

    /** By the seed of a gap's last row, which does not depend on the gap's number of rows. */
    private final Map<Long, Decision> decisionsBySeed = new HashMap<>();

    private final Set<Long> breakSeeds;

    /** @param breakSeeds those of the gaps where any order can lose a jump to a {@link BreakShift}, so that no order keeps a step */
    GapJumps(Set<Long> breakSeeds) {
        this.breakSeeds = breakSeeds;
    }

    /** Records a plain order's decisions for the gaps from {@code firstRow} up to {@code endRow} of a window with its margins. */
    void addPlainWindow(GappedRows rows, int firstRow, int endRow) {
        GapJumps undecided = new GapJumps(breakSeeds);
        for (GappedRows segment : undecided.splitAtLevelShifts(rows, 1)) {
            if (!segment.isDrawable()) {
                continue;
            }
            double[] values = new double[segment.rowCount()];
            segment.copyValues(values);
            int[] drawnIndexes = new GapBaseline(values, values.clone(), segment, 1, undecided)
                    .selectDrawnIndexes(segment.missingRows());
            int lastIndex = -1;
            for (int length : segment.listGapLengths()) {
                lastIndex += length;
                int end = segment.missingRows()[lastIndex] + 1;
                int windowRow = segment.offset() - rows.offset() + end;
                if (firstRow <= windowRow && windowRow < endRow) {
                    Decision decision;
                    if (end == length) {
                        decision = Decision.SHIFT_AT_START;
                    } else if (end == segment.rowCount()) {
                        decision = Decision.SHIFT_AT_END;
                    } else {
                        decision = Arrays.binarySearch(drawnIndexes, lastIndex) < 0
                                ? Decision.BASELINE_STEP
                                : Decision.SMOOTH;
                    }
                    decisionsBySeed.put(segment.seeds()[lastIndex], decision);
                }
            }
        }
    }

    /** Returns the decision for the gap before {@code nextRow}, or {@code UNDECIDED} if a reading precedes that row. */
    Decision getDecision(GappedRows rows, int nextRow) {
        int index = decisionsBySeed.isEmpty() && breakSeeds.isEmpty()
                ? -1
                : Arrays.binarySearch(rows.missingRows(), nextRow - 1);
        if (index < 0) {
            return Decision.UNDECIDED;
        }
        long seed = rows.seeds()[index];
        return breakSeeds.contains(seed) ? Decision.SMOOTH : decisionsBySeed.getOrDefault(seed, Decision.UNDECIDED);
    }

    /** Returns the segments between the level shifts of {@code rows}. A gap at a shift belongs to the side that varies less. */
    List<GappedRows> splitAtLevelShifts(GappedRows rows, int period) {
        if (!rows.isDrawable()) {
            return List.of(rows);
        }
        int[] boundaries = findDecidedShift(rows, period)
                .map(List::of)
                .orElseGet(() -> LevelShift.find(rows, Ints.max(rows.listGapLengths()), period))
                .stream()
                .filter(shift -> getDecision(rows, shift.nextRow()) != Decision.SMOOTH)
                .mapToInt(shift -> shift.isQuieterBefore() ? shift.nextRow() : shift.lastRow() + 1)
                .sorted()
                .toArray();
        if (boundaries.length == 0) {
            return List.of(rows);
        }
        return IntStream.rangeClosed(0, boundaries.length)
                .mapToObj(i -> rows.slice(
                        i == 0 ? 0 : boundaries[i - 1], i == boundaries.length ? rows.rowCount() : boundaries[i]))
                .flatMap(segment -> splitAtLevelShifts(segment, period).stream())
                .toList();
    }

    private Optional<LevelShift> findDecidedShift(GappedRows rows, int period) {
        int lastIndex = -1;
        for (int length : rows.listGapLengths()) {
            lastIndex += length;
            int nextRow = rows.missingRows()[lastIndex] + 1;
            int lastRow = nextRow - length - 1;
            Decision decision = getDecision(rows, nextRow);
            if ((decision == Decision.SHIFT_AT_START || decision == Decision.SHIFT_AT_END)
                    && lastRow >= 0
                    && nextRow < rows.rowCount()) {
                LevelShift shift = new LevelShift(lastRow, nextRow, decision == Decision.SHIFT_AT_END);
                if (shift.isAbsentFromAdjacentSeasons(rows, period)
                        || shift.appearsAtEqualPhases(rows, period, rows.getValue(nextRow) - rows.getValue(lastRow))) {
                    return Optional.of(shift);
                }
            }
        }
        return Optional.empty();
    }
}
