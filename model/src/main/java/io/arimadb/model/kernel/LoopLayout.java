package io.arimadb.model.kernel;

import java.util.List;

/**
 * Constrains how a program is divided into generated loops, so that different programs share them. It changes no result.
 *
 * @param sections consecutive parts of the program; no loop spans two of them
 * @param maxLags the longest lag at which each signal is read
 */
record LoopLayout(List<Program> sections, int[] maxLags) {
    static LoopLayout createUnconstrained(Program program, int[] maxLags) {
        return new LoopLayout(List.of(program), maxLags);
    }
}
