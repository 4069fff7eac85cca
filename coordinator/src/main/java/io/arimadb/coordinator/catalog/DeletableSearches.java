package io.arimadb.coordinator.catalog;

import com.google.common.collect.Sets;
import io.arimadb.storage.KeyRange;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the searches that a bulk deletion may remove: the finished ones whose fits have no name, and are in no MADlib model table. */
public record DeletableSearches(CatalogState state) {
    /** The time column of MADlib's model and summary tables. Without a series column, its only value is a fit id. */
    public static final String FIT_ID_COLUMN = "_row_id";

    Stream<Search> streamFinishedBefore(long timeMicros) {
        Set<Long> referencedFitIds = Sets.union(
                collectReferencedFitIds(), state.modelNames.streamFitIds().collect(Collectors.toSet()));
        return state.getSearches().stream()
                .filter(search -> search.hasFinishedBefore(timeMicros))
                .filter(search -> search.getFitIds().noneMatch(referencedFitIds::contains));
    }

    Stream<Search> streamExpired(long nowMicros) {
        return state.searchRetentionMicros == 0
                ? Stream.empty()
                : streamFinishedBefore(nowMicros - state.searchRetentionMicros);
    }

    /** Returns the fit ids that {@code table} holds if it is a MADlib model or summary table. */
    static Stream<Long> streamFitIds(TableSnapshot table) {
        return table.schema().getTimeColumn().name().equals(FIT_ID_COLUMN)
                        && !table.schema().hasSeriesColumn()
                ? table.getBlocks().stream()
                        .map(BlockEntry::keyRange)
                        .filter(keys -> keys.firstKey() == keys.lastKey())
                        .map(KeyRange::firstKey)
                : Stream.empty();
    }

    /** Includes the restore points, so that a restored model table forecasts. */
    private Set<Long> collectReferencedFitIds() {
        return Stream.concat(
                        state.getTables().stream(), state.undo.streamPoints().map(RestorePoint::table))
                .flatMap(table -> streamFitIds(table)
                        .filter(fitId -> state.findSearchOfFit(fitId)
                                .filter(table.identity()::canReferTo)
                                .isPresent()))
                .collect(Collectors.toSet());
    }
}
