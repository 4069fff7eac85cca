package io.arimadb.sql.query.relation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.sql.query.QueryContext;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a {@link SqlFunction} reads and changes, which decides the transactions that may call it.
 *
 * @param changesState whether the function creates a table, or changes a search or the cluster
 * @param sourceTableFinder returns the table whose committed rows a call reads, if any
 */
public record FunctionAccess(boolean changesState, Function<FunctionCall, Optional<String>> sourceTableFinder) {
    /** Reads at most the catalog. */
    public static final FunctionAccess READS_CATALOG = new FunctionAccess(false, _ -> Optional.empty());

    /** Changes state, and reads no committed rows. */
    public static final FunctionAccess CHANGES_STATE = new FunctionAccess(true, _ -> Optional.empty());

    /** Returns this access for a function that also reads the committed rows of one table in every call. */
    public FunctionAccess withSourceTable(Function<FunctionCall, String> tableNameGetter) {
        return new FunctionAccess(changesState, tableNameGetter.andThen(Optional::of));
    }

    /** Throws unless the session's transaction allows {@code call}. */
    public void checkCall(String functionName, FunctionCall call) {
        QueryContext context = call.scope().getContext();
        // A search or forecast reads the newest rows and models, not the transaction's snapshot.
        if (context.isRepeatableRead()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "%s is not supported in REPEATABLE READ; use READ COMMITTED".formatted(functionName));
        }
        if (changesState && "on".equals(context.getSettings().get("transaction_read_only"))) {
            throw new ArimadbException(
                    ErrorCode.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute %s in a read-only transaction".formatted(functionName));
        }
        sourceTableFinder.apply(call).ifPresent(tableName -> {
            checkCommitted(functionName, call, tableName);
            checkTimeColumn(functionName, call, tableName);
        });
    }

    /** Only a refusal waits for the latest catalog. */
    private static void checkTimeColumn(String functionName, FunctionCall call, String tableName) {
        Catalog catalog = call.scope().getCoordinator().getCatalog();
        Predicate<CatalogState> isLookup = state -> state.findTable(tableName)
                .filter(table -> !table.schema().hasTimeColumn())
                .isPresent();
        if (isLookup.test(catalog.getLocalState()) && isLookup.test(catalog.read())) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "table \"%s\" has no time column, which %s needs".formatted(tableName, functionName));
        }
    }

    /** Throws if the session's transaction has changed a table whose committed rows {@code call} reads. */
    public static void checkCommitted(String functionName, FunctionCall call, String tableName) {
        call.scope().checkCommitted(functionName, tableName);
    }
}
