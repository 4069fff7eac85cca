package io.arimadb.model.kernel;

import io.arimadb.model.series.ChunkValues;
import java.util.List;

/**
 * Constrains how a program is divided into generated loops, so that different programs share them. It changes no result.
 *
 * @param sections consecutive parts of the program; no loop spans two of them
 * @param maxRegisterCount a section that needs more registers is split
 * @param maxLags the longest lag at which each signal is read
 */
record LoopLayout(List<Program> sections, int maxRegisterCount, int[] maxLags) {
    /** The vector registers of AVX-512, whose vectors hold all lanes, or of AVX2. */
    static final int REGISTER_COUNT = VectorKernel.SPECIES.length() == ChunkValues.LANE_COUNT ? 32 : 16;

    /** Returns the layout with one loop for each of {@code sections}. */
    static LoopLayout createFixed(List<Program> sections, int[] maxLags) {
        return new LoopLayout(sections, Integer.MAX_VALUE, maxLags);
    }

    static LoopLayout createUnconstrained(Program program, int[] maxLags) {
        return new LoopLayout(List.of(program), REGISTER_COUNT, maxLags);
    }
}
