package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Striped;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkInventory;
import io.arimadb.rpc.proto.ChunkView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A worker's cache of chunks and of the views derived from them. Over budget, it evicts the <i>spare</i> chunks, which no
 * request has used, and then the least recently used. Thread-safe.
 */
public final class ChunkStore implements AutoCloseable {

    /** A request whose chunks exceed the budget replaces this part of it at a time. */
    private static final int WINDOW_DIVISOR = 8;

    private static final double MAX_SPARE_FILL_FRACTION = 0.95;

    private static final int DERIVATION_LOCK_COUNT = 1 << 16;

    private final long budgetBytes;
    private final MemoryPool pool;
    /** In order of eviction. */
    private final SequencedMap<ChunkView, Entry> entries = new LinkedHashMap<>();

    private final Map<ChunkView, Pin> pins = new HashMap<>();
    private final Striped<Lock> derivationLocks = Striped.lazyWeakLock(DERIVATION_LOCK_COUNT);
    private long pinnedBytes;
    private volatile long usedBytes;

    private static final class Entry {
        final ChunkContents contents;
        boolean isSpare = true;
        /** The store's reference, and one for each reader. */
        int referenceCount = 1;

        Entry(ChunkContents contents) {
            this.contents = contents;
        }
    }

    /** {@code byteCount} is an estimate if the view was absent when it was first pinned. */
    private static final class Pin {
        final long byteCount;
        int windowCount;

        Pin(long byteCount) {
            this.byteCount = byteCount;
        }
    }

    /** A prefix of a request's views. Until it is closed, they are not evicted, even those that are added meanwhile. */
    final class Window implements AutoCloseable {
        private final List<ChunkView> pinnedViews = new ArrayList<>();
        private int length;

        int getLength() {
            return length;
        }

        private void pinView(ChunkView view, long byteCount) {
            if (pins.computeIfAbsent(view, _ -> new Pin(byteCount)).windowCount++ == 0) {
                pinnedBytes += byteCount;
            }
            pinnedViews.add(view);
        }

        @Override
        public void close() {
            synchronized (ChunkStore.this) {
                for (ChunkView view : pinnedViews) {
                    Pin pin = requireNonNull(pins.get(view));
                    if (--pin.windowCount == 0) {
                        pins.remove(view);
                        pinnedBytes -= pin.byteCount;
                    }
                }
                enforceBudget();
            }
        }
    }

    public ChunkStore(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.pool = new MemoryPool(budgetBytes);
    }

