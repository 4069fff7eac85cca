package io.arimadb.coordinator.fit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.UserIdentity;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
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

    /** An owner can always run this many fits in a size class, so that a single fit never queues behind other owners. */
    static final int GUARANTEED_FITS_PER_OWNER = 4;

    /** No other owner counts with more fits against an owner's first search, which large searches thus cannot delay. */
    private static final int FAIR_SHARE_FIT_COUNT = 12;

    private static final long MAX_SHORT_ROW_COUNT = 2_000_000;
    private static final long MAX_MEDIUM_ROW_COUNT = 500_000_000;

    private final Map<Long, Entry> entriesBySearchId = new TreeMap<>();

    enum SizeClass {
        SHORT,
        MEDIUM,
        LONG
    }

    /** Searches that were running at a crash run one at a time, so that the next crash identifies its cause. */
    record Entry(long searchId, UserIdentity owner, long tableId, long rowCount, int fitCount, boolean isCrashSuspect) {
        private SizeClass getSizeClass() {
            if (rowCount <= MAX_SHORT_ROW_COUNT) {
                return SizeClass.SHORT;
            }
            return rowCount <= MAX_MEDIUM_ROW_COUNT ? SizeClass.MEDIUM : SizeClass.LONG;
        }
    }

    /** The numbers of running fits. */
    static final class Load {
        private final Map<SizeClass, Multiset<UserIdentity>> ownersBySizeClass = new EnumMap<>(SizeClass.class);
        private final Map<Long, Multiset<UserIdentity>> ownersByTableId = new HashMap<>();

        private boolean hasCrashSuspect;

        void addFits(Entry search, int fitCount) {
            hasCrashSuspect |= search.isCrashSuspect();
            getClassFits(search).add(search.owner(), fitCount);
            getTableFits(search).add(search.owner(), fitCount);
        }

        private int getOwnerFitCount(Entry search) {
            return getClassFits(search).count(search.owner());
        }

        private boolean hasCapacityFor(Entry search) {
            if (hasCrashSuspect && search.isCrashSuspect()) {
                return false;
            }
            int ownerFitCount = getOwnerFitCount(search);
            boolean isFirstSearch = ownerFitCount == 0;
            return ownerFitCount + search.fitCount() <= GUARANTEED_FITS_PER_OWNER
                    || (ownerFitCount < MAX_FITS_PER_OWNER_OR_TABLE
                            && countFits(getClassFits(search), isFirstSearch) < MAX_FITS_PER_SIZE_CLASS
                            && countFits(getTableFits(search), isFirstSearch) < MAX_FITS_PER_OWNER_OR_TABLE);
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
