package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import java.util.List;

/**
 * Cuts the steps of a block, which count from its first, into alternating spans that are <i>near</i> a gap of any lane or an end of the block, and
 * spans that are not. The near ones contain {@link PaddedMatrices#WIDTH} steps on both sides of each missing row, and as many at both ends.
 *
 * @param nearCells has a bit for each cell of {@code 1 << cellShift} steps
 */
record GapSpans(int length, int cellShift, long nearCells) {
    /** A shorter span saves less than the call of its loop costs. */
    private static final int MIN_CELL_LENGTH = 32;

    static GapSpans of(int length, List<Piece> pieces, int[] missingRows) {
        int shift = Integer.SIZE
                - Integer.numberOfLeadingZeros(Math.max(MIN_CELL_LENGTH, Math.ceilDiv(length, Long.SIZE)) - 1);
        long cells = 1 | markCells(length - 1, length, shift);
        for (Piece piece : pieces) {
            for (int index = piece.firstMissingIndex(); index < piece.endMissingIndex(); index++) {
                cells |= markCells(missingRows[index] - piece.firstRow(), length, shift);
            }
        }
        return new GapSpans(length, shift, cells);
    }

    /** Returns spans whose near ones have at least {@code stepCount} more steps on each side. */
    GapSpans widen(int stepCount) {
        long cells = nearCells;
        for (int step = 0; step < stepCount && cells != -1; step += 1 << cellShift) {
            cells |= cells << 1 | cells >>> 1;
        }
        return new GapSpans(length, cellShift, cells);
    }

    boolean isNear(int step) {
        return (nearCells >>> (step >> cellShift) & 1) == 1;
    }

    /** Returns the end of the span that contains {@code step}. */
    int findEndStep(int step) {
        int cell = step >> cellShift;
        int cellCount = Long.numberOfTrailingZeros((isNear(step) ? ~nearCells : nearCells) >>> cell);
        return Math.min(length, (cell + cellCount) << cellShift);
    }

    private static long markCells(int step, int length, int shift) {
        return 1L << (Math.max(0, step - WIDTH) >> shift) | 1L << (Math.min(length - 1, step + WIDTH) >> shift);
    }
}
