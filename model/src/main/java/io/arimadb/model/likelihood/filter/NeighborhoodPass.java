package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.SegmentPatches.Patch;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;

/**
 * A {@link NeighborhoodTask} on one chunk. A {@link ChunkHessian} gives the changes of the SSE's gradient outside the {@link SegmentPatches}, if that costs
 * less, fits {@link ChunkHessian#MAX_DOUBLE_COUNT}, and the sparse solver takes the chunk. Otherwise each neighbor is evaluated.
 */
final class NeighborhoodPass {
    /** The weight of a chunk that is certain to be in the sample. It counts where the sample has no other. */
    private static final double MIN_SAMPLE_WEIGHT = 1e-6;

    private final NeighborhoodTask task;
    private final ChunkValues chunk;
    private final TaskInput input;
    private final int missingCount;
    private final long heldDoubleCount;
    private final long sharedDoubleCount;
    private final boolean hasShortGaps;
    private final Optional<List<Patch>> patches;
    private final ChunkNeighbors whole;

    NeighborhoodPass(NeighborhoodTask task, ChunkValues chunk, TaskInput input) {
        this.task = task;
        this.chunk = chunk;
        this.input = input;
        Optional<MissingRows> missing = MissingRows.findForSparseSolver(
                chunk, input.historyRows(), task.filter().version());
        missingCount = missing.map(found -> found.rows().length).orElse(0);
        hasShortGaps = missing.isPresent() && missingCount > missing.get().longGapRows().length;
        heldDoubleCount = task.estimateHessianDoubleCount(chunk.getRowCount(), missingCount);
        sharedDoubleCount = task.estimateSharedDoubleCount(missingCount);
        patches = missing.filter(_ -> heldDoubleCount + sharedDoubleCount <= ChunkHessian.MAX_DOUBLE_COUNT)
                .flatMap(found ->
                        SegmentPatches.planPatches(task.filter(), found, input.firstRowIndex(), chunk.getRowCount()));
        whole = new ChunkNeighbors(task, chunk, input, patches.isPresent());
    }

    /** Returns the result of each of {@code passes}, which have the same chunk and share their reads of it. */
    static List<TaskResult> runAll(List<NeighborhoodPass> passes) {
        ChunkNeighbors.evaluateCenters(Lists.transform(passes, pass -> pass.whole));
        return passes.stream()
                .map(pass -> new TaskResult(pass.computeSums(), List.of(new double[0])))
                .toList();
    }

    /** Returns whether {@link #runAll} on {@code passes} stays within the size that their tasks reserve. */
    static boolean canShareReads(List<NeighborhoodPass> passes) {
        long heldCount = 0;
        long sharedCount = 0;
        for (NeighborhoodPass pass : passes) {
            if (pass.patches.isPresent()) {
                heldCount += pass.heldDoubleCount;
                sharedCount = Math.max(sharedCount, pass.sharedDoubleCount);
            }
        }
        return heldCount
                        <= (long) NeighborhoodTask.HELD_DOUBLES_PER_ROW
                                * passes.getFirst().chunk.getRowCount()
                && heldCount + sharedCount <= ChunkHessian.MAX_DOUBLE_COUNT;
    }

    private double[] computeSums() {
        NeighborhoodSums sums = task.createSums();
        if (!whole.hasHessian() || !addHessian(sums)) {
            sums = task.createSums();
            addDifferences(whole, sums);
        }
        return Doubles.concat(whole.getCenterPart(), sums.getSums());
    }

    /** Returns false if the sparse solver does not take a patch or a neighbor. */
    private boolean addHessian(NeighborhoodSums sums) {
        double probability = task.getSampleProbability(missingCount);
        boolean isSampled = hasShortGaps && NeighborhoodTask.isSampled(input.firstRowIndex(), probability);
        // These describe the rows outside the patches.
        LikelihoodSums center = whole.getCenterSums();
        DD[][] logDeterminantChanges =
                new DD[isSampled ? task.filter().candidates().size() - 1 : 0][];
        Arrays.setAll(
                logDeterminantChanges,
                _ -> DoubleDoubles.createZeros(task.filter().getCoefficientCount()));
        if (!addChanges(whole, DD.ONE, sums, logDeterminantChanges)) {
            return false;
        }
        for (Patch patch : patches.orElseThrow()) {
            ChunkNeighbors part = whole.copyPart(patch.firstRow(), patch.endRow());
            ChunkNeighbors.evaluateCenters(List.of(part));
            if (!part.hasHessian() || !addChanges(part, DD.ONE.negate(), sums, logDeterminantChanges)) {
                return false;
            }
            addDifferences(part, sums);
            center = center.subtract(part.getCenterSums());
        }
        if (isSampled) {
            DD[] gradient = center.logDeterminantGradient();
            sums.addLogDeterminants(
                    center,
                    Arrays.stream(logDeterminantChanges)
                            .map(change -> Matrices.addMultiple(gradient, change, DD.ONE))
                            .toList(),
                    Math.max(MIN_SAMPLE_WEIGHT, 1 / probability - 1));
        } else if (hasShortGaps) {
            sums.omitLogDeterminant(center);
        }
        return true;
    }

    /** Adds {@code sign} times the changes of the SSE to {@code sums}, and those of the log determinant unless {@code logDeterminantChanges} is empty. */
    private static boolean addChanges(
            ChunkNeighbors part, DD sign, NeighborhoodSums sums, DD[][] logDeterminantChanges) {
        List<DD[]> sseChanges = part.predictSseChanges();
        for (int i = 0; i < sseChanges.size(); i++) {
            sums.addSseChange(i, DoubleDoubles.scaleVector(sseChanges.get(i), sign));
        }
        if (logDeterminantChanges.length == 0) {
            return true;
        }
        Optional<List<DD[]>> changes = part.computeLogDeterminantChanges();
        changes.ifPresent(found -> Arrays.setAll(
                logDeterminantChanges, i -> Matrices.addMultiple(logDeterminantChanges[i], found.get(i), sign)));
        return changes.isPresent();
    }

    private static void addDifferences(ChunkNeighbors part, NeighborhoodSums sums) {
        LikelihoodSums center = part.getCenterSums();
        List<LikelihoodSums> neighbors = part.evaluateNeighbors();
        for (int i = 0; i < neighbors.size(); i++) {
            sums.addSseChange(i, neighbors.get(i).subtract(center).sseGradient());
            sums.addRoundingError(neighbors.get(i).roundingError() / neighbors.size());
        }
        sums.addLogDeterminants(center, Lists.transform(neighbors, LikelihoodSums::logDeterminantGradient), 0);
    }
}
