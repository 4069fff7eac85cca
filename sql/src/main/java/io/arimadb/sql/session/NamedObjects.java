package io.arimadb.sql.session;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.TextValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements or portals, within limits. A new unnamed object replaces the previous one. */
public final class NamedObjects<T> {

    /** A driver prepares COMMIT and ROLLBACK under names, and they must not wait. */
    private static final int TINY_OBJECT_BYTES = 32;
    /** A session's first small objects do not wait either. */
    private static final int MAX_UNRESERVED_BYTES = 64 << 10;
    /** An entry of {@link #entries}, with its name. */
    private static final int ENTRY_BYTES = 256;

    /** A short text can have a large plan, as {@code TABLE name} with many columns. */
    private static final int MAX_TINY_HEAP_BYTES = 2 << 10;

    private record Entry<T>(T value, int byteCount, long heapBytes, long reservedBytes, long sequenceNumber) {}

    private final Map<String, Entry<T>> entries = new HashMap<>();
    private final String kind;
    private final ErrorCode duplicateCode;
    private final ErrorCode undefinedCode;
    private final Consumer<T> closer;
    private final MemoryBudget.Reservation reservation;
    private final ToLongFunction<T> sizeMeasurer;
    private long totalByteCount;
    private long totalHeapBytes;
    private long createdCount;

    NamedObjects(
            String kind,
            ErrorCode duplicateCode,
            ErrorCode undefinedCode,
            Consumer<T> closer,
            MemoryBudget.Reservation reservation,
            ToLongFunction<T> sizeMeasurer) {
        this.sizeMeasurer = sizeMeasurer;
        this.reservation = reservation;
        this.kind = kind;
        this.duplicateCode = duplicateCode;
        this.undefinedCode = undefinedCode;
        this.closer = closer;
    }

    public void put(String name, T value, int byteCount) {
        if (name.isEmpty()) {
            // Exempt from the limits, so that a session at a limit can still run DEALLOCATE or CLOSE.
            remove(name);
        } else if (entries.containsKey(name)) {
            throw new ArimadbException(
                    duplicateCode, kind + ' ' + TextValues.quoteForMessage(name) + " already exists");
        } else {
            SqlLimits.checkLimit(
                    kind + " count of the session", entries.size() + 1L, SqlLimits.MAX_SESSION_OBJECT_COUNT);
            SqlLimits.checkLimit(
                    kind + " byte count of the session",
                    totalByteCount + byteCount,
                    SqlLimits.MAX_SESSION_OBJECT_BYTES);
        }
        // A session has only one unnamed object.
        long heapBytes = name.isEmpty() && byteCount <= StatementMemory.SMALL_BYTES
                ? 0
                : ENTRY_BYTES + sizeMeasurer.applyAsLong(value);
        long reservedBytes = isExempt(byteCount, heapBytes) ? 0 : heapBytes;
        if (reservedBytes > 0) {
            reservation.resize(reservation.getByteCount() + reservedBytes, SqlLimits.MEMORY_TIMEOUT);
        }
        entries.put(name, new Entry<>(value, byteCount, heapBytes, reservedBytes, createdCount++));
        totalByteCount += byteCount;
        totalHeapBytes += heapBytes;
    }

    public T get(String name) {
        Entry<T> entry = entries.get(name);
        if (entry == null) {
            throw new ArimadbException(
                    undefinedCode, kind + ' ' + TextValues.quoteForMessage(name) + " does not exist");
        }
        return entry.value();
    }

    /** Returns a copy without the unnamed object. */
    Map<String, T> getNamedValues() {
        return Map.copyOf(Maps.transformValues(Maps.filterKeys(entries, name -> !name.isEmpty()), Entry::value));
    }

    /** Closes the object if it exists. */
    public void remove(String name) {
        Entry<T> entry = entries.remove(name);
        if (entry != null) {
            totalByteCount -= entry.byteCount();
            totalHeapBytes -= entry.heapBytes();
            reservation.shrinkTo(reservation.getByteCount() - entry.reservedBytes());
            closer.accept(entry.value());
        }
    }

    /** Closes the object {@code name}, which must exist, or all objects if {@code name} is null. */
    void removeExistingOrAll(@Nullable String name) {
        if (name == null) {
            clear();
        } else {
            var _ = get(name);
            remove(name);
        }
    }

    void removeIf(String name, Predicate<T> condition) {
        Entry<T> entry = entries.get(name);
        if (entry != null && condition.test(entry.value())) {
            remove(name);
        }
    }

    /** Returns whether an object is small enough that it must not wait. */
    private boolean isExempt(int byteCount, long heapBytes) {
        return (byteCount <= TINY_OBJECT_BYTES && heapBytes <= MAX_TINY_HEAP_BYTES)
                || (byteCount <= StatementMemory.SMALL_BYTES && totalHeapBytes + heapBytes <= MAX_UNRESERVED_BYTES);
    }

    /** Returns an action that closes the objects that are created from now on. */
    Runnable createRestoreAction() {
        long firstSequenceNumber = createdCount;
        return () -> List.copyOf(Maps.filterValues(entries, entry -> entry.sequenceNumber() >= firstSequenceNumber)
                        .keySet())
                .forEach(this::remove);
    }

    void clear() {
        List.copyOf(entries.keySet()).forEach(this::remove);
    }
}
