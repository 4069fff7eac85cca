package io.arimadb.coordinator.chunk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that exist, shared by all fits, analysts and table versions whose rows they match. An open series pays for
 * its own chunks. The least recently used of the others are dropped when the memory budget cannot spare their records.
 * Thread-safe.
 */
public final class ChunkRegistry implements AutoCloseable {
    private static final long UNCHECKED = -1;

    private final Catalog catalog;
    private final ListMultimap<Position, Chunk> chunks =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    /** The chunks that no series uses, least recently used first, with the bytes that are reserved for each. */
    private final SequencedMap<Chunk, Long> idleChunks = new LinkedHashMap<>();

    /** For each table that has had chunks, the version at which all were current, or {@link #UNCHECKED}. */
    private final Map<Long, Long> checkedVersionsByTable = new HashMap<>();

    private final MemoryBudget.Reservation reservation;
    private final long maxIdleBytes;
    private long idleBytes;

    /** The forgotten chunks that their holders have yet to drop. */
    private final ListMultimap<Integer, ChunkId> removedIds = ArrayListMultimap.create();

    public ChunkRegistry(Catalog catalog, MemoryBudget budget) {
        this.catalog = catalog;
        reservation = budget.openCacheReservation("(chunks)", "the records of cached chunks", this::evictBytes);
        maxIdleBytes = budget.getMaxShareBytes() / 4;
    }

    /** As {@link #acquireChunks(TableSnapshot, ChunkColumns, List)} for one column. */
    public List<Chunk> acquireChunks(TableSnapshot snapshot, int columnIndex, List<CountedInterval> intervals) {
        return acquireChunks(snapshot, new ChunkColumns(columnIndex, null), intervals);
    }

    /** Returns a chunk with the snapshot's rows for each interval, built or not, and keeps them until released. */
    public synchronized List<Chunk> acquireChunks(
            TableSnapshot snapshot, ChunkColumns columns, List<CountedInterval> intervals) {
        TableSnapshot current = getCurrentTables().getOrDefault(snapshot.id(), snapshot);
        Changes untilSnapshot = new Changes(snapshot);
        Changes untilNow = new Changes(current);
        List<Chunk> acquired = new ArrayList<>();
        for (CountedInterval interval : intervals) {
            Position position = new Position(
                    snapshot.id(),
                    columns,
                    interval.range(),
                    interval.derivation() == null
                            ? ByteString.EMPTY
                            : interval.derivation().digest());
            Chunk chunk = null;
            for (Chunk candidate : chunks.get(position)) {
                // A chunk that was found on a worker needs its series for the comparison of versions.
                if (candidate.derivation == null) {
                    candidate.derivation = interval.derivation();
                }
                if (chunk == null
                        && (candidate.id.getVersion() <= snapshot.version()
                                ? untilSnapshot.isUnchanged(candidate, candidate.validVersion)
                                : candidate.id.getVersion() <= current.version()
                                        && untilNow.isUnchanged(candidate, snapshot.version()))) {
                    chunk = candidate;
                }
            }
            if (chunk == null) {
                chunk = addChunk(position, createChunkId(position, snapshot.version()));
            }
            chunk.derivation = interval.derivation();
            if (interval.derivation() != null && chunk.bootIdsByHolder.isEmpty()) {
                chunk.primaryWorkerId = interval.derivation().findOwnerId().orElse(chunk.primaryWorkerId);
            }
            chunk.storedRowCount = Math.toIntExact(interval.rowCount());
            chunk.useCount++;
            chunk.isRecentlyAcquired = true;
            markAsUsed(chunk);
            acquired.add(chunk);
        }
        evictChunks();
        return acquired;
    }

    public synchronized void releaseChunks(List<Chunk> released) {
        for (Chunk chunk : released) {
            if (--chunk.useCount == 0) {
                markAsIdle(chunk);
            }
        }
        evictChunks();
    }

    @Override
    public synchronized void close() {
        reservation.close();
    }

