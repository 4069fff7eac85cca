package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.StoredView;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The mutable parts of the next {@link CatalogState}. A refused command discards its builder. */
final class StateBuilder {
    long logIndex;
    Lineage lineage = Lineage.EMPTY;
    ClusterSettings settings = new ClusterSettings("", 0, 0);
    VersionRegistry versions = VersionRegistry.EMPTY;
    CoordinatorSet coordinators = CoordinatorSet.ORIGINAL;
    PSortedMap<Integer, Session> sessions = TreePMap.empty();
    UserRegistry users = UserRegistry.EMPTY;
    WorkerRegistry workers = WorkerRegistry.EMPTY;
    GroupAssignment groups = GroupAssignment.EMPTY;
    TransactionRegistry transactions = TransactionRegistry.EMPTY;
    PSortedMap<String, TableSnapshot> tables = TreePMap.empty();
    PSortedMap<String, StoredView> views = TreePMap.empty();
    long lastTableId;
    BlockRegistry blocks = BlockRegistry.EMPTY;
    UndoRegistry undo = UndoRegistry.EMPTY;
    SearchRegistry searches = SearchRegistry.createEmpty(0, 0);
    long searchRetentionMicros;
    ModelNames modelNames = ModelNames.EMPTY;

    StateBuilder() {}

    StateBuilder(CatalogState state) {
        logIndex = state.logIndex;
        lineage = state.lineage;
        settings = state.settings;
        versions = state.versions;
        coordinators = state.coordinators;
        sessions = state.sessions;
        users = state.users;
        workers = state.workers;
        groups = state.groups;
        transactions = state.transactions;
        tables = state.tables;
        views = state.views;
        lastTableId = state.lastTableId;
        blocks = state.blocks;
        undo = state.undo;
        searches = state.searches;
        modelNames = state.modelNames;
        searchRetentionMicros = state.searchRetentionMicros;
    }

    /** Returns the table that a command refers to, unless it was dropped or replaced since the command was created. */
    TableSnapshot getTable(String name, long tableId) {
        TableSnapshot table = tables.get(name);
        if (table == null || table.id() != tableId) {
            throw TableStatements.createDropError(name);
        }
        return table;
    }

    void checkNameIsFree(String name) {
        if (tables.containsKey(name) || views.containsKey(name)) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_TABLE,
                    "%s \"%s\" already exists".formatted(views.containsKey(name) ? "view" : "table", name));
        }
    }

    void putView(StoredView view) {
        views = views.plus(view.getName(), view);
    }

    void putTable(TableSnapshot table) {
        tables = tables.plus(table.name(), table);
    }
}
