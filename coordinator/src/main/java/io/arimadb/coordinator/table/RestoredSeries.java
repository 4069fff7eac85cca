package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.StagedCommits;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.storage.SeriesDictionary;
import java.util.HashMap;
import java.util.Map;

/** The dictionaries of a restore's tables. No statement has a copy of them, so they can be as large as the catalog. Not thread-safe. */
final class RestoredSeries {
    private final TransactionMemory memory;
    private final Map<String, SeriesDictionary> seriesByTable = new HashMap<>();
    private long heapBytes;

    RestoredSeries(TransactionMemory memory) {
        this.memory = memory;
    }

    boolean isEmpty() {
        return seriesByTable.isEmpty();
    }

    boolean hasTable(String tableName) {
        return seriesByTable.containsKey(tableName);
    }

    /** Adds or replaces the dictionary of {@code table}, and reserves its memory. */
    void putSeries(TableSnapshot table) {
        SeriesDictionary earlier = seriesByTable.put(table.name(), table.series());
        heapBytes += table.series().getHeapBytes() - (earlier == null ? 0 : earlier.getHeapBytes());
        memory.reserveRestoredSeries(heapBytes);
    }

    /** Stages the statements of {@code commit} with the dictionaries, and releases those. Their reservation then covers the staged copy. */
    void stageStatements(Catalog catalog, CatalogCommand.CommitTransaction commit) {
        StagedCommits.stageStatements(catalog, commit, seriesByTable);
    }
}
