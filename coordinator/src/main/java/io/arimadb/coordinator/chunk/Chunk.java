package io.arimadb.coordinator.chunk;

import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Where one chunk is held. This is a hint: a worker reports a chunk that it does not have. The mutable fields are
 * guarded by the {@link ChunkRegistry}.
 */
public final class Chunk {
    /** The record, its id, view and statistics, its holders and its entry in the registry. */
    private static final int BASE_BYTES = 1100;

    final ChunkId id;
    final KeyRange interval;
    /** The boot id of each worker at the time it received the chunk. A restart loses all chunks. */
    final Map<Integer, Long> bootIdsByHolder = new LinkedHashMap<>();

    /** The view of all rows, which every series shares. */
    final ChunkReference wholeReference;

    final ReadResults results = new ReadResults();
    /** The worker that computes on this chunk when all is well, chosen to balance the series. */
    @Nullable
    Integer primaryWorkerId;
    /** The worker that takes over from the primary one. It holds a second copy if it has the memory. */
    @Nullable
    Integer standbyWorkerId;
    /** The worker that last computed a summary of this chunk, and probably still caches it. */
    @Nullable
    Integer summaryWorkerId;

    /** The replicas of the chunk's base block when they were last looked up. Empty if the chunk is not clustered. */
    List<Integer> replicaIds = List.of();
    /** Whether a series has acquired the chunk since the last round of maintenance. */
    boolean isRecentlyAcquired;
    /** The latest table version at which the interval is known to be unchanged. */
    long validVersion;
    /** Includes rows whose value is NULL. 0 until a plan has used a chunk that was found on a worker. */
    int storedRowCount;
    /** Null for a chunk of storage keys, and like {@link #storedRowCount} until a plan has used the chunk. */
    volatile @Nullable ChunkDerivation derivation;

    /** The number of open series that use the chunk. */
    int useCount;

    volatile boolean isRemoved;

    /** Whether the interval has changed since {@link #validVersion}, which no later commit undoes. */
    private boolean isOutdated;

    private volatile @Nullable ReadingStatistics statistics;

    Chunk(ChunkId id) {
        this.id = id;
        this.interval = BlockMessages.fromMessage(id.getInterval());
        this.validVersion = id.getVersion();
        wholeReference =
                new ChunkReference(this, ChunkView.newBuilder().setId(id).build());
    }

    /** Returns the description of all rows, or null until a series has read it. Needs no lock. */
    public @Nullable ReadingStatistics getStatistics() {
        return statistics;
    }

    public void setStatistics(ReadingStatistics value) {
        statistics = value;
    }

    /** Returns whether the registry has removed this chunk, so that no later series has it. Needs no lock. */
    public boolean isRemoved() {
        return isRemoved;
    }

    /**
     * Advances {@link #validVersion} to {@code tableVersion} and returns true, unless the chunk is outdated.
     * {@code isUnchangedSince} reads the change log, so it is not asked again once it has returned false.
     */
    boolean advanceValidVersion(long tableVersion, LongPredicate isUnchangedSince) {
        isOutdated = isOutdated || !isUnchangedSince.test(validVersion);
        if (!isOutdated) {
            validVersion = Math.max(validVersion, tableVersion);
        }
        return !isOutdated;
    }

    /** Returns the live holders: the primary worker first, then in the order in which they received the chunk. */
    List<Integer> getHolders(WorkerSet workers) {
        List<Integer> holders = new ArrayList<>(2);
        bootIdsByHolder.keySet().forEach(workerId -> {
            if (workers.isLive(workerId) && isHeldBy(workers.getStatus(workerId))) {
                holders.add(workerId.equals(primaryWorkerId) ? 0 : holders.size(), workerId);
            }
        });
        return holders;
    }

    /** Returns whether the primary worker is preferred and holds the chunk, as it does for nearly all chunks of a warm series. */
    boolean isReadyOnPrimary(WorkerSet workers) {
        return primaryWorkerId != null
                && workers.isPreferred(primaryWorkerId)
                && isHeldBy(workers.getStatus(primaryWorkerId));
    }

    boolean isHeldBy(WorkerStatus worker) {
        return bootIdsByHolder.get(worker.id()) instanceof Long bootId && bootId == worker.bootId();
    }

    void addHolder(WorkerStatus worker) {
        bootIdsByHolder.put(worker.id(), worker.bootId());
    }

    boolean isDerived() {
        return !id.getDerivationDigest().isEmpty();
    }

    long estimateBytes() {
        return BASE_BYTES
                + results.getByteCount()
                + (derivation instanceof ChunkDerivation known ? known.estimateBytes() : 0);
    }
}
