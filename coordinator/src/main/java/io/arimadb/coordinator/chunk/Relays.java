package io.arimadb.coordinator.chunk;

import com.google.common.math.IntMath;
import io.arimadb.rpc.bulk.BulkClient;
import io.arimadb.rpc.chunk.RelayGrid;
import java.math.RoundingMode;

/** When messages go through another worker. journal/scaling.md and journal/cold-search.md have the measurements behind the thresholds. */
final class Relays {
    /**
     * The fan-out from which a job's requests and results go through a tree of workers. The tree cuts the coordinator's
     * messages to their square root, but adds a hop through a one-core machine, and was no faster at 994 workers. So it is
     * off up to there; lower this if a coordinator's processor or link limits passes (journal/scaling.md).
     */
    static final int TREE_MERGE_WORKER_COUNT = Integer.getInteger("arimadb.treeMergeWorkerCount", 2000);
    /** The cluster size from which rows are redistributed in two stages: twice the bytes, over far fewer connections. */
    static final int TWO_STAGE_WORKER_COUNT =
            Integer.getInteger("arimadb.twoStageWorkerCount", BulkClient.MAX_PEER_COUNT + 1);

    private Relays() {}

    static int getGroupSize(int workerCount) {
        return IntMath.sqrt(workerCount, RoundingMode.CEILING);
    }

    static int findRowRelay(int readerId, int sourceId, int workerCount) {
        return RelayGrid.ofWorkerCount(workerCount).findRelay(readerId, sourceId);
    }
}
