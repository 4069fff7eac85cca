package io.arimadb.coordinator.series;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.proto.FitOutcome;
import java.util.List;

/** Runs the whole search of a short series as one task. Thread-safe. */
public interface ShortSearchRunner {
    /** Returns whether {@link #runSearch} takes {@code table}. It then is one chunk, so a chunked search gives the same bits. */
    boolean isShort(TableSnapshot table);

    /**
     * Returns an outcome for each of {@code orderIndexes}, which is its fit id. Interruption cancels the search.
     *
     * @param context the caller keeps its snapshot pinned
     * @throws ArimadbException if no worker has run the search within the wait timeout of {@code context}
     */
    List<FitOutcome> runSearch(
            SeriesContext context, SearchSpec spec, int valueColumnIndex, List<Integer> orderIndexes);
}
