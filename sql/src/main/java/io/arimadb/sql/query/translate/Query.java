package io.arimadb.sql.query.translate;

import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A translated query: its DuckDB SQL, and the name and value of each result column. */
record Query(String sql, List<Column> columns) {
    /**
     * A named value. Names need not be unique.
     *
     * @param correlatedValue the value for a subquery or a lateral item, or null if it cannot be used there. DuckDB
     *     evaluates those once for equal values, and 1 month equals 30 days, so an interval is passed as text.
     * @param isDeferred whether the query returns the value as {@link DeferredColumns} describes
     */
    record Column(String name, Expr value, @Nullable Expr correlatedValue, boolean isDeferred) {
        Column(String name, Expr value, @Nullable Expr correlatedValue) {
            this(name, value, correlatedValue, /* isDeferred= */ false);
        }

        Column(String name, Expr value) {
            this(name, value, value.type().hasIntervals() ? null : value);
        }

        Expr getCorrelatedValue() {
            if (correlatedValue == null) {
                throw Errors.createUnsupportedError(
                        "a correlated reference to \"%s\", an interval that is a USING column or a grouping key,"
                                .formatted(name));
            }
            return correlatedValue;
        }
    }

    /** Returns the types that an enclosing query sees, in which an untyped value is text. */
    List<SqlType> getTypes() {
        return columns.stream()
                .map(column -> column.value().isUntyped()
                        ? SqlType.of(PgType.TEXT)
                        : column.value().type())
                .toList();
    }

    /** Returns this query with each column converted. The converter also receives the column's index. */
    Query convertColumns(BiFunction<Expr, Integer, Expr> converter) {
        List<String> names = new ArrayList<>();
        List<String> values = new ArrayList<>();
        List<Column> converted = new ArrayList<>();
        for (Column column : columns) {
            String name = "unconverted_" + names.size();
            Expr value = converter.apply(
                    column.value().isUntyped()
                            ? column.value()
                            : Expr.of(name, column.value().type()),
                    names.size());
            names.add(name);
            values.add(value.sql());
            converted.add(new Column(column.name(), value));
        }
        return new Query(
                values.equals(names)
                        ? sql
                        : "SELECT %s FROM (%s) AS unconverted(%s)"
                                .formatted(String.join(", ", values), sql, String.join(", ", names)),
                converted);
    }

    Query castColumns(List<SqlType> types) {
        return convertColumns((column, index) -> CastTranslator.castValue(column, types.get(index)));
    }
}
