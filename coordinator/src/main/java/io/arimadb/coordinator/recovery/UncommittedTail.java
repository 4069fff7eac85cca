package io.arimadb.coordinator.recovery;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.storage.BlockId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how much a recovery keeps of the entries that the survivor does not know to be committed. They may have been
 * acknowledged. But a later leader may also have discarded them, and deleted the blocks that they add. See
 * journal/bugs/recovery/recover-uncommitted-tail.md.
 */
public final class UncommittedTail {
    private UncommittedTail() {}

    /**
     * Returns whether {@link #listCandidates} would have to guess. Leaving out an entry may then lose acknowledged rows, and keeping it
     * may list deleted blocks.
     */
    public static boolean needsMoreWorkers(List<CatalogState> states, WorkerSurvey survey) {
        CatalogState last = states.getLast();
        // Without the lineage of a later term, only the absence of a block from all workers shows that it was aborted.
        return !(hasLaterTerm(last, survey) ? survey.isComplete() : survey.hasWitnessQuorum(last))
                && !hasLaterLineage(last, survey)
                && IntStream.range(findCommittedIndex(states, survey), states.size() - 1)
                        .anyMatch(index -> addsBlocks(states.get(index), states.get(index + 1))
                                || removesData(states.get(index), states.get(index + 1)));
    }

    /**
     * Returns the consecutive states from which the recovery may continue. There are several if the workers saw a later leader, and nothing
     * shows whether it kept an entry that {@linkplain Removals removes data}. The operator must then choose.
     *
     * @param states the last one that is known to be committed, and then the state after each later entry
     */
    public static List<CatalogState> listCandidates(List<CatalogState> states, WorkerSurvey survey) {
        CatalogState last = states.getLast();
        boolean hasLaterTerm = hasLaterTerm(last, survey);
        if (!hasLaterTerm && survey.hasWitnessQuorum(last)) {
            return List.of(last);
        }
        int committedIndex = findCommittedIndex(states, survey);
        if (hasLaterTerm) {
            return selectByBlocks(states.subList(committedIndex, states.size()), survey);
        }
        // The blocks that a removal retires are retained for this coordinator, but those that it adds may be gone.
        return List.of(states.get(IntStream.range(committedIndex, states.size() - 1)
                .filter(index -> removesData(states.get(index), states.get(index + 1)))
                .findFirst()
                .orElse(states.size() - 1)));
    }

    /** Returns the one of {@code candidates} that ends at {@code lastIndex}, or throws. */
    public static CatalogState selectCandidate(List<CatalogState> candidates, long lastIndex) {
        return candidates.stream()
                .filter(state -> state.getLogIndex() == lastIndex)
                .findFirst()
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "--last-index is %d, but this catalog can be continued only from log index %d to %d"
                                .formatted(
                                        lastIndex,
                                        candidates.getFirst().getLogIndex(),
                                        candidates.getLast().getLogIndex())));
    }

    private static int findCommittedIndex(List<CatalogState> states, WorkerSurvey survey) {
        return IntStream.range(0, states.size())
                .filter(index ->
                        survey.isCommitted(states.get(index).getLineage().position()))
                .max()
                .orElse(0);
    }

    private static boolean hasLaterTerm(CatalogState last, WorkerSurvey survey) {
        return survey.latestPosition().getTerm() > last.getLineage().position().getTerm();
    }

    /** Returns whether the workers know which of the entries up to {@code last} a later leader kept. */
    private static boolean hasLaterLineage(CatalogState last, WorkerSurvey survey) {
        long lastTerm = last.getLineage().position().getTerm();
        return survey.lineage().position().getTerm() > lastTerm
                && survey.lineage().recoveryTerm() <= lastTerm;
    }

    /** Of the entries that a later leader lacked, only insertions of stored blocks are kept, since that leader may have been rolled back. */
    private static List<CatalogState> selectByBlocks(List<CatalogState> states, WorkerSurvey survey) {
        boolean isDiscarded = hasLaterLineage(states.getLast(), survey);
        long[] missingCounts = states.stream()
                .mapToLong(state -> countMissingRows(state, survey, isDiscarded))
                .toArray();
        // A missing block may also have been committed and later compacted. It ends the log only if it would replace
        // stored rows.
        int lastIndex = IntStream.range(0, states.size() - 1)
                .filter(index -> removesData(states.get(index), states.get(index + 1))
                        && (isDiscarded || missingCounts[index + 1] > missingCounts[index]))
                .findFirst()
                .orElse(states.size() - 1);
        int firstIndex = lastIndex;
        for (int index = lastIndex - 1; index >= 0; index--) {
            // Otherwise the blocks may have moved to a worker that gave no answer.
            long increase = survey.isComplete() || isDiscarded ? missingCounts[index + 1] - missingCounts[index] : 0;
            // New blocks that are stored, or old ones that were released, show that this entry and the earlier ones
            // committed.
            if (increase < 0 || (increase == 0 && addsWrittenBlocks(states.get(index), states.get(index + 1)))) {
                break;
            }
            if (increase > 0) {
                lastIndex = index;
            }
            if (increase > 0 || removesData(states.get(index), states.get(index + 1))) {
                firstIndex = index;
            }
        }
        return states.subList(firstIndex, lastIndex + 1);
    }

    /** Unless {@code countsUnreachable}, a block counts only if one of its replicas has answered. */
    private static long countMissingRows(CatalogState state, WorkerSurvey survey, boolean countsUnreachable) {
        return state.getTables().stream()
                .flatMap(table -> table.getBlocks().stream())
                .filter(block -> !survey.storedBlockIds().contains(block.id())
                        && (countsUnreachable
                                || !Collections.disjoint(state.getReplicas(block.id()), survey.workerIds())))
                .mapToLong(BlockEntry::rowCount)
                .sum();
    }

    private static boolean addsBlocks(CatalogState previous, CatalogState next) {
        return next.getTables().stream()
                .anyMatch(table -> previous.findTable(table.name(), table.id())
                        .map(earlier -> !earlier.blocksById()
                                .keySet()
                                .containsAll(table.blocksById().keySet()))
                        .orElse(!table.getBlocks().isEmpty()));
    }

    /** Unlike {@link #addsBlocks}, ignores the blocks that a rename or a restore takes from {@code previous}, which are stored whether or not it committed. */
    private static boolean addsWrittenBlocks(CatalogState previous, CatalogState next) {
        Set<BlockId> earlierIds = streamBlockIds(previous).collect(Collectors.toSet());
        return streamBlockIds(next).anyMatch(id -> !earlierIds.contains(id) && !previous.isRetired(id));
    }

    private static Stream<BlockId> streamBlockIds(CatalogState state) {
        return state.getTables().stream().flatMap(table -> table.blocksById().keySet().stream());
    }

    private static boolean removesData(CatalogState previous, CatalogState next) {
        return !Removals.describeAll(previous, next).isEmpty();
    }
}
