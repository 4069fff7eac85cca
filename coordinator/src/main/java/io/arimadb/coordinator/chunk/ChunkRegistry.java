package io.arimadb.coordinator.chunk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The chunks that exist, shared by all fits, analysts and table versions whose rows they match. Thread-safe. */
public final class ChunkRegistry {
    private final Catalog catalog;
    private final ListMultimap<Position, Chunk> chunks =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    /** The primary workers of outdated chunks. Their replacements inherit them, which keeps a series balanced. */
    private final Map<Position, Integer> formerPrimaries = new HashMap<>();

    private final ListMultimap<Integer, ChunkId> lostHistoryIds = ArrayListMultimap.create();

    public ChunkRegistry(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Returns a chunk with the snapshot's rows for each interval, built or not, and keeps them until released. */
    public synchronized List<Chunk> acquireChunks(
            TableSnapshot snapshot, int columnIndex, List<CountedInterval> intervals) {
        TableSnapshot current = getCurrentTables().getOrDefault(snapshot.id(), snapshot);
        Changes untilSnapshot = new Changes(snapshot);
        Changes untilNow = new Changes(current);
        List<Chunk> acquired = new ArrayList<>();
        for (CountedInterval interval : intervals) {
            Position position = new Position(snapshot.id(), columnIndex, interval.range());
            Chunk chunk = chunks.get(position).stream()
                    .filter(candidate -> candidate.id.getVersion() <= snapshot.version()
                            ? untilSnapshot.isUnchanged(candidate.interval, candidate.validVersion)
                            : candidate.id.getVersion() <= current.version()
                                    && untilNow.isUnchanged(candidate.interval, snapshot.version()))
                    .findFirst()
                    .orElseGet(() -> addChunk(position, createChunkId(position, snapshot.version())));
            chunk.storedRowCount = Math.toIntExact(interval.rowCount());
            chunk.useCount++;
            acquired.add(chunk);
        }
        return acquired;
    }

    public synchronized void releaseChunks(List<Chunk> released) {
        released.forEach(chunk -> chunk.useCount--);
    }

    /** Records a chunk that a worker received from an earlier driver. One from a lost history is only dropped. */
    synchronized void addHolder(ChunkId id, int workerId, long bootId, boolean isPrimary) {
        if (!catalog.getLocalState().getLineage().includesRecord(id.getIncarnation(), id.getLogIndex())) {
            lostHistoryIds.put(workerId, id);
            return;
        }
        Position position =
                new Position(id.getTableId(), id.getColumnIndex(), BlockMessages.fromMessage(id.getInterval()));
        Chunk chunk = chunks.get(position).stream()
                .filter(candidate -> candidate.id.equals(id))
                .findFirst()
                .orElseGet(() -> addChunk(position, id));
        chunk.bootIdsByHolder.put(workerId, bootId);
        if (isPrimary) {
            chunk.primaryWorkerId = workerId;
        }
    }

    /** Forgets the unused chunks whose rows have changed or whose table is gone, and returns their ids by holder. */
    synchronized ListMultimap<Integer, ChunkId> removeOutdatedChunks() {
        Map<Long, Changes> changesByTable = Map.copyOf(Maps.transformValues(getCurrentTables(), Changes::new));
        ListMultimap<Integer, ChunkId> removed = ArrayListMultimap.create(lostHistoryIds);
        lostHistoryIds.clear();
        chunks.entries().removeIf(entry -> {
            Chunk chunk = entry.getValue();
            Changes changes = changesByTable.get(chunk.id.getTableId());
            if (changes != null && changes.isUnchanged(chunk.interval, chunk.validVersion)) {
                // The change log is bounded, so each chunk keeps up with it.
                chunk.validVersion = Math.max(chunk.validVersion, changes.table.version());
                return false;
            }
            if (chunk.useCount > 0 || !chunk.buildsByWorker.isEmpty()) {
                return false;
            }
            if (chunk.primaryWorkerId != null) {
                formerPrimaries.put(entry.getKey(), chunk.primaryWorkerId);
            }
            chunk.bootIdsByHolder.keySet().forEach(workerId -> removed.put(workerId, chunk.id));
            return true;
        });
        formerPrimaries.keySet().removeIf(position -> !changesByTable.containsKey(position.tableId));
        return removed;
    }

    /** Returns a live view. The caller holds this registry's lock. */
    Collection<Chunk> getChunks() {
        return chunks.values();
    }

    private Map<Long, TableSnapshot> getCurrentTables() {
        return Maps.uniqueIndex(catalog.getLocalState().getTables(), TableSnapshot::id);
    }

    private ChunkId createChunkId(Position position, long version) {
        CatalogPosition namedAt = catalog.getLocalState().getLineage().position();
        return ChunkId.newBuilder()
                .setIncarnation(namedAt.getIncarnation())
                .setLogIndex(namedAt.getLogIndex())
                .setTableId(position.tableId)
                .setColumnIndex(position.columnIndex)
                .setInterval(BlockMessages.toMessage(position.interval))
                .setVersion(version)
                .build();
    }

    private Chunk addChunk(Position position, ChunkId id) {
        Chunk chunk = new Chunk(id);
        List<Chunk> versions = chunks.get(position);
        chunk.primaryWorkerId =
                versions.isEmpty() ? formerPrimaries.remove(position) : versions.getLast().primaryWorkerId;
        versions.add(chunk);
        return chunk;
    }

    private record Position(long tableId, int columnIndex, KeyRange interval) {}

    private record Changes(TableSnapshot table, Map<Long, KeyRangeSet> rangesByVersion) {
        Changes(TableSnapshot table) {
            this(table, new HashMap<>());
        }

        /** Returns whether no commit after {@code version}, up to the table's version, touched the interval. */
        boolean isUnchanged(KeyRange interval, long version) {
            return version >= table.version()
                    || !rangesByVersion
                            .computeIfAbsent(version, table::getRangesChangedSince)
                            .overlaps(interval);
        }
    }
}
