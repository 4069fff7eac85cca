package io.arimadb.coordinator.fit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Chooses the driver of each table of several chunks. A table keeps its driver, which has its plan, its chunks' locations and
 * its summaries, unless that driver has two more active tables than another. See journal/drivers.md. Not thread-safe.
 */
final class TableRouter {
    /** A table counts towards its driver's load for this long after its last use. */
    static final Duration ACTIVE_PERIOD = Duration.ofMinutes(10);

    /** A search of this many rows leaves the code of its driver compiled. */
    private static final long MIN_HOST_ROW_COUNT = 100_000_000;

    /** A table that is this many times smaller than another adds little to its driver's memory, and is cheap to move. */
    private static final int MIN_HOST_SIZE_RATIO = 8;

    private final int leaderId;
    private final LongSupplier nanoClock;
    private final Map<Long, Integer> driverIdsByTableId;
    private final Map<Long, Long> lastUseNanosByTableId = new HashMap<>();

    private final Map<Long, Long> rowCountsByTableId = new HashMap<>();

    /** Weak keys are compared by identity. */
    private final Map<TableSnapshot, Boolean> isSortedBySnapshot =
            new MapMaker().weakKeys().makeMap();

    /** @param earlierRoutes those of the previous leader, as far as this coordinator received them */
    TableRouter(int leaderId, Map<Long, Integer> earlierRoutes, LongSupplier nanoClock) {
        this.leaderId = leaderId;
        this.nanoClock = nanoClock;
        driverIdsByTableId = new HashMap<>(earlierRoutes);
        earlierRoutes.keySet().forEach(tableId -> lastUseNanosByTableId.put(tableId, nanoClock.getAsLong()));
    }

    /** Returns a live view of the drivers' ids by table id. */
    Map<Long, Integer> getRoutes() {
        return Collections.unmodifiableMap(driverIdsByTableId);
    }

    /**
     * Returns the driver of {@code table}, which is the leader or one of {@code driverIds}. The leader drives an unsorted
     * table, since its searches read the blocks that the leader's clustering has not committed yet. Searches of many series never do.
     *
     * @param mayMove whether the table may leave an available driver for a less loaded one
     */
    int routeTable(TableSnapshot table, Set<Integer> driverIds, boolean mayMove) {
        Integer currentId = driverIdsByTableId.remove(table.id());
        int driverId;
        if (driverIds.isEmpty()
                || !(table.schema().hasSeriesColumn()
                        || isSortedBySnapshot.computeIfAbsent(table, TableRouter::isSorted))) {
            driverId = leaderId;
        } else {
            Multiset<Integer> loads = countActiveTables();
            int leastLoadedId = Collections.min(
                    driverIds,
                    Comparator.<Integer>comparingInt(loads::count)
                            .thenComparing(id -> id == leaderId)
                            .thenComparing(Comparator.naturalOrder()));
            driverId = currentId != null
                            && driverIds.contains(currentId)
                            && (!mayMove || loads.count(currentId) <= loads.count(leastLoadedId))
                    ? currentId
                    : leastLoadedId;
        }
        setRoute(table.id(), driverId);
        rowCountsByTableId.put(table.id(), table.sumStoredRows());
        return driverId;
    }

    /**
     * As {@link #routeTable}, while no search runs. A table that is much smaller than another active one then stays where it is, or joins that
     * one's driver. A coordinator's first searches are slow, so such tables spread only once searches overlap. So do large tables, whose new
     * driver would describe and summarize every chunk again.
     */
    int routeTableWhileIdle(TableSnapshot table, Set<Integer> driverIds) {
        long minRowCount = Math.max(MIN_HOST_ROW_COUNT, MIN_HOST_SIZE_RATIO * table.sumStoredRows());
        Optional<Integer> hostId = rowCountsByTableId.entrySet().stream()
                .filter(entry -> entry.getValue() >= minRowCount && isActive(entry.getKey()))
                .max(Map.Entry.comparingByValue())
                .map(entry -> driverIdsByTableId.get(entry.getKey()));
        hostId.ifPresent(driverId -> driverIdsByTableId.putIfAbsent(table.id(), driverId));
        return routeTable(
                table, driverIds, /* mayMove= */ hostId.isEmpty() && table.sumStoredRows() < MIN_HOST_ROW_COUNT);
    }

    void setRoute(long tableId, int driverId) {
        driverIdsByTableId.put(tableId, driverId);
        lastUseNanosByTableId.put(tableId, nanoClock.getAsLong());
    }

    /** Keeps only the routes of one of {@code tableIds} to one of {@code driverIds}. */
    void retainRoutes(Set<Long> tableIds, Set<Integer> driverIds) {
        driverIdsByTableId.keySet().retainAll(tableIds);
        driverIdsByTableId.values().retainAll(driverIds);
        lastUseNanosByTableId.keySet().retainAll(driverIdsByTableId.keySet());
        rowCountsByTableId.keySet().retainAll(driverIdsByTableId.keySet());
    }

    /** Returns one element for each active table, which is its driver. */
    private Multiset<Integer> countActiveTables() {
        Multiset<Integer> loads = HashMultiset.create();
        driverIdsByTableId.forEach((tableId, driverId) -> {
            if (isActive(tableId)) {
                loads.add(driverId);
            }
        });
        return loads;
    }

    private boolean isActive(long tableId) {
        long nowNanos = nanoClock.getAsLong();
        return nowNanos - lastUseNanosByTableId.getOrDefault(tableId, nowNanos) < ACTIVE_PERIOD.toNanos();
    }

    /** Returns whether blocks with disjoint key ranges hold two thirds of the rows, by weighted interval scheduling. */
    private static boolean isSorted(TableSnapshot table) {
        TreeMap<Long, Long> maxRowCountsByLastKey = new TreeMap<>();
        long maxRowCount = 0;
        for (BlockEntry block : table.getBlocks().stream()
                .sorted(Comparator.comparingLong(entry -> entry.keyRange().lastKey()))
                .toList()) {
            Map.Entry<Long, Long> preceding =
                    maxRowCountsByLastKey.lowerEntry(block.keyRange().firstKey());
            maxRowCount = Math.max(maxRowCount, block.rowCount() + (preceding == null ? 0 : preceding.getValue()));
            maxRowCountsByLastKey.put(block.keyRange().lastKey(), maxRowCount);
        }
        return 3 * maxRowCount >= 2 * table.sumStoredRows();
    }
}
