package io.arimadb.rpc.search;

import com.google.common.collect.EvictingQueue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitPhase;
import io.arimadb.model.Order;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ProgressResponse;
import io.arimadb.rpc.proto.StoredFit;
import io.arimadb.rpc.proto.StoredPass;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the phase and the passes of one fit for other threads to read, and builds its outcome. Thread-safe. */
public final class FitRecorder implements FitListener {
    /** Only the latest passes are kept, which bounds the size of a stored fit. */
    private static final int MAX_STORED_PASS_COUNT = 256;

    private static final Logger LOGGER = LoggerFactory.getLogger(FitRecorder.class);

    private final long fitId;
    private final Order order;
    private final Queue<StoredPass> passes = EvictingQueue.create(MAX_STORED_PASS_COUNT);
    private final StoredPass.Builder nextPass = StoredPass.newBuilder().setPass(1);
    private volatile FitPhase phase = FitPhase.QUEUED;

    public FitRecorder(long fitId, Order order) {
        this.fitId = fitId;
        this.order = order;
    }

    /** Discards the passes of an earlier attempt. */
    public synchronized void startAttempt() {
        passes.clear();
        nextPass.clear().setPass(1);
        phase = FitPhase.FITTING;
    }

    /** The retries of tasks that do not evaluate the objective count towards the next pass. */
    @Override
    public synchronized void onTask(int chunkCount, long rowCount, int retryCount, Duration duration) {
        nextPass.setChunkCount(chunkCount)
                .setRowCount(rowCount)
                .setRetryCount(nextPass.getRetryCount() + retryCount)
                .setDurationNanos(duration.toNanos());
    }

    public synchronized ProgressResponse.Fit.Builder getProgress(boolean includePasses) {
        return ProgressResponse.Fit.newBuilder()
                .setPhase(phase.getDescription())
                .addAllPasses(includePasses ? passes : List.of());
    }

    @Override
    public void onPhase(FitPhase newPhase) {
        phase = newPhase;
    }

    @Override
    public synchronized void onPass(int iteration, double sumOfSquares, double boundaryMismatch) {
        passes.add(nextPass.setIteration(iteration)
                .setSumOfSquares(sumOfSquares)
                .setBoundaryMismatch(boundaryMismatch)
                .build());
        nextPass.setPass(nextPass.getPass() + 1).clearRetryCount();
    }

    public synchronized FitOutcome createOutcome(StoredFit fit) {
        phase = FitPhase.COMMITTING;
        return FitOutcome.newBuilder()
                .setFitId(fitId)
                .setResult(fit.toBuilder().addAllPasses(passes).build().toByteString())
                .build();
    }

    public FitOutcome createFailure(Throwable cause) {
        ArimadbException failure = RpcCalls.toException(cause);
        if (failure.getCode() == ErrorCode.INTERNAL_ERROR
                && !Thread.currentThread().isInterrupted()) {
            LOGGER.error("Fit {} of order {} failed", fitId, order, cause);
        }
        return createOutcome(StoredFit.getDefaultInstance()).toBuilder()
                .setErrorCode(failure.getCode().name())
                .setErrorMessage(failure.getMessage())
                .build();
    }
}
