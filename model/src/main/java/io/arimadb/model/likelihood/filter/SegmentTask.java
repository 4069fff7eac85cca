package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Segment;
import io.arimadb.model.kernel.SegmentSweep;
import io.arimadb.model.kernel.SegmentSweep.SharedRows;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One pass of a {@link SegmentLikelihood}. The sums have a part of equal length for each candidate.
 *
 * @param candidates coefficient vectors of equal length
 * @param historyLength more than the rows of the longest segment
 * @param maxSegmentCount bounds the segments of a chunk
 */
public record SegmentTask(
        LikelihoodSpec spec,
        List<ImmutableDoubleArray> candidates,
        int historyLength,
        int maxSegmentCount,
        long seriesRowCount)
        implements ChunkTask {
    /** A segment's events, sums and start state as objects, for each coefficient and two more. */
    private static final int DOUBLES_PER_SEGMENT_COEFFICIENT = 32;

    /** Those of a segment in scalar arithmetic, or the impulse responses. */
    private static final int SIGNAL_COUNT = 6;

    public SegmentTask {
        candidates = List.copyOf(candidates);
    }

    @Override
    public boolean isEvaluation() {
        return true;
    }

    @Override
    public boolean isLight() {
        return candidates.size() == 1;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(
                (long) candidates.size() * getSumCount(),
                0,
                (long) candidates.size()
                                * maxSegmentCount
                                * DOUBLES_PER_SEGMENT_COEFFICIENT
                                * (getCoefficientCount() + 2)
                        + (long) SIGNAL_COUNT * historyLength);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return executeBatch(chunk, List.of(input)).getFirst();
    }

    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        List<List<SegmentSums>> evaluations = new ArrayList<>();
        TaskInput previous = inputs.getFirst();
        SharedRows rows = new SharedRows(chunk, previous.history());
        for (TaskInput input : inputs) {
            // The tasks of different snapshots can have other rows before the chunk.
            rows = Arrays.equals(input.history(), previous.history()) ? rows : new SharedRows(chunk, input.history());
            evaluations.add(((SegmentTask) input.task()).prepareSums(chunk, input, rows));
            previous = input;
        }
        List<SegmentSums> all = evaluations.stream().flatMap(List::stream).toList();
        SegmentSweep.runAll(all.stream().map(SegmentSums::planProjections).toList());
        SegmentSweep.runAll(all.stream().map(SegmentSums::planResiduals).toList());
        return evaluations.stream().map(SegmentTask::packResult).toList();
    }

    /** Returns the sums of the candidate at {@code index}, given the {@code totals} of a pass. */
    LikelihoodSums unpackSums(double[] totals, int index) {
        double[] part = Arrays.copyOfRange(totals, index * getSumCount(), (index + 1) * getSumCount());
        return ChunkSweep.unpackSums(getCoefficientCount(), DoubleDoubles.fromDoubles(part));
    }

    private List<SegmentSums> prepareSums(ChunkValues chunk, TaskInput input, SharedRows rows) {
        List<Segment> segments = ChunkSegments.of(chunk).listSegments(chunk, input, seriesRowCount).stream()
                .filter(segment -> segment.getRowCount() > spec.order().getDifferencingLag())
                .toList();
        boolean isConditional = !spec.hasStationaryStart()
                && !segments.isEmpty()
                && input.firstRowIndex() + segments.getFirst().firstRow() == 0;
        return candidates.stream()
                .map(candidate -> new SegmentSums(spec.order(), candidate.toArray(), rows, segments, isConditional))
                .toList();
    }

    private static TaskResult packResult(List<SegmentSums> evaluations) {
        List<double[]> parts = Lists.transform(
                evaluations, sums -> DoubleDoubles.getHighParts(ChunkSweep.packSums(sums.computeTotals())));
        return new TaskResult(Doubles.concat(parts.toArray(double[][]::new)), List.of(new double[0]));
    }

    private int getCoefficientCount() {
        return candidates.getFirst().length();
    }

    private int getSumCount() {
        return ChunkSweep.getSumCount(getCoefficientCount());
    }
}
