package io.arimadb.worker.fragment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** This worker's spools. They use the part of its disk budget that blocks leave free. Thread-safe. */
final class SpoolStore implements AutoCloseable {
    /** Removes the spools of a coordinator that has failed. A statement that still needs one runs its tasks again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(30);

    private static final int MAX_RELEASED_ID_COUNT = 1000;

    private final List<Path> directories;
    private final LongSupplier freeDiskBytes;
    private final MemoryBudget budget;
    private final Map<String, Spool> spoolsById = new ConcurrentHashMap<>();

    /** A canceled task can outlive the release of its spool, and must not create it again. */
    private final Cache<String, Boolean> releasedIds =
            CacheBuilder.newBuilder().maximumSize(MAX_RELEASED_ID_COUNT).build();

    private final BackgroundLoop expiry;

    /** @param freeDiskBytes returns the disk budget that blocks do not use */
    SpoolStore(List<Path> directories, LongSupplier freeDiskBytes, MemoryBudget budget) {
        this.directories = directories;
        this.freeDiskBytes = freeDiskBytes;
        this.budget = budget;
        expiry = BackgroundLoop.startVirtual("spool expiry", EXPIRY_INTERVAL, this::removeIdleSpools);
        Metrics.gauge("arimadb.spool.bytes", this, SpoolStore::sumBytes);
    }

    /** Returns the spool {@code id}, and creates it if it is missing. */
    synchronized Spool openSpool(String id) {
        if (releasedIds.getIfPresent(id) != null) {
            throw new ArimadbException(ErrorCode.QUERY_CANCELED, "the statement of spool %s has ended".formatted(id));
        }
        return spoolsById.computeIfAbsent(
                id,
                _ -> new Spool(
                        directories.get(Math.floorMod(id.hashCode(), directories.size())),
                        budget.openReservation("(spools)", "a spool")));
    }

    Spool getSpool(String id) {
        Spool spool = spoolsById.get(id);
        if (spool == null) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "spool %s does not exist".formatted(id));
        }
        return spool;
    }

    /** Throws unless the spools can grow by {@code byteCount}, and still leave as much disk space to blocks as they take. */
    void checkDiskSpace(long byteCount) {
        long maxBytes = Math.max(0, freeDiskBytes.getAsLong() / 2);
        if (sumBytes() + byteCount > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.DISK_FULL,
                    "the intermediate rows of statements exceed %d bytes, which is half of a worker's free disk budget; restrict the time range, or add disk space"
                            .formatted(maxBytes));
        }
    }

    synchronized void releaseSpool(String id) {
        releasedIds.put(id, true);
        removeSpool(id);
    }

    private void removeSpool(String id) {
        Optional.ofNullable(spoolsById.remove(id)).ifPresent(Spool::close);
    }

    @Override
    public void close() {
        expiry.stop();
        spoolsById.keySet().forEach(this::removeSpool);
    }

    private long sumBytes() {
        return spoolsById.values().stream().mapToLong(Spool::getByteCount).sum();
    }

    private void removeIdleSpools() {
        spoolsById.forEach((id, spool) -> {
            if (spool.getIdleTime().compareTo(IDLE_TIMEOUT) > 0) {
                removeSpool(id);
            }
        });
    }
}
