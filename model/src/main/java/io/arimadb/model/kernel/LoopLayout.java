package io.arimadb.model.kernel;

import io.arimadb.model.series.ChunkValues;
import java.util.ArrayList;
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

    /** This many independent sums hide the latency of a multiply-add. */
    private static final int PRODUCTS_PER_ELEMENTARY_LOOP = 4;

    /** Returns the layout with one loop for each of {@code sections}. */
    static LoopLayout createFixed(List<Program> sections, int[] maxLags) {
        return new LoopLayout(sections, Integer.MAX_VALUE, maxLags);
    }

    /** Returns the layout with a loop for each filter and for every few products. A dozen such loops serve most orders. */
    static LoopLayout createElementary(Program program, int[] maxLags) {
        List<Program> sections = new ArrayList<>();
        for (int index = 0;
                index < program.getLength();
                index += sections.getLast().getLength()) {
            int length = index < program.filters().size() ? 1 : PRODUCTS_PER_ELEMENTARY_LOOP;
            sections.add(program.getPart(index, Math.min(program.getLength(), index + length)));
        }
        return new LoopLayout(List.copyOf(sections), REGISTER_COUNT, maxLags);
    }

    /** Returns whether every loop has at most one filter, and so is probably compiled already or quick to compile. */
    boolean isElementary() {
        return sections.size() > 1
                && sections.stream().allMatch(section -> section.filters().size() <= 1);
    }

    static LoopLayout createUnconstrained(Program program, int[] maxLags) {
        return new LoopLayout(List.of(program), REGISTER_COUNT, maxLags);
    }
}
