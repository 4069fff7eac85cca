package io.arimadb.coordinator.pass;

import com.google.common.math.IntMath;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.TaskSize;
import java.math.RoundingMode;
import java.util.List;

/**
 * A bound on the coordinator's heap that one task of a pass takes.
 *
 * @param windowLength the number of consecutive chunks that may be in flight at once
 */
public record PassSize(long byteCount, int windowLength) {
    /** Inputs and results exist as arrays and as messages. */
    private static final int COPY_COUNT = 2;

    /** Such tasks share the items of one pass, which the memory that their series holds for each chunk covers. */
    private static final long LIGHT_BYTES_PER_CHUNK = TaskSize.BYTES_PER_CHUNK / 4;

    /** Halves the window until the sums and histories in flight take at most {@code targetBytes}. */
    public static PassSize estimate(
            ChunkTask task, List<double[]> chunkInputs, int chunkCount, int workerCount, long targetBytes) {
        TaskSize size = task.estimateSize(chunkCount, 0);
        long inputBytes = chunkInputs.stream()
                .mapToLong(input -> (long) input.length * Double.BYTES)
                .sum();
        // A worker's consecutive chunks need one history, and give about one node for each level of the merge tree.
        int runLength = Math.max(1, Math.ceilDiv(chunkCount, workerCount));
        int nodeCount = task.countFixedPointSums() > 0 ? 1 : IntMath.log2(runLength, RoundingMode.CEILING) + 1;
        long historyBytes = COPY_COUNT * (long) PassRunner.getHistoryLength(task) * Double.BYTES;
        boolean hasHistoryWindow = task.isEvaluation() && task.historyLength() >= PassRunner.MIN_PEER_HISTORY_LENGTH;
        long runBytes = COPY_COUNT * size.sumBytes() * nodeCount + (hasHistoryWindow ? 0 : historyBytes);
        int windowLength = Math.max(1, chunkCount);
        while (windowLength > runLength && Math.ceilDiv(windowLength, runLength) * runBytes > targetBytes) {
            windowLength = Math.ceilDiv(windowLength, 2);
        }
        return new PassSize(
                Math.ceilDiv(windowLength, runLength) * runBytes
                        + (hasHistoryWindow ? Math.min(chunkCount, HistoryWindow.MAX_HISTORY_COUNT) * historyBytes : 0)
                        + COPY_COUNT * (inputBytes + size.outputBytes())
                        + chunkCount * (task.isLight() ? LIGHT_BYTES_PER_CHUNK : TaskSize.BYTES_PER_CHUNK),
                windowLength);
    }
}
