package io.arimadb.coordinator.chunk;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one chunk is held. This is a hint: a worker reports a chunk that it does not have. The mutable fields are
 * guarded by the {@link ChunkRegistry}.
 */
public final class Chunk {
    /** The record, its id, its holders and its entry in the registry. */
    private static final int BASE_BYTES = 900;

    final ChunkId id;
    final KeyRange interval;
    /** The boot id of each worker at the time it received the chunk. A restart loses all chunks. */
    final Map<Integer, Long> bootIdsByHolder = new LinkedHashMap<>();

    final Map<Integer, ListenableFuture<?>> buildsByWorker = new LinkedHashMap<>();
    final ReadResults results = new ReadResults();
    /** The worker that computes on this chunk when all is well, chosen to balance the series. */
    @Nullable
    Integer primaryWorkerId;
    /** The latest table version at which the interval is known to be unchanged. */
    long validVersion;
    /** Includes rows whose value is NULL. 0 until a plan has used a chunk that was found on a worker. */
    int storedRowCount;
    /** The number of open series that use the chunk. */
    int useCount;

    Chunk(ChunkId id) {
        this.id = id;
        this.interval = BlockMessages.fromMessage(id.getInterval());
        this.validVersion = id.getVersion();
    }

    /** Returns the live holders: the primary worker first, then in the order in which they received the chunk. */
    List<Integer> getHolders(WorkerSet workers) {
        List<Integer> holders = new ArrayList<>(2);
        bootIdsByHolder.forEach((workerId, bootId) -> {
            if (workers.isLive(workerId) && workers.getStatus(workerId).bootId() == bootId) {
                holders.add(workerId.equals(primaryWorkerId) ? 0 : holders.size(), workerId);
            }
        });
        return holders;
    }

    long estimateBytes() {
        return BASE_BYTES + results.getByteCount();
    }
}
