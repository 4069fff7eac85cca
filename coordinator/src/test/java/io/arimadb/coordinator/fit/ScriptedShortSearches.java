package io.arimadb.coordinator.fit;

import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.series.ShortSearchRunner;
import io.arimadb.model.search.SearchSpec;
import io.arimadb.rpc.proto.FitOutcome;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Takes the tables that were added. A search waits for {@link #finishSearches}, and then fails each order with its index. */
final class ScriptedShortSearches implements ShortSearchRunner {
    private final Set<String> tableNames = ConcurrentHashMap.newKeySet();
    private final List<String> queueKeys = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    void addTable(String name) {
        tableNames.add(name);
    }

    /** Returns a key for each search that has started. */
    List<String> getQueueKeys() {
        return queueKeys;
    }

    void finishSearches() {
        end.complete(true);
    }

    @Override
    public boolean isShort(TableSnapshot table) {
        return tableNames.contains(table.name());
    }

    @Override
    public List<FitOutcome> runSearch(
            SeriesContext context, SearchSpec spec, int valueColumnIndex, List<Integer> orderIndexes) {
        queueKeys.add(context.getQueueKey());
        Blocking.await(end);
        return orderIndexes.stream()
                .map(index -> FitOutcome.newBuilder()
                        .setFitId(index)
                        .setErrorCode(ErrorCode.INVALID_SERIES.name())
                        .setErrorMessage("order " + index)
                        .build())
                .toList();
    }
}
