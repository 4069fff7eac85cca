package io.arimadb.worker.chunk;

import com.google.common.util.concurrent.Striped;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.GuardedTask;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkImage;
import io.arimadb.rpc.proto.ChunkInventory;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.storage.GridSorter.FullGrid;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's cache of chunks and of the views derived from them. Over budget, the least recently used move to disk and
 * are then discarded. Thread-safe; callers must not be interrupted, since it reads and writes files.
 */
public final class ChunkStore implements AutoCloseable {
    private static final Duration IDLE_DELAY = Duration.ofSeconds(1);

    private final List<ChunkSegment> segments;
    private final Map<ChunkView, StoredChunk> chunks = new ConcurrentHashMap<>();
    private final Striped<Lock> derivationLocks = Striped.lazyWeakLock(1 << 16);
    private final MemoryPool pool;
    private volatile long lastUseNanos = System.nanoTime();
    private final BackgroundLoop diskBudgetLoop;

    public ChunkStore(List<ChunkSegment> segments) {
        this.segments = List.copyOf(segments);
        this.pool = new MemoryPool(
                segments.stream().mapToLong(ChunkSegment::getMemoryBudgetBytes).sum());
        // Gives disk space back as blocks grow.
        diskBudgetLoop = BackgroundLoop.startVirtual(
                "disk budget", Duration.ofSeconds(1), () -> segments.forEach(segment -> freeDiskSpace(segment, 0)));
    }

    static ChunkView toWholeView(ChunkId id) {
        return ChunkView.newBuilder().setId(id).build();
    }

    void addChunk(ChunkId id, Readings readings) {
        ChunkContents contents = ChunkContents.fromReadings(pool, readings, readings.describe(OnDuplicate.ERROR));
        enforceMemoryBudget(insertChunk(toWholeView(id), contents, false));
    }

    void addChunk(ChunkId id, FullGrid grid) {
        enforceMemoryBudget(insertChunk(toWholeView(id), ChunkContents.fromGrid(pool, grid), false));
    }

    void addCopy(ChunkId id, ChunkImage image) {
        enforceMemoryBudget(insertChunk(toWholeView(id), ChunkContents.fromImage(pool, image), true));
    }

    /** Keeps the memory pool's reserve full whenever no chunk is in use, until the thread is interrupted. */
    public void maintainMemoryReserve() throws InterruptedException {
        GuardedTask growth = new GuardedTask("memory reserve", () -> {
            do {
                waitUntilIdle();
            } while (pool.growReserve());
        });
        while (true) {
            growth.run();
            Thread.sleep(IDLE_DELAY);
        }
    }

    void waitUntilIdle() throws InterruptedException {
        while (System.nanoTime() - lastUseNanos < IDLE_DELAY.toNanos()) {
            Thread.sleep(IDLE_DELAY);
        }
    }

    boolean containsChunk(ChunkId id) {
        StoredChunk chunk = chunks.get(toWholeView(id));
        return chunk != null && !chunk.isLost();
    }

    boolean isInMemory(ChunkView view) {
        StoredChunk chunk = chunks.get(view);
        return chunk != null && chunk.isInMemory();
    }

    /** Applies {@code reader} to a view, or returns empty if this worker does not hold its chunk. */
    <T> Optional<T> readChunk(ChunkView view, Function<ChunkContents, T> reader) {
        StoredChunk chunk = view.hasSelection() ? findOrDeriveView(view) : chunks.get(view);
        if (chunk == null) {
            return Optional.empty();
        }
        Optional<T> result = chunk.read(pool, reader);
        enforceMemoryBudget(chunk);
        return result;
    }

    ChunkInventory listChunks() {
        ChunkInventory.Builder inventory = ChunkInventory.newBuilder();
        chunks.forEach((view, chunk) -> {
            if (view.hasSelection() || chunk.isLost()) {
                return;
            }
            if (chunk.isCopied()) {
                inventory.addCopiedChunks(view.getId());
            } else {
                inventory.addBuiltChunks(view.getId());
            }
        });
        return inventory.build();
    }

    void dropChunks(Collection<ChunkId> ids) {
        Set<ChunkId> idSet = Set.copyOf(ids);
        dropViews(view -> idSet.contains(view.getId()));
    }

    @Override
    public void close() {
        diskBudgetLoop.stop();
        dropViews(_ -> true);
        pool.close();
    }

    /** Concurrent tasks on one view share its derivation. */
    private @Nullable StoredChunk findOrDeriveView(ChunkView view) {
        Lock lock = derivationLocks.get(view);
        lock.lock();
        try {
            StoredChunk chunk = chunks.get(view);
            return chunk != null && !chunk.isLost()
                    ? chunk
                    : readChunk(toWholeView(view.getId()), whole -> whole.deriveView(pool, view.getSelection()))
                            .map(derived -> insertChunk(view, derived, false))
                            .orElse(null);
        } finally {
            lock.unlock();
        }
    }

    private void dropViews(Predicate<ChunkView> filter) {
        chunks.forEach((view, chunk) -> {
            if (filter.test(view) && chunks.remove(view, chunk)) {
                chunk.drop();
            }
        });
    }

    private StoredChunk insertChunk(ChunkView view, ChunkContents contents, boolean copied) {
        ChunkSegment segment = Collections.min(segments, Comparator.comparingLong(ChunkSegment::getMemoryUsedBytes));
        return chunks.merge(view, new StoredChunk(segment, contents, copied), (existing, added) -> {
            if (existing.isLost()) {
                return added;
            }
            added.drop();
            return existing;
        });
    }

    /** Spares {@code newest} if a fit needs it, so that work advances under any budget. */
    private void enforceMemoryBudget(StoredChunk newest) {
        lastUseNanos = System.nanoTime();
        ChunkSegment segment = newest.getSegment();
        releaseOldestChunks(
                segment,
                chunk -> chunk.isInMemory() && (!chunk.equals(newest) || chunk.getLastUseTick() == 0),
                segment::exceedsMemoryBudget,
                chunk -> {
                    if (!chunk.isOnDisk() && chunk.getLastUseTick() > 0) {
                        freeDiskSpace(segment, chunk.getByteSize());
                    }
                    chunk.evict(segment.hasDiskSpace(chunk.getByteSize()));
                });
    }

    private void freeDiskSpace(ChunkSegment segment, long byteCount) {
        releaseOldestChunks(
                segment, StoredChunk::isOnDisk, () -> !segment.hasDiskSpace(byteCount), StoredChunk::deleteSpillFile);
    }

    private void releaseOldestChunks(
            ChunkSegment segment,
            Predicate<StoredChunk> filter,
            BooleanSupplier isOverBudget,
            Consumer<StoredChunk> release) {
        if (!isOverBudget.getAsBoolean()) {
            return;
        }
        // The ticks are copied first, since readers change them during the sort.
        List<Map.Entry<Long, StoredChunk>> candidates = chunks.values().stream()
                .filter(chunk -> chunk.getSegment().equals(segment) && filter.test(chunk))
                .map(chunk -> Map.entry(chunk.getLastUseTick(), chunk))
                .sorted(Map.Entry.comparingByKey())
                .toList();
        for (int i = 0; i < candidates.size() && isOverBudget.getAsBoolean(); i++) {
            release.accept(candidates.get(i).getValue());
        }
        chunks.values().removeIf(StoredChunk::isLost);
    }
}