    /** Records a chunk that a worker received from an earlier driver. One from a lost history is only dropped. */
    synchronized void addHolder(ChunkId id, int workerId, long bootId, boolean isPrimary) {
        if (!catalog.getLocalState().getLineage().includesRecord(id.getIncarnation(), id.getLogIndex())) {
            removedIds.put(workerId, id);
            return;
        }
        Position position = Position.of(id);
        Chunk chunk = chunks.get(position).stream()
                .filter(candidate -> candidate.id.equals(id))
                .findFirst()
                .orElseGet(() -> addChunk(position, id));
        chunk.bootIdsByHolder.put(workerId, bootId);
        if (isPrimary) {
            chunk.primaryWorkerId = workerId;
        }
        if (chunk.useCount == 0) {
            markAsIdle(chunk);
        }
    }

    /** Forgets the unused chunks whose rows have changed or whose table is gone, and returns all forgotten ids by holder. */
    synchronized ListMultimap<Integer, ChunkId> removeOutdatedChunks() {
        Map<Long, TableSnapshot> tables = getCurrentTables();
        if (!checkedVersionsByTable.entrySet().stream()
                .allMatch(entry -> tables.get(entry.getKey()) instanceof TableSnapshot table
                        && table.version() == entry.getValue())) {
            listOutdatedChunks(tables).forEach(this::removeChunk);
        }
        evictChunks();
        ListMultimap<Integer, ChunkId> removed = ArrayListMultimap.create(removedIds);
        removedIds.clear();
        return removed;
    }

    /** Returns the unused chunks whose rows have changed or whose table is gone. */
    private List<Chunk> listOutdatedChunks(Map<Long, TableSnapshot> tables) {
        Map<Long, Changes> changesByTable = Map.copyOf(Maps.transformValues(tables, Changes::new));
        checkedVersionsByTable.keySet().retainAll(tables.keySet());
        checkedVersionsByTable.replaceAll(
                (tableId, _) -> Objects.requireNonNull(tables.get(tableId)).version());
        List<Chunk> outdated = new ArrayList<>();
        for (Chunk chunk : chunks.values()) {
            Changes changes = changesByTable.get(chunk.id.getTableId());
            // The change log is bounded, so each chunk keeps up with it.
            boolean isCurrent = changes != null
                    && chunk.advanceValidVersion(
                            changes.table.version(), version -> changes.isUnchanged(chunk, version));
            if (!isCurrent && chunk.useCount == 0) {
                outdated.add(chunk);
            } else if (!isCurrent) {
                checkedVersionsByTable.put(chunk.id.getTableId(), UNCHECKED);
            }
        }
        return outdated;
    }

    /** Forgets the unused chunks of the tables that another driver has taken over. Their holders keep them. Returns whether there were any. */
    synchronized boolean forgetChunks(LongPredicate isTakenOver) {
        List<Chunk> forgotten = idleChunks.keySet().stream()
                .filter(chunk -> isTakenOver.test(chunk.id.getTableId()))
                .toList();
        forgotten.forEach(this::forgetChunk);
        return !forgotten.isEmpty();
    }

    /** Has all holders of {@code chunk} but the first drop it. */
    synchronized void removeSecondCopies(Chunk chunk, WorkerSet workers) {
        chunk.getHolders(workers).stream().skip(1).forEach(workerId -> {
            chunk.bootIdsByHolder.remove(workerId);
            removedIds.put(workerId, chunk.id);
        });
    }

    /** Returns a live view. The caller holds this registry's lock. */
    Collection<Chunk> getChunks() {
        return chunks.values();
    }

    Map<Long, TableSnapshot> getCurrentTables() {
        return Maps.uniqueIndex(catalog.getLocalState().getTables(), TableSnapshot::id);
    }

