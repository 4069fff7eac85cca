package io.arimadb.sql.pgcatalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.expression.SqlLimits;
import io.arimadb.sql.view.Views;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * PostgreSQL's system catalogs and system information functions. They are DuckDB
 * views and macros, defined by the SQL resources of this package over the base views.
 */
public final class PgCatalog {
    /** Precedes PostgreSQL's name in the name of each macro. */
    public static final String PREFIX = "postgres_";

    private static final String CATALOG_FUNCTIONS = readScript("catalog_functions.sql");
    private static final String VIEWS = readScript("pg_catalog.sql") + readScript("information_schema.sql");

    private static final String MACRO_PATTERN = "CREATE MACRO " + PREFIX + "(\\w+)";
    private static final ImmutableSet<String> CATALOG_FUNCTION_NAMES = findNames(CATALOG_FUNCTIONS, MACRO_PATTERN);
    private static final ImmutableSet<String> VIEW_NAMES = findNames(VIEWS, "CREATE (?:VIEW|TABLE) \"([\\w.]+)\"");

    private static final ImmutableSet<String> REGCLASS_FUNCTION_NAMES =
            findNames(CATALOG_FUNCTIONS, MACRO_PATTERN + "\\(requested_relation\\)");

    private PgCatalog() {}

    public static String getSetupScript() {
        return VIEWS + CATALOG_FUNCTIONS;
    }

    public static boolean isSystemSchema(String schema) {
        return schema.equals("pg_catalog") || schema.equals("information_schema");
    }

    /** Returns whether a macro defines {@code functionName}. A macro may expand to a subquery. */
    public static boolean hasFunction(String functionName) {
        return CATALOG_FUNCTION_NAMES.contains(functionName);
    }

    /** Returns whether the only parameter of {@code functionName} is a {@code regclass}. Its macro calls it {@code requested_relation}. */
    public static boolean takesRegclass(String functionName) {
        return REGCLASS_FUNCTION_NAMES.contains(functionName);
    }

    /** Returns DuckDB's name for a catalog relation; {@code schema} is empty if the reference has none. */
    public static Optional<String> findView(String schema, String name) {
        return Optional.of((schema.isEmpty() ? "pg_catalog" : schema) + "." + name)
                .filter(VIEW_NAMES::contains);
    }

    /** Throws unless a new table or view can be called {@code name}. */
    public static void checkTableName(String name) {
        checkRestoredTableName(name);
        if (findView("", name).isPresent() || Views.findView(name).isPresent()) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists as a system view".formatted(name));
        }
    }

    /** As {@link #checkTableName}, but accepts a system view's name, since a backup may be older than that view. */
    public static void checkRestoredTableName(String name) {
        if (name.isEmpty()) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "the table name must not be empty");
        }
        SqlLimits.checkLimit(
                "the byte length of the table name",
                name.getBytes(StandardCharsets.UTF_8).length,
                SqlLimits.MAX_IDENTIFIER_BYTES);
        if (TemporaryNames.isTemporary(name)) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the name \"%s\" is reserved for a temporary table".formatted(name));
        }
    }

    private static ImmutableSet<String> findNames(String script, String pattern) {
        return Pattern.compile(pattern)
                .matcher(script)
                .results()
                .map(match -> match.group(1))
                .collect(ImmutableSet.toImmutableSet());
    }

    private static String readScript(String name) {
        try {
            return Resources.toString(Resources.getResource(PgCatalog.class, name), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
