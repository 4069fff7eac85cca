package io.arimadb.rpc.chunk;

import com.google.common.math.IntMath;
import java.math.RoundingMode;

/** Arranges worker ids in a square. In a large cluster, a worker exchanges rows only with those in its row and its column. */
public record RelayGrid(int sideLength) {
    public static RelayGrid ofWorkerCount(int workerCount) {
        return new RelayGrid(IntMath.sqrt(workerCount, RoundingMode.CEILING));
    }

    /** Returns the id in the row of {@code readerId} and the column of {@code sourceId}. No worker need have it. */
    public int findRelay(int readerId, int sourceId) {
        return readerId - readerId % sideLength + sourceId % sideLength;
    }

    public boolean sharesRowOrColumn(int firstId, int secondId) {
        return firstId / sideLength == secondId / sideLength || firstId % sideLength == secondId % sideLength;
    }
}
