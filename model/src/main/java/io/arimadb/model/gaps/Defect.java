package io.arimadb.model.gaps;

import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.TimeGrid;
import java.util.ArrayList;
import java.util.List;

/**
 * A gap, from its first to its last missing grid time, or one time with several readings.
 *
 * @param count the missing readings of a gap, or the readings of a duplicate time
 */
public record Defect(Kind kind, long firstKey, long lastKey, long count) {
    public enum Kind {
        GAP,
        DUPLICATE
    }

    /** Returns the first {@code maxCount} gaps between the ascending {@code keys}, which have distinct grid times. */
    public static List<Defect> listGaps(TimeGrid grid, KeyRuns keys, int maxCount) {
        List<Defect> gaps = new ArrayList<>();
        GapLayout.visitGaps(keys, grid, null, (endIndex, count) -> {
            if (gaps.size() < maxCount) {
                long firstKey = grid.getKey(grid.getIndex(keys.getKey(endIndex - 1)) + 1);
                gaps.add(new Defect(Kind.GAP, firstKey, grid.getKey(grid.getIndex(keys.getKey(endIndex)) - 1), count));
            }
        });
        return gaps;
    }

    /** Returns the first {@code maxCount} repeated times among the sorted {@code keys} in an inclusive range. */
    public static List<Defect> listDuplicates(long[] keys, long firstKey, long lastKey, int maxCount) {
        List<Defect> duplicates = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= keys.length && duplicates.size() < maxCount; end++) {
            long key = keys[start];
            if (end == keys.length || keys[end] != key) {
                if (end - start > 1 && key >= firstKey && key <= lastKey) {
                    duplicates.add(new Defect(Kind.DUPLICATE, key, key, end - start));
                }
                start = end;
            }
        }
        return duplicates;
    }
}