    private ChunkId createChunkId(Position position, long version) {
        CatalogPosition namedAt = catalog.getLocalState().getLineage().position();
        return position.columns
                .createId()
                .setIncarnation(namedAt.getIncarnation())
                .setLogIndex(namedAt.getLogIndex())
                .setTableId(position.tableId)
                .setInterval(BlockMessages.toMessage(position.interval))
                .setVersion(version)
                .setDerivationDigest(position.derivationDigest)
                .build();
    }

    private Chunk addChunk(Position position, ChunkId id) {
        Chunk chunk = new Chunk(id);
        List<Chunk> versions = chunks.get(position);
        chunk.primaryWorkerId = versions.isEmpty() ? null : versions.getLast().primaryWorkerId;
        versions.add(chunk);
        checkedVersionsByTable.put(id.getTableId(), UNCHECKED);
        return chunk;
    }

    private void markAsUsed(Chunk chunk) {
        idleBytes -= Objects.requireNonNullElse(idleChunks.remove(chunk), 0L);
    }

    private void markAsIdle(Chunk chunk) {
        markAsUsed(chunk);
        long byteCount = chunk.estimateBytes();
        idleChunks.put(chunk, byteCount);
        idleBytes += byteCount;
    }

    private void evictChunks() {
        evictChunksBeyond(maxIdleBytes);
    }

    private synchronized void evictBytes(long byteCount) {
        evictChunksBeyond(Math.max(0, idleBytes - byteCount));
    }

    private void evictChunksBeyond(long maxBytes) {
        while (idleBytes > maxBytes || !reservation.tryResize(idleBytes)) {
            removeChunk(idleChunks.firstEntry().getKey());
        }
    }

    private void forgetChunk(Chunk chunk) {
        markAsUsed(chunk);
        chunks.remove(Position.of(chunk.id), chunk);
        chunk.isRemoved = true;
    }

    private void removeChunk(Chunk chunk) {
        forgetChunk(chunk);
        // A worker may have built the chunk for a request that was canceled.
        Stream.concat(chunk.bootIdsByHolder.keySet().stream(), Stream.of(chunk.primaryWorkerId, chunk.standbyWorkerId))
                .filter(Objects::nonNull)
                .distinct()
                .forEach(workerId -> removedIds.put(workerId, chunk.id));
    }

    private record Position(long tableId, ChunkColumns columns, KeyRange interval, ByteString derivationDigest) {
        static Position of(ChunkId id) {
            return new Position(
                    id.getTableId(),
                    ChunkColumns.of(id),
                    BlockMessages.fromMessage(id.getInterval()),
                    id.getDerivationDigest());
        }

        /** The aligned keys of intervals differ only in high bits, which the default hash would mostly cancel. */
        @Override
        public int hashCode() {
            return Long.hashCode((interval.firstKey() + tableId) * 0x9E3779B97F4A7C15L);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Position position
                    && tableId == position.tableId
                    && interval.equals(position.interval)
                    && columns.equals(position.columns)
                    && derivationDigest.equals(position.derivationDigest);
        }
    }

    private record Changes(
            TableSnapshot table,
            Map<Long, KeyRangeSet> rangesByVersion,
            Table<Long, TimeRange, RangeMap<Integer, Long>> ordinalsByVersion) {
        Changes(TableSnapshot table) {
            this(table, new HashMap<>(), HashBasedTable.create());
        }

        /** Returns whether no commit after {@code version}, up to the table's version, touched the rows that {@code chunk} reads. */
        boolean isUnchanged(Chunk chunk, long version) {
            if (version >= table.version()) {
                return true;
            }
            if (!chunk.isDerived()) {
                return !rangesByVersion
                        .computeIfAbsent(version, table::getRangesChangedSince)
                        .overlaps(chunk.interval);
            }
            return chunk.derivation instanceof ChunkDerivation derivation
                    && !derivation.readsAny(ordinalsByVersion
                            .row(version)
                            .computeIfAbsent(
                                    derivation.getTimes(),
                                    times -> SeriesRanges.findFirstPartitions(
                                            table.schema().getKeyCodec(),
                                            table.getRangesChangedSince(version, times),
                                            times)));
        }
    }
}
