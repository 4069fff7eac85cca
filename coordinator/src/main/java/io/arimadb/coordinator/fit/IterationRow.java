package io.arimadb.coordinator.fit;

import io.arimadb.rpc.proto.StoredPass;
import java.time.Duration;

/**
 * A row of {@code arima_iterations}: one pass of a fit over the rows.
 *
 * @param pass counts from 1
 * @param iteration the number of optimizer steps before the pass
 * @param chunkCount the chunks merged; likewise {@code rowCount}
 */
public record IterationRow(
        long fitId,
        long searchId,
        int pass,
        int iteration,
        int chunkCount,
        long rowCount,
        int retryCount,
        double sumOfSquares,
        double boundaryMismatch,
        Duration duration) {
    static IterationRow of(long fitId, long searchId, StoredPass pass) {
        return new IterationRow(
                fitId,
                searchId,
                pass.getPass(),
                pass.getIteration(),
                pass.getChunkCount(),
                pass.getRowCount(),
                pass.getRetryCount(),
                pass.getSumOfSquares(),
                pass.getBoundaryMismatch(),
                Duration.ofNanos(pass.getDurationNanos()));
    }
}
