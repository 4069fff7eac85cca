package io.arimadb.model.likelihood.filter;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkVector;
import io.arimadb.model.series.TaskInput;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/** One coefficient vector on one chunk, as a {@link SparseWindow}, less the window of the overlap if the chunk is seeded. Not thread-safe. */
final class SparseEvaluation {
    /** The gradient loses as many digits as the corrections remove from the sum of squares, and finite differences amplify that. */
    private static final double MAX_EXPLAINED_SSE_RATIO = 30;

    /** A mismatch has moved the coefficients by up to 100 times as many standard errors, which shrink with the root of the series' length. */
    private static final double MAX_MISMATCH_PER_ROOT_OF_ROWS = 1e-11;

    private final Request request;
    private final ResidualBasis basis;
    private final int blockLength;
    private final List<SparseWindow> windows;
    private final WeightGradient tableGradient;

    /**
     * @param windows that of the chunk, and optionally that of its overlap
     * @param needsSums whether the second sweep runs
     * @param derivatives receives half of the derivative of SSE by each differenced row
     * @param hessian receives the windows, which must each be one range
     */
    record Request(
            FilterModel model,
            FilterRows rows,
            TaskInput input,
            List<SparseWindow.Request> windows,
            boolean needsSums,
            long seriesRowCount,
            @Nullable ChunkVector derivatives,
            EstimatorVersion version,
            @Nullable ChunkHessian hessian) {
        Request withHessian(@Nullable ChunkHessian target) {
            return new Request(model, rows, input, windows, needsSums, seriesRowCount, derivatives, version, target);
        }
    }

    /**
     * @param transfers one for each window
     * @param sweep has sums of 0 unless they were requested
     */
    record Result(List<Transfer> transfers, ChunkSweep sweep) {}

    SparseEvaluation(Request request, ResidualBasis basis, List<WindowLayout> layouts) {
        this.request = request;
        this.basis = basis;
        blockLength = layouts.getFirst().blockLength;
        windows = IntStream.range(0, layouts.size())
                .mapToObj(index -> new SparseWindow(request, index, basis, layouts.get(index)))
                .toList();
        tableGradient = new WeightGradient(request.model.shape.getSize());
    }

    boolean needsSums() {
        return request.needsSums;
    }

    List<SparseWindow> getWindows() {
        return windows;
    }

    /** Runs between the two sweeps, and overwrites {@code buffers}. */
    void solveWindows(SolverBuffers buffers) {
        ResponseTables tables = new ResponseTables(basis, blockLength, buffers);
        windows.forEach(window -> window.solveRanges(tables, request.version, buffers));
        if (request.needsSums) {
            tables.addGradient(tableGradient);
        }
    }

    /** Returns empty where the row filter is more accurate. */
    Optional<Result> computeResult() {
        int coefficientCount = request.model.getCoefficientCount();
        LikelihoodSums sums = LikelihoodSums.createZero(coefficientCount);
        double mismatch =
                windows.stream().mapToDouble(SparseWindow::getMismatch).reduce(0, Math::max);
        List<LikelihoodSums> parts =
                windows.stream().map(SparseWindow::computeSums).toList();
        // Without sums, the corrections count as one residual each.
        double explainedRatio = request.needsSums
                ? windows.getFirst().getExplainedSse() / parts.getFirst().sse().hi()
                : basis.variance
                        * windows.getFirst().getMissingCount()
                        / parts.getFirst().residualCount();
        if (explainedRatio > MAX_EXPLAINED_SSE_RATIO || Conditioning.exceedsRoundingLimit(parts.getFirst())) {
            return Optional.empty();
        }
        if (request.needsSums) {
            if (!(new BoundaryMismatch(mismatch, 0).toRelativeError(parts.getFirst())
                    <= MAX_MISMATCH_PER_ROOT_OF_ROWS * Math.sqrt((double) request.seriesRowCount))) {
                return Optional.empty();
            }
            sums = parts.stream()
                    .reduce(LikelihoodSums::subtract)
                    .orElseThrow()
                    .add(new LikelihoodSums(
                            DD.ZERO,
                            DD.ZERO,
                            0,
                            sums.sseGradient(),
                            tableGradient.toCoefficientGradient(request.model),
                            0));
        }
        List<Transfer> transfers =
                windows.stream().map(SparseWindow::getTransfer).toList();
        return Optional.of(new Result(
                transfers,
                new ChunkSweep(
                        sums,
                        new BoundaryMismatch(mismatch, 0),
                        transfers.getFirst().end(),
                        transfers.getFirst().adjoint())));
    }
}
