package io.arimadb.sql.query.relation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.sql.query.QueryContext;

/**
 * A name of a table or view, as a statement or a function's argument gives it.
 *
 * @param isQualified whether it has the schema {@code public}, and so never means a temporary table
 */
public record TableName(String name, boolean isQualified) {
    private static final String SCHEMA_PREFIX = "public.";

    /** Reads the argument {@code text}, in which {@code public.} is a schema unless a table has the whole text as its name. */
    public static TableName parseArgument(String text, QueryContext context) {
        return text.startsWith(SCHEMA_PREFIX) && !context.getTransaction().hasTable(text)
                ? new TableName(text.substring(SCHEMA_PREFIX.length()), /* isQualified= */ true)
                : new TableName(text, /* isQualified= */ false);
    }

    /** Returns this name as part of a view's query, which means the same table in every session. */
    public TableName qualifyForView() {
        checkPermanent(name);
        return new TableName(name, /* isQualified= */ true);
    }

    /** Throws if {@code catalogName}, which a view reads, is a temporary table of any session. */
    public static void checkPermanent(String catalogName) {
        if (TemporaryNames.isTemporary(catalogName)) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_TABLE,
                    "a view cannot read temporary table \"%s\"; name a permanent table with the schema public"
                            .formatted(TemporaryNames.removePrefix(catalogName)));
        }
    }

    public String resolveCatalogName(QueryContext context) {
        return isQualified ? name : context.resolveTableName(name);
    }
}
