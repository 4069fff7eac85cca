package io.arimadb.model.kernel;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.Sum;

/** The sums and the end state of a recurrence that ran row by row on the scalar kernel, without any boundary. */
public record SequentialEvaluation(double[] sums, double[] endState) {
    private static final int BLOCK_LENGTH = 1 << 16;

    /** Runs {@code recurrence} over {@code values}, which holds doubles in row order. */
    public static SequentialEvaluation evaluateRows(Recurrence recurrence, MemorySegment values) {
        long rowCount = values.byteSize() / Double.BYTES;
        FilterGraph graph = recurrence.getGraphs().exact();
        Sweep.Source source = (firstRow, count, target, targetIndex) ->
                MemorySegment.copy(values, JAVA_DOUBLE_UNALIGNED, firstRow * Double.BYTES, target, targetIndex, count);
        Sweep sweep = new Sweep(recurrence, graph, ScalarKernel.INSTANCE, source, 1);
        Sum[] totals = new Sum[recurrence.getShape().getSumCount()];
        Arrays.setAll(totals, _ -> Sum.create());
        int firstRow = recurrence.getShape().order().getConditioningRowCount();
        if (firstRow < rowCount) {
            sweep.startAt(firstRow, List.of(new double[0]));
            while (sweep.getStep() < rowCount) {
                sweep.runUntil(Math.min(rowCount, sweep.getStep() + BLOCK_LENGTH), graph.sumProgram());
                addBlock(sweep, totals);
            }
        }
        double[] sums = new double[totals.length];
        Arrays.setAll(sums, i -> totals[i].getAsDouble());
        return new SequentialEvaluation(sums, sweep.getState(0));
    }

    /** Adds the block with compensation, so that the error of a total does not grow with the row count. */
    private static void addBlock(Sweep sweep, Sum[] totals) {
        if (Thread.currentThread().isInterrupted()) {
            throw new ArimadbException(ErrorCode.QUERY_CANCELED, "the sequential fit was canceled");
        }
        double[] sums = new double[totals.length];
        sweep.drainSums(sums);
        for (int i = 0; i < sums.length; i++) {
            totals[i].add(sums[i]);
        }
    }
}
