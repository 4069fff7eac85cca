package io.arimadb.model.kernel;

import java.util.List;

/**
 * Constrains how a program is divided into generated loops, so that different programs share them. It changes no result.
 *
 * @param sections consecutive parts of the program; no loop spans two of them
 * @param maxRegisterCount a section that needs more registers is split
 * @param maxLags the longest lag at which each signal is read
 */
record LoopLayout(List<Program> sections, int maxRegisterCount, int[] maxLags) {
    /** AVX-512 has this many. On AVX2, a limit of 16 measured about the same: it trades spills for more loops. */
    private static final int DEFAULT_MAX_REGISTER_COUNT = 32;

    /** Returns the layout with one loop for each of {@code sections}. */
    static LoopLayout createFixed(List<Program> sections, int[] maxLags) {
        return new LoopLayout(sections, Integer.MAX_VALUE, maxLags);
    }

    static LoopLayout createUnconstrained(Program program, int[] maxLags) {
        return new LoopLayout(List.of(program), DEFAULT_MAX_REGISTER_COUNT, maxLags);
    }
}
