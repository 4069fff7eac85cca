package io.arimadb.common;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps computed values in memory that a {@link MemoryBudget} can spare, and evicts the least recently used. A value that
 * does not fit is computed and not kept, and work that waits for the budget evicts values. Thread-safe.
 */
public final class BudgetedCache implements AutoCloseable {
    /** The key, the entry and the headers of the value's arrays. */
    private static final long ENTRY_BYTES = 512;

    private final MemoryBudget.Reservation reservation;
    private final long maxBytes;
    private final SequencedMap<Object, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private record Entry(Memo<Object> value, long byteCount) {}

    /** The cache has the share of a user of its own. */
    public BudgetedCache(MemoryBudget budget, String purpose, long maxBytes) {
        this.reservation = budget.openCacheReservation("(caches)", purpose, this::evictBytes);
        this.maxBytes = maxBytes;
    }

    /** Concurrent callers with an equal {@code key} share one computation, whose result takes {@code byteCount}. */
    public Object getValue(Object key, long byteCount, Supplier<?> computation) {
        return findEntry(key, byteCount + ENTRY_BYTES).value.get(computation);
    }

    /** As {@link #getValue} with a computed value, without waiting for another caller's computation. */
    public void putValue(Object key, long byteCount, Object value) {
        findEntry(key, byteCount + ENTRY_BYTES).value.setValue(value);
    }

    /** As {@link #putValue}, in place of any value that {@code key} has. */
    public synchronized void replaceValue(Object key, long byteCount, Object value) {
        removeValue(key);
        putValue(key, byteCount, value);
    }

    /** Returns the value of {@code key} if it has been computed and is still kept. */
    public synchronized Optional<Object> findValue(Object key) {
        return Optional.ofNullable(entries.get(key)).flatMap(entry -> entry.value.findValue());
    }

    /** Evicts the values whose keys match {@code filter}. A computation that is running still serves its callers. */
    public synchronized void removeValues(Predicate<Object> filter) {
        entries.keySet().stream().filter(filter).toList().forEach(this::removeValue);
    }

    @Override
    public synchronized void close() {
        entries.clear();
        reservation.close();
    }

    public synchronized void removeValue(Object key) {
        if (entries.remove(key) instanceof Entry entry) {
            reservation.tryResize(reservation.getByteCount() - entry.byteCount);
        }
    }

    private synchronized Entry findEntry(Object key, long byteCount) {
        Entry entry = entries.get(key);
        if (entry == null) {
            entry = new Entry(new Memo<>(), byteCount);
            if (byteCount <= maxBytes && reserveEntry(byteCount)) {
                entries.put(key, entry);
            }
        }
        return entry;
    }

    private boolean reserveEntry(long byteCount) {
        while (reservation.getByteCount() + byteCount > maxBytes
                || !reservation.tryResize(reservation.getByteCount() + byteCount)) {
            if (entries.isEmpty()) {
                return false;
            }
            evictBytes(1);
        }
        return true;
    }

    private synchronized void evictBytes(long byteCount) {
        long evictedBytes = 0;
        while (evictedBytes < byteCount && !entries.isEmpty()) {
            evictedBytes += entries.pollFirstEntry().getValue().byteCount;
        }
        reservation.shrinkTo(reservation.getByteCount() - evictedBytes);
    }
}
