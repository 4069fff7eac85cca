package io.arimadb.sql.query.translate;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The names that a FROM clause provides.
 *
 * @param columns what {@code *} and unqualified names refer to; a join merges its USING columns here
 */
record Namespace(Map<String, List<Query.Column>> relations, List<Query.Column> columns) {
    static final Namespace EMPTY = new Namespace(Map.of(), List.of());

    Namespace combineWith(Namespace other) {
        Map<String, List<Query.Column>> combined = new HashMap<>(relations);
        other.relations.forEach((name, relation) -> Errors.checkSyntax(
                combined.put(name, relation) == null, "table name \"%s\" specified more than once".formatted(name)));
        return new Namespace(
                combined,
                Stream.concat(columns.stream(), other.columns.stream()).toList());
    }

    Namespace mapColumns(UnaryOperator<Query.Column> mapper) {
        return new Namespace(
                Map.copyOf(Maps.transformValues(
                        relations, relation -> relation.stream().map(mapper).toList())),
                columns.stream().map(mapper).toList());
    }

    boolean hasColumn(String name) {
        return columns.stream().anyMatch(column -> column.name().equals(name));
    }

    /** Returns the column called {@code name}, or throws if several different ones are. */
    static Optional<Expr> findColumn(List<Query.Column> columns, String name) {
        return findColumn(columns, name, Query.Column::value);
    }

    static Optional<Expr> findColumn(
            List<Query.Column> columns, String name, Function<Query.Column, Expr> valueGetter) {
        List<Expr> matches = columns.stream()
                .filter(column -> column.name().equals(name))
                .map(valueGetter)
                .toList();
        if (matches.stream().map(Expr::sql).distinct().count() > 1) {
            throw new ArimadbException(
                    ErrorCode.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous".formatted(name));
        }
        return matches.stream().findFirst();
    }
}
