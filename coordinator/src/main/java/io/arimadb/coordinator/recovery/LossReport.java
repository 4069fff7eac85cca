package io.arimadb.coordinator.recovery;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;

/** Describes what a recovery keeps and loses, for the operator who has to accept it. */
public final class LossReport {
    private LossReport() {}

    /** Returns lines of text. {@code unreadableEntryCount} counts the entries that the survivor's own log has lost. */
    public static List<String> describeLoss(
            CatalogState survivor, CatalogState recovered, long unreadableEntryCount, WorkerSurvey survey) {
        List<String> lines = new ArrayList<>();
        lines.add("Kept: %d tables and %d searches of cluster %s, as of %s."
                .formatted(
                        survivor.getTables().size(),
                        survivor.getSearches().size(),
                        survivor.getClusterId(),
                        describeLastEntry(survivor)));
        if (unreadableEntryCount > 0) {
            lines.add("Lost: the next %d entries of this log, which cannot be read.".formatted(unreadableEntryCount));
        }
        lines.add(
                survivor.getLineage()
                                .includesRecord(
                                        survey.latestPosition().getIncarnation(),
                                        survey.latestPosition().getLogIndex())
                        ? "Unknown: no worker that answered has seen another commit, but workers lag by about a second."
                        : "Lost: all other writes, user changes and searches, at least up to %s."
                                .formatted(CatalogPositions.describePosition(survey.latestPosition())));
        survivor.getTables().forEach(table -> lines.addAll(describeMissingRows(table, survey)));
        long orphanCount = survey.storedBlockIds().stream()
                .filter(blockId -> recovered.getReplicas(blockId).isEmpty() && !recovered.isGarbage(blockId))
                .count();
        if (orphanCount > 0) {
            lines.add("Lost: %d blocks that later transactions wrote. Their files stay on the workers, in no table."
                    .formatted(orphanCount));
        }
        survey.failures().forEach(failure -> lines.add("Unknown: no answer from " + failure));
        survey.copiedIds().stream()
                .sorted()
                .forEach(id -> lines.add(
                        "Unknown: what worker %d saw after its data directory was copied. It counts as no witness."
                                .formatted(id)));
        return lines;
    }

    /** Returns a line for each entry that leads from one of {@link UncommittedTail#listCandidates} to the next. */
    public static List<String> describeUndecidableEntries(List<CatalogState> candidates) {
        List<String> lines = new ArrayList<>();
        for (int index = 1; index < candidates.size(); index++) {
            CatalogState state = candidates.get(index);
            List<String> removals = Removals.describeAll(candidates.get(index - 1), state);
            lines.add("Unknown: whether the entry at %s was committed. It removes %s."
                    .formatted(describeLastEntry(state), removals.isEmpty() ? "nothing" : String.join(", ", removals)));
        }
        return lines;
    }

    private static String describeLastEntry(CatalogState state) {
        CatalogPosition position = state.getLineage().position();
        return position.getIncarnation() == 0 || position.getLogIndex() != state.getLogIndex()
                ? "log index " + state.getLogIndex()
                : CatalogPositions.describePosition(position);
    }

    private static List<String> describeMissingRows(TableSnapshot table, WorkerSurvey survey) {
        List<BlockEntry> missingBlocks = table.getBlocks().stream()
                .filter(block -> !survey.storedBlockIds().contains(block.id()))
                .toList();
        if (missingBlocks.isEmpty()) {
            return List.of();
        }
        List<String> lines = new ArrayList<>();
        lines.add("%s: %d rows of table \"%s\", whose blocks are on no worker that answered. Their time ranges:"
                .formatted(
                        survey.failures().isEmpty() ? "Lost" : "Unknown",
                        missingBlocks.stream().mapToLong(BlockEntry::rowCount).sum(),
                        table.name()));
        ColumnType timeType = table.schema().getTimeColumn().type();
        KeyRangeSet times = new KeyRangeSet(missingBlocks.stream()
                .map(block -> block.decodeTimes(table.schema().getKeyCodec()))
                .map(range -> new KeyRange(range.firstTime(), range.lastTime()))
                .toList());
        for (KeyRange range : times.ranges()) {
            lines.add(
                    "  %s to %s".formatted(timeType.formatKey(range.firstKey()), timeType.formatKey(range.lastKey())));
        }
        return lines;
    }
}