    static ChunkView toWholeView(ChunkId id) {
        return ChunkView.newBuilder().setId(id).build();
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    void addChunk(ChunkId id, Function<MemoryPool, ChunkContents> factory) {
        addEntry(toWholeView(id), factory.apply(pool));
    }

    void addChunk(ChunkId id, Readings readings) {
        addEntry(toWholeView(id), ChunkContents.fromReadings(pool, readings, readings.describe(OnDuplicate.ERROR)));
    }

    /** Requires distinct keys and finite values. */
    void addChunk(ChunkId id, KeyRuns keys, double[] values) {
        addEntry(
                toWholeView(id),
                ChunkContents.create(pool, keys, values, keys.describeReadings(values[keys.getRowCount() - 1])));
    }

    /**
     * Pins as many of {@code views} as memory allows, and at least one. All that are present count as used first, so a
     * scan that exceeds the budget evicts the chunks that it has passed, and not those that it has yet to read.
     *
     * @param sizeEstimator gives the bytes of an absent chunk, or 0 if it will not be built
     */
    synchronized Window openWindow(List<ChunkView> views, ToLongFunction<ChunkId> sizeEstimator) {
        long presentBytes = 0;
        for (ChunkView view : views) {
            Entry entry = useEntry(entries.containsKey(view) ? view : toWholeView(view.getId()));
            presentBytes += entry == null ? 0 : entry.contents.getByteSize();
        }
        // Half of the unpinned memory is left to concurrent requests.
        long remainingBytes = Math.min(
                Math.max(budgetBytes / WINDOW_DIVISOR, budgetBytes - presentBytes), (budgetBytes - pinnedBytes) / 2);
        Window window = new Window();
        for (ChunkView view : views) {
            List<ChunkView> required = view.hasSelection() && !entries.containsKey(view)
                    ? List.of(toWholeView(view.getId()), view)
                    : List.of(view);
            Entry source = entries.get(required.getFirst());
            long byteCount = source == null ? sizeEstimator.applyAsLong(view.getId()) : source.contents.getByteSize();
            long addedBytes = byteCount
                    * required.stream()
                            .filter(part -> !entries.containsKey(part) && !pins.containsKey(part))
                            .count();
            if (window.length > 0 && addedBytes > Math.max(0, Math.min(remainingBytes, budgetBytes - pinnedBytes))) {
                break;
            }
            remainingBytes -= addedBytes;
            required.forEach(part -> window.pinView(part, byteCount));
            window.length++;
        }
        return window;
    }

    /** Returns whether spare chunks of {@code byteCount} bytes would evict nothing. */
    boolean hasRoomForSpares(long byteCount) {
        return usedBytes + byteCount <= MAX_SPARE_FILL_FRACTION * budgetBytes;
    }

    /** Adds a slab to the memory pool's reserve and returns true, unless the reserve is full. */
    public boolean growMemoryReserve() {
        return pool.growReserve();
    }

    boolean containsChunk(ChunkId id) {
        return isInMemory(toWholeView(id));
    }

    synchronized boolean isInMemory(ChunkView view) {
        return entries.containsKey(view);
    }

    /** Applies {@code reader} to a view, or returns empty if this worker does not hold its chunk. */
    <T> Optional<T> readChunk(ChunkView view, Function<ChunkContents, T> reader) {
        Entry entry = acquireEntry(view);
        if (entry == null && view.hasSelection()) {
            entry = deriveEntry(view);
        }
        if (entry == null) {
            return Optional.empty();
        }
        try {
            return Optional.ofNullable(reader.apply(entry.contents));
        } finally {
            releaseEntry(entry);
        }
    }

    synchronized ChunkInventory listChunks() {
        ChunkInventory.Builder inventory = ChunkInventory.newBuilder();
        entries.forEach((view, entry) -> {
            if (!view.hasSelection()) {
                var _ = entry.isSpare ? inventory.addSpareChunks(view.getId()) : inventory.addBuiltChunks(view.getId());
            }
        });
        return inventory.build();
    }

    void dropChunks(Collection<ChunkId> ids) {
        Set<ChunkId> idSet = Set.copyOf(ids);
        removeEntries(view -> idSet.contains(view.getId()), 0);
    }

    @Override
    public void close() {
        removeEntries(_ -> true, 0);
        pool.close();
    }

    /** A thread that reads the next chunk's history waits for a running derivation instead of repeating it. */
    private @Nullable Entry deriveEntry(ChunkView view) {
        Lock lock = derivationLocks.get(view);
        lock.lock();
        try {
            Entry entry = acquireEntry(view);
            return entry != null
                    ? entry
                    : readChunk(toWholeView(view.getId()), whole -> RegressionChunks.deriveView(pool, whole, view))
                            .map(derived -> addAndAcquireEntry(view, derived))
                            .orElse(null);
        } finally {
            lock.unlock();
        }
    }

    private synchronized void addEntry(ChunkView view, ChunkContents contents) {
        insertEntry(view, contents);
        enforceBudget();
    }

    private synchronized Entry addAndAcquireEntry(ChunkView view, ChunkContents contents) {
        insertEntry(view, contents);
        Entry entry = requireNonNull(acquireEntry(view));
        enforceBudget();
        return entry;
    }

    private synchronized void insertEntry(ChunkView view, ChunkContents contents) {
        if (entries.containsKey(view)) {
            contents.close();
            return;
        }
        entries.putFirst(view, new Entry(contents));
        usedBytes += contents.getByteSize();
        if (pins.containsKey(view)) {
            useEntry(view);
        }
    }

    private synchronized @Nullable Entry useEntry(ChunkView view) {
        Entry entry = entries.get(view);
        if (entry != null) {
            entry.isSpare = false;
            entries.putLast(view, entry);
        }
        return entry;
    }

    private synchronized @Nullable Entry acquireEntry(ChunkView view) {
        Entry entry = useEntry(view);
        if (entry != null) {
            entry.referenceCount++;
        }
        return entry;
    }

    private synchronized void releaseEntry(Entry entry) {
        if (--entry.referenceCount == 0) {
            entry.contents.close();
        }
    }

    private void enforceBudget() {
        removeEntries(view -> !pins.containsKey(view), budgetBytes);
    }

    /** Removes the views that match {@code filter}, in order of eviction, until {@code targetBytes} remain. */
    private synchronized void removeEntries(Predicate<ChunkView> filter, long targetBytes) {
        Iterator<Map.Entry<ChunkView, Entry>> candidates = entries.entrySet().iterator();
        while ((targetBytes == 0 || usedBytes > targetBytes) && candidates.hasNext()) {
            Map.Entry<ChunkView, Entry> candidate = candidates.next();
            if (filter.test(candidate.getKey())) {
                Entry entry = candidate.getValue();
                candidates.remove();
                usedBytes -= entry.contents.getByteSize();
                releaseEntry(entry);
            }
        }
    }
}
