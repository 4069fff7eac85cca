package io.arimadb.coordinator.fit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which queued search starts next. Short, medium and long tables have separate capacities, so they never wait
 * for one another. Capacity counts running fits, so a search that has only a slow order left takes little of it.
 *
 * <p>Searches whose chunks exceed the workers' memory together would evict each other's on every pass, so a search also
 * waits until its chunks fit beside those of its size class. No search that needs memory overtakes it.
 *
 * <p>A search of over {@link #GUARANTEED_FITS_PER_OWNER} fits that has to wait still starts if its owner runs none in its size class. It is
 * then <i>limited</i> to that many at a time, and stays in the queue until it is admitted in full.
 */
final class SearchQueue {
    static final int MAX_FITS_PER_SIZE_CLASS = 192;
    /** Leaves room for others when one owner submits a burst, or when one table is being sorted or is unreachable. */
    static final int MAX_FITS_PER_OWNER_OR_TABLE = MAX_FITS_PER_SIZE_CLASS / 2;

    /**
     * The capacity of {@link SizeClass#LONG} and of its tables is this many times as large. Their scans queue on the driver, where they
     * share their equal evaluations, which searches that wait here cannot (journal/scan-queue.md).
     */
    private static final int LONG_CAPACITY_FACTOR = 2;

    /** An owner can always run this many fits in a size class, so that a single fit never queues behind other owners. */
    static final int GUARANTEED_FITS_PER_OWNER = 4;

    /** No other owner counts with more fits against an owner's first search, which large searches thus cannot delay. */
    private static final int FAIR_SHARE_FIT_COUNT = 12;

    private static final long MAX_MEDIUM_ROW_COUNT = 500_000_000;

    private final Map<Long, Entry> entriesBySearchId = new TreeMap<>();
    private final Set<Long> limitedSearchIds = new HashSet<>();

    enum SizeClass {
        SHORT,
        MEDIUM,
        LONG
    }

    /** @param fitCount 1 for a search that is one task on a worker */
    record Entry(
            long searchId, UserIdentity owner, long rowCount, ChunkDemand demand, int fitCount, Priority priority) {
        long tableId() {
            return demand.getTableId();
        }

        Entry limitFits() {
            return new Entry(
                    searchId, owner, rowCount, demand, Math.min(fitCount, GUARANTEED_FITS_PER_OWNER), priority);
        }

        SizeClass getSizeClass() {
            if (rowCount <= SeriesSource.MAX_SHORT_ROW_COUNT) {
                return SizeClass.SHORT;
            }
            return rowCount <= MAX_MEDIUM_ROW_COUNT ? SizeClass.MEDIUM : SizeClass.LONG;
        }
    }

    /** The running fits, and the memory of their chunks. */
    static final class Load {
        private final long chunkMemoryBytes;
        private final ListMultimap<SizeClass, RunningEntry> searchesBySizeClass = ArrayListMultimap.create();
        private final Map<SizeClass, Multiset<UserIdentity>> ownersBySizeClass = new EnumMap<>(SizeClass.class);
        private final Map<Long, Multiset<UserIdentity>> ownersByTableId = new HashMap<>();

        private record RunningEntry(Entry entry, boolean isWaitingForWorkers) {}

        Load(long chunkMemoryBytes) {
            this.chunkMemoryBytes = chunkMemoryBytes;
        }

        void addFits(Entry search, int fitCount, boolean isWaitingForWorkers) {
            if (fitCount > 0) {
                searchesBySizeClass.put(search.getSizeClass(), new RunningEntry(search, isWaitingForWorkers));
            }
            getClassFits(search).add(search.owner(), fitCount);
            getTableFits(search).add(search.owner(), fitCount);
        }

        private int getOwnerFitCount(Entry search) {
            return getClassFits(search).count(search.owner());
        }

        private boolean hasCapacityFor(Entry search) {
            int ownerFitCount = getOwnerFitCount(search);
            boolean isFirstSearch = ownerFitCount == 0;
            int factor = search.getSizeClass() == SizeClass.LONG ? LONG_CAPACITY_FACTOR : 1;
            return ownerFitCount + search.fitCount() <= GUARANTEED_FITS_PER_OWNER
                    || (ownerFitCount < MAX_FITS_PER_OWNER_OR_TABLE
                            && countFits(getClassFits(search), isFirstSearch) < factor * MAX_FITS_PER_SIZE_CLASS
                            && countFits(getTableFits(search), isFirstSearch) < factor * MAX_FITS_PER_OWNER_OR_TABLE);
        }

        /** Counts finished fits too, since a search keeps all its chunks until its last fit ends. */
        private boolean isGuaranteedMemory(Entry search) {
            int ownerFitCount = searchesBySizeClass.get(search.getSizeClass()).stream()
                    .map(RunningEntry::entry)
                    .filter(other -> other.owner().equals(search.owner()))
                    .mapToInt(Entry::fitCount)
                    .sum();
            return search.priority() == Priority.INTERACTIVE
                    && ownerFitCount + search.fitCount() <= GUARANTEED_FITS_PER_OWNER;
        }

        /**
         * Two kinds of running search do not count, since they could delay {@code search} without limit: those of other
         * tables that wait for workers, and for an interactive search, later ones that the guarantee may have admitted.
         */
        boolean hasMemoryFor(Entry search) {
            List<ChunkDemand> demands = searchesBySizeClass.get(search.getSizeClass()).stream()
                    .filter(other -> !other.isWaitingForWorkers || other.entry.tableId() == search.tableId())
                    .map(RunningEntry::entry)
                    .filter(other -> search.priority() == Priority.BATCH
                            || other.searchId() < search.searchId()
                            || other.fitCount() > GUARANTEED_FITS_PER_OWNER)
                    .map(Entry::demand)
                    .collect(Collectors.toCollection(ArrayList::new));
            demands.add(search.demand());
            return demands.size() == 1 || ChunkDemand.fitInMemory(demands, chunkMemoryBytes);
        }

        private boolean isTableWaitingForWorkers(Entry search) {
            return searchesBySizeClass.get(search.getSizeClass()).stream()
                    .anyMatch(other -> other.isWaitingForWorkers && other.entry.tableId() == search.tableId());
        }

        private static int countFits(Multiset<UserIdentity> fits, boolean isFirstSearch) {
            return isFirstSearch
                    ? fits.entrySet().stream()
                            .mapToInt(owner -> Math.min(owner.getCount(), FAIR_SHARE_FIT_COUNT))
                            .sum()
                    : fits.size();
        }

        /** Returns one element for each running fit, which is its owner; likewise {@link #getTableFits}. */
        private Multiset<UserIdentity> getClassFits(Entry search) {
            return ownersBySizeClass.computeIfAbsent(search.getSizeClass(), _ -> HashMultiset.create());
        }

        private Multiset<UserIdentity> getTableFits(Entry search) {
            return ownersByTableId.computeIfAbsent(search.tableId(), _ -> HashMultiset.create());
        }
    }

    void addSearch(Entry entry) {
        entriesBySearchId.put(entry.searchId(), entry);
        limitedSearchIds.remove(entry.searchId());
    }

    Optional<Entry> removeSearch(long searchId) {
        limitedSearchIds.remove(searchId);
        return Optional.ofNullable(entriesBySearchId.remove(searchId));
    }

    boolean isLimited(long searchId) {
        return limitedSearchIds.contains(searchId);
    }

    void retainSearches(Set<Long> searchIds) {
        entriesBySearchId.keySet().retainAll(searchIds);
        limitedSearchIds.retainAll(searchIds);
    }

    boolean isEmpty() {
        return entriesBySearchId.isEmpty();
    }

    /** Among the searches with {@code priority} for which there is capacity, removes the oldest one of the owner with the fewest running fits. */
    @Nullable
    Entry pollSearch(Load load, Priority priority) {
        List<Entry> candidates = entriesBySearchId.values().stream()
                .filter(entry -> entry.priority() == priority && load.hasCapacityFor(entry))
                .sorted(Comparator.comparingInt(load::getOwnerFitCount).thenComparingLong(Entry::searchId))
                .toList();
        Set<SizeClass> blockedClasses = EnumSet.noneOf(SizeClass.class);
        for (Entry entry : candidates) {
            if ((!blockedClasses.contains(entry.getSizeClass()) && load.hasMemoryFor(entry))
                    || load.isGuaranteedMemory(entry)) {
                return removeSearch(entry.searchId()).orElseThrow();
            }
            if (!load.isTableWaitingForWorkers(entry)) {
                blockedClasses.add(entry.getSizeClass());
            }
        }
        return null;
    }

    /** Returns the oldest interactive search of an owner who runs none in its size class, and marks it as limited. */
    @Nullable
    Entry limitSearch(Load load) {
        for (Entry entry : entriesBySearchId.values()) {
            if (load.isGuaranteedMemory(entry.limitFits()) && limitedSearchIds.add(entry.searchId())) {
                return entry;
            }
        }
        return null;
    }
}
