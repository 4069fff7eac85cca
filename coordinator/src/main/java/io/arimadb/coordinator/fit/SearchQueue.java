package io.arimadb.coordinator.fit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which queued search starts next. Short, medium and long tables have separate capacities, so they never wait
 * for one another. Capacity counts running fits, so a search that has only a slow order left takes little of it.
 */
final class SearchQueue {
    static final int MAX_FITS_PER_SIZE_CLASS = 192;
    /** Leaves room for others when one owner submits a burst, or when one table is being sorted or is unreachable. */
    static final int MAX_FITS_PER_OWNER_OR_TABLE = MAX_FITS_PER_SIZE_CLASS / 2;

    private static final long MAX_SHORT_ROW_COUNT = 2_000_000;
    private static final long MAX_MEDIUM_ROW_COUNT = 500_000_000;

    private final Map<Long, Entry> entriesBySearchId = new TreeMap<>();

    enum SizeClass {
        SHORT,
        MEDIUM,
        LONG
    }

    record Entry(long searchId, String owner, long tableId, long rowCount) {
        private SizeClass getSizeClass() {
            if (rowCount <= MAX_SHORT_ROW_COUNT) {
                return SizeClass.SHORT;
            }
            return rowCount <= MAX_MEDIUM_ROW_COUNT ? SizeClass.MEDIUM : SizeClass.LONG;
        }

        private Map.Entry<SizeClass, String> getOwnerKey() {
            return Map.entry(getSizeClass(), owner);
        }
    }

    /** The numbers of running fits. */
    static final class Load {
        private final Multiset<SizeClass> bySizeClass = HashMultiset.create();
        private final Multiset<Map.Entry<SizeClass, String>> byOwner = HashMultiset.create();
        private final Multiset<Long> byTableId = HashMultiset.create();

        void addFits(Entry search, int fitCount) {
            bySizeClass.add(search.getSizeClass(), fitCount);
            byOwner.add(search.getOwnerKey(), fitCount);
            byTableId.add(search.tableId(), fitCount);
        }

        private int getOwnerFitCount(Entry search) {
            return byOwner.count(search.getOwnerKey());
        }

        private boolean hasCapacityFor(Entry search) {
            return bySizeClass.count(search.getSizeClass()) < MAX_FITS_PER_SIZE_CLASS
                    && getOwnerFitCount(search) < MAX_FITS_PER_OWNER_OR_TABLE
                    && byTableId.count(search.tableId()) < MAX_FITS_PER_OWNER_OR_TABLE;
        }
    }

    void addSearch(Entry entry) {
        entriesBySearchId.put(entry.searchId(), entry);
    }

    void retainSearches(Set<Long> searchIds) {
        entriesBySearchId.keySet().retainAll(searchIds);
    }

    /** Among the searches for which there is capacity, removes the oldest one of the owner with the fewest running fits. */
    @Nullable
    Entry pollSearch(Load load) {
        return entriesBySearchId.values().stream()
                .filter(load::hasCapacityFor)
                .min(Comparator.comparingInt(load::getOwnerFitCount).thenComparingLong(Entry::searchId))
                .map(entry -> entriesBySearchId.remove(entry.searchId()))
                .orElse(null);
    }
}
