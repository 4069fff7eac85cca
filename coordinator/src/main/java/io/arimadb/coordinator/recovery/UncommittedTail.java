package io.arimadb.coordinator.recovery;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Decides how much a recovery keeps of the entries that the survivor does not know to be committed. They may have been
 * acknowledged. But a later leader may also have discarded them, and deleted the blocks that they add. See
 * journal/bug-recover-uncommitted-tail.md.
 */
public final class UncommittedTail {
    private UncommittedTail() {}

    /** @param states the last one that is known to be committed, and then the state after each later entry */
    public static CatalogState chooseState(List<CatalogState> states, WorkerSurvey survey) {
        CatalogState last = states.getLast();
        if (survey.latestPosition().getTerm() <= last.getLineage().position().getTerm()) {
            return last;
        }
        List<Long> missingCounts =
                states.stream().map(state -> countMissingBlocks(state, survey)).toList();
        long minMissingCount = Collections.min(missingCounts);
        int chosenIndex = missingCounts.lastIndexOf(minMissingCount);
        // Nothing shows that a deletion has committed while its blocks exist and no stored block follows it. It can be
        // repeated.
        for (int index = chosenIndex; index > 0 && !addsBlocks(states.get(index - 1), states.get(index)); index--) {
            if (missingCounts.get(index - 1) == minMissingCount
                    && changesRows(states.get(index - 1), states.get(index))) {
                chosenIndex = index - 1;
            }
        }
        return states.get(chosenIndex);
    }

    /** A block counts only if one of its replicas has answered. */
    private static long countMissingBlocks(CatalogState state, WorkerSurvey survey) {
        return state.getTables().stream()
                .flatMap(table -> table.blocksById().keySet().stream())
                .filter(blockId -> !survey.storedBlockIds().contains(blockId)
                        && !Collections.disjoint(state.getReplicas(blockId), survey.workerIds()))
                .count();
    }

    private static boolean addsBlocks(CatalogState previous, CatalogState next) {
        return next.getTables().stream()
                .anyMatch(table -> findSameTable(previous, table)
                        .map(earlier -> !earlier.blocksById()
                                .keySet()
                                .containsAll(table.blocksById().keySet()))
                        .orElse(!table.getBlocks().isEmpty()));
    }

    private static boolean changesRows(CatalogState previous, CatalogState next) {
        return previous.getTables().stream()
                .anyMatch(table -> findSameTable(next, table)
                        .map(later -> later.version() != table.version())
                        .orElse(true));
    }

    private static Optional<TableSnapshot> findSameTable(CatalogState state, TableSnapshot table) {
        return state.findTable(table.name()).filter(other -> other.id() == table.id());
    }
}
