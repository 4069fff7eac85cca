package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Request;
import io.arimadb.model.likelihood.filter.SparseEvaluation.Result;
import io.arimadb.model.likelihood.filter.WindowLayout.Range;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NeighborhoodTask} on one chunk. A {@link ChunkHessian} gives the changes of the SSE's gradient if the sparse solver takes the chunk, and no
 * segment starts or ends in it or in its overlap. Otherwise each neighbor is evaluated.
 */
final class NeighborhoodPass {
    private final NeighborhoodTask task;
    private final FilterTask filter;
    private final ChunkValues chunk;
    private final TaskInput input;
    private final CandidatePass center;
    private final Request centerRequest;
    private final int missingCount;
    private final @Nullable ChunkHessian hessian;

    /** {@link #centerRequest} with the {@link #hessian}. */
    private final Request request;

    NeighborhoodPass(NeighborhoodTask task, ChunkValues chunk, TaskInput input) {
        this.task = task;
        this.chunk = chunk;
        this.input = input;
        filter = task.filter();
        center = new CandidatePass(filter, 0, chunk, input);
        centerRequest = center.getRequest().orElseThrow();
        Optional<MissingRows> missing = MissingRows.findForSparseSolver(chunk, input.historyRows());
        missingCount = missing.map(found -> found.rows().length).orElse(0);
        hessian = missing.filter(this::isSingleRange).isPresent()
                        && ChunkHessian.supportsChunk(chunk.getRowCount(), filter.getOverlapLength())
                ? new ChunkHessian(centerRequest.model().expanded, chunk, input, filter.getOverlapLength())
                : null;
        request = centerRequest.withHessian(hessian);
    }

    /** Returns the result of each of {@code passes}, which share their reads of {@code chunk}. */
    static List<TaskResult> runAll(ChunkValues chunk, List<NeighborhoodPass> passes) {
        Map<Request, Result> results = SparseBatch.evaluateAll(chunk, Lists.transform(passes, pass -> pass.request));
        SolverBuffers buffers = new SolverBuffers();
        ChunkHessian.computeAll(
                passes.stream()
                        .filter(pass -> results.containsKey(pass.request))
                        .flatMap(pass -> Stream.ofNullable(pass.hessian))
                        .toList(),
                buffers);
        return passes.stream()
                .map(pass -> new TaskResult(pass.computeSums(results, buffers), List.of(new double[0])))
                .toList();
    }

    /** Returns the doubles that this pass holds while the others run. */
    long estimateDoubleCount() {
        return hessian == null
                ? 0
                : ChunkHessian.estimateDoubleCount(filter.spec().order(), chunk.getRowCount(), filter.historyLength(), missingCount);
    }

    private double[] computeSums(Map<Request, Result> results, SolverBuffers buffers) {
        Result result = results.get(request);
        double[] centerPart = center.computePart(result == null ? Map.of() : Map.of(centerRequest, result));
        NeighborhoodSums sums = task.createSums();
        if (hessian == null || result == null) {
            addDifferences(unpackSums(centerPart), sums);
        } else {
            List<DD[]> steps = task.listSteps();
            for (int i = 0; i < steps.size(); i++) {
                sums.addSseChange(i, hessian.predictGradientChange(DoubleDoubles.getHighParts(steps.get(i))));
            }
            if (missingCount > 0) {
                addLogDeterminants(hessian.getWindows(), unpackSums(centerPart), sums, buffers);
            }
        }
        return Doubles.concat(centerPart, sums.getSums());
    }

    private void addDifferences(LikelihoodSums centerSums, NeighborhoodSums sums) {
        List<CandidatePass> passes = listNeighborPasses();
        Map<Request, Result> results = SparseBatch.evaluateAll(
                chunk, Lists.transform(passes, pass -> pass.getRequest().orElseThrow()));
        List<LikelihoodSums> neighbors = passes.stream()
                .map(pass -> unpackSums(pass.computePart(results)))
                .toList();
        for (int i = 0; i < neighbors.size(); i++) {
            sums.addSseChange(i, neighbors.get(i).subtract(centerSums).sseGradient());
            sums.addRoundingError(neighbors.get(i).roundingError() / neighbors.size());
        }
        sums.addLogDeterminants(centerSums, Lists.transform(neighbors, LikelihoodSums::logDeterminantGradient), 0);
    }

    private void addLogDeterminants(
            List<SolvedWindow> windows, LikelihoodSums centerSums, NeighborhoodSums sums, SolverBuffers buffers) {
        double probability = task.getSampleProbability(missingCount);
        if (!NeighborhoodTask.isSampled(input.firstRowIndex(), probability)) {
            sums.omitLogDeterminant(centerSums);
            return;
        }
        List<DD[]> gradients = new ArrayList<>();
        for (CandidatePass pass : listNeighborPasses()) {
            FilterModel model = pass.getRequest().orElseThrow().model();
            Optional<ResidualBasis> basis = ResidualBasis.of(model, filter.seriesRowCount(), filter.version());
            if (basis.isEmpty()) {
                sums.addRoundingError(Double.POSITIVE_INFINITY);
                return;
            }
            gradients.add(SolvedWindow.computeLogDeterminantGradient(windows, model, basis.get(), buffers));
        }
        sums.addLogDeterminants(centerSums, gradients, 1 / probability - 1);
    }

    private boolean isSingleRange(MissingRows missing) {
        int firstRow = centerRequest.windows().getFirst().firstRow();
        return WindowLayout.listRanges(filter.spec(), missing, input.firstRowIndex(), firstRow, chunk.getRowCount())
                .equals(List.of(new Range(firstRow, chunk.getRowCount(), OptionalLong.empty())));
    }

    private List<CandidatePass> listNeighborPasses() {
        return IntStream.range(1, filter.candidates().size())
                .mapToObj(index -> new CandidatePass(filter, index, chunk, input))
                .toList();
    }

    private LikelihoodSums unpackSums(double[] part) {
        return ChunkSweep.unpackSums(filter.getCoefficientCount(), DoubleDoubles.fromDoubles(part));
    }
}
