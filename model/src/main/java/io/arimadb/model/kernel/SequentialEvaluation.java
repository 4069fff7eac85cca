package io.arimadb.model.kernel;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.arimadb.common.Blocking;
import io.arimadb.model.DoubleDoubles;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/** The sums and the end state of a recurrence that ran row by row in scalar arithmetic, without any boundary. */
public record SequentialEvaluation(DD[] sums, double[] endState) {
    private static final int BLOCK_LENGTH = 1 << 16;

    /** Runs {@code recurrence} over {@code values}, which holds doubles in row order. */
    public static SequentialEvaluation evaluateRows(Recurrence recurrence, MemorySegment values) {
        long rowCount = values.byteSize() / Double.BYTES;
        FilterGraph graph = recurrence.getGraphs().exact();
        DifferencedRows.Source source = (firstRow, count, target) -> readRows(values, firstRow, count, target);
        DifferencedRows rows = new DifferencedRows(source, 1, rowCount, recurrence.getRowFormat());
        Sweep sweep = new Sweep(recurrence, graph, KernelKind.TIERED, rows);
        DD[] sums = DoubleDoubles.createZeros(recurrence.getShape().getSumCount());
        int firstRow = recurrence.getShape().order().getConditioningRowCount();
        if (firstRow < rowCount) {
            sweep.startAt(firstRow, List.of(new double[0]));
            while (sweep.getStep() < rowCount) {
                sweep.runUntil(Math.min(rowCount, sweep.getStep() + BLOCK_LENGTH), graph.sumKernels());
                // Adding blocks in double-double keeps the error of a sum independent of the row count.
                sweep.drainSums(sums);
                Blocking.checkInterrupted();
            }
        }
        return new SequentialEvaluation(sums, sweep.getState(0));
    }

    /** Leaves the elements for negative rows unchanged: no residual depends on them. */
    private static void readRows(MemorySegment values, long firstRow, int count, double[] target) {
        int negativeCount = Math.clamp(-firstRow, 0, count);
        long offset = Math.max(0, firstRow) * Double.BYTES;
        MemorySegment.copy(values, JAVA_DOUBLE_UNALIGNED, offset, target, negativeCount, count - negativeCount);
    }
}
