package io.arimadb.coordinator.catalog;

import static java.util.Comparator.comparingLong;

import io.arimadb.rpc.proto.StoredUndo;
import io.arimadb.storage.BlockId;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The restore points of all tables. See journal/undo.md.
 *
 * @param pointsByTableId by the table's version, without empty maps
 * @param sinceMicrosByTableId for each existing table, the {@link RestorePoint#sinceMicros} of its next restore point
 * @param startMicros when the cluster began to record removals, which replaces a missing entry of {@code sinceMicrosByTableId}; 0 before that
 */
public record UndoRegistry(
        long retentionMicros,
        PSortedMap<Long, PSortedMap<Long, RestorePoint>> pointsByTableId,
        PSortedMap<Long, Long> sinceMicrosByTableId,
        long startMicros,
        NameHistory names) {
    static final UndoRegistry EMPTY =
            new UndoRegistry(TimeUnit.HOURS.toMicros(24), TreePMap.empty(), TreePMap.empty(), 0, NameHistory.EMPTY);
    static final int MAX_POINTS_PER_TABLE = 100;
    static final int MAX_POINT_COUNT = 2000;

    /** Routine corrections must not displace a mistaken DROP. */
    static final Comparator<RestorePoint> EVICTION_ORDER =
            comparingLong(RestorePoint::removedRowCount).thenComparingLong(RestorePoint::removedMicros);

    public Duration getRetention() {
        return Duration.of(retentionMicros, ChronoUnit.MICROS);
    }

    /** Returns the points in order of table id and version. */
    public Stream<RestorePoint> streamPoints() {
        return pointsByTableId.values().stream().flatMap(points -> points.values().stream());
    }

    /** Returns whether a restore point has the block. */
    public boolean retainsBlock(RetiredBlock block) {
        BlockId blockId = block.id();
        return (block.isShared() ? streamPoints() : getPoints(block.tableId()).values().stream())
                .anyMatch(point -> point.table().blocksById().containsKey(blockId));
    }

    long getSinceMicros(long tableId) {
        return sinceMicrosByTableId.getOrDefault(tableId, startMicros);
    }

    UndoRegistry withRetention(long newRetentionMicros) {
        return new UndoRegistry(newRetentionMicros, pointsByTableId, sinceMicrosByTableId, startMicros, names);
    }

    UndoRegistry withStart(long timeMicros) {
        return new UndoRegistry(retentionMicros, pointsByTableId, sinceMicrosByTableId, timeMicros, names);
    }

    /** Begins the history of names, and that of removals unless it has begun. */
    UndoRegistry startHistory(long timeMicros) {
        return withStart(startMicros == 0 ? timeMicros : startMicros).withNames(names.withStart(timeMicros));
    }

    UndoRegistry withNames(NameHistory newNames) {
        return new UndoRegistry(retentionMicros, pointsByTableId, sinceMicrosByTableId, startMicros, newNames);
    }

    /** {@code transformer} must keep each table's id and version. */
    UndoRegistry transformTables(UnaryOperator<TableSnapshot> transformer) {
        UndoRegistry result = this;
        for (RestorePoint point : streamPoints().toList()) {
            result = result.putPoint(point.withTable(transformer.apply(point.table())));
        }
        return result;
    }

    UndoRegistry withSince(long tableId, long timeMicros) {
        return new UndoRegistry(
                retentionMicros,
                pointsByTableId,
                sinceMicrosByTableId.plus(tableId, timeMicros),
                startMicros,
                names.withoutRename(tableId));
    }

    UndoRegistry withoutSince(long tableId) {
        return new UndoRegistry(
                retentionMicros,
                pointsByTableId,
                sinceMicrosByTableId.minus(tableId),
                startMicros,
                names.withoutRename(tableId));
    }

    /** At a limit, first evicts the earlier point that removed the fewest rows. */
    UndoRegistry addPoint(RestorePoint point) {
        Collection<RestorePoint> siblings = getPoints(point.table().id()).values();
        int pointCount =
                pointsByTableId.values().stream().mapToInt(PSortedMap::size).sum();
        Stream<RestorePoint> candidates = siblings.size() >= MAX_POINTS_PER_TABLE
                ? siblings.stream()
                : pointCount >= MAX_POINT_COUNT ? streamPoints() : Stream.empty();
        return removePoints(candidates.min(EVICTION_ORDER).stream().toList()).putPoint(point);
    }

    UndoRegistry removePoints(List<RestorePoint> points) {
        UndoRegistry result = this;
        for (RestorePoint point : points) {
            result = result.removePoint(point.table().id(), point.table().version());
        }
        return result;
    }

    UndoRegistry removePoint(long tableId, long version) {
        return withPoints(tableId, getPoints(tableId).minus(version));
    }

    /** Encodes everything but the points. */
    StoredUndo toMessage() {
        StoredUndo.Builder message = StoredUndo.newBuilder()
                .setRetentionMicros(retentionMicros)
                .putAllSinceMicrosByTableId(sinceMicrosByTableId)
                .setStartMicros(startMicros);
        return (names.equals(NameHistory.EMPTY) ? message : message.setNames(names.toMessage())).build();
    }

    /** Returns the points of this registry with the other fields of {@code message}. */
    UndoRegistry withFieldsOf(StoredUndo message) {
        return new UndoRegistry(
                message.getRetentionMicros(),
                pointsByTableId,
                TreePMap.from(message.getSinceMicrosByTableIdMap()),
                message.getStartMicros(),
                NameHistory.fromMessage(message.getNames()));
    }

    UndoRegistry putPoint(RestorePoint point) {
        TableSnapshot table = point.table();
        return withPoints(table.id(), getPoints(table.id()).plus(table.version(), point));
    }

    private PSortedMap<Long, RestorePoint> getPoints(long tableId) {
        return pointsByTableId.getOrDefault(tableId, TreePMap.empty());
    }

    private UndoRegistry withPoints(long tableId, PSortedMap<Long, RestorePoint> points) {
        return new UndoRegistry(
                retentionMicros,
                points.isEmpty() ? pointsByTableId.minus(tableId) : pointsByTableId.plus(tableId, points),
                sinceMicrosByTableId,
                startMicros,
                names);
    }
}
