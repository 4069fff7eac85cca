package io.arimadb.sql.query.relation;

import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import java.util.Optional;

/**
 * A parameter of a {@link SqlFunction}. Passing NULL for an optional parameter selects its default.
 *
 * @param isIdentifier whether the argument has the syntax of a name in SQL, which the function parses and resolves itself
 */
public record Parameter(String name, PgType type, boolean isRequired, boolean isIdentifier) {
    public static Parameter createIdentifier(String name) {
        return new Parameter(name, PgType.TEXT, /* isRequired= */ true, /* isIdentifier= */ true);
    }

    public static Parameter createRequired(String name, PgType type) {
        return new Parameter(name, type, /* isRequired= */ true, /* isIdentifier= */ false);
    }

    public static Parameter createOptional(String name, PgType type) {
        return new Parameter(name, type, /* isRequired= */ false, /* isIdentifier= */ false);
    }

    /** Returns the table that the argument {@code value} names, if it names one. */
    public Optional<TableName> findTableName(Object value, QueryContext context) {
        // Functions create and restore only permanent tables.
        boolean isPermanent = name.equals("output_table") || name.equals("table_name");
        if (isIdentifier || !(isPermanent || name.endsWith("_table")) || !(value instanceof String text)) {
            return Optional.empty();
        }
        TableName tableName = TableName.parseArgument(text, context);
        return Optional.of(new TableName(tableName.name(), isPermanent || tableName.isQualified()));
    }
}
