package io.arimadb.sql.query.translate;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names visible at one point of a statement.
 *
 * @param parent the scope of the enclosing query
 * @param frameBounds null outside a SELECT
 * @param depth the number of enclosing queries, which keeps the generated table aliases apart
 * @param withClause that of the innermost query that is not repeated
 * @param isRepeated whether the query may be evaluated for each outer row or each iteration of a recursion
 */
record Scope(
        Environment environment,
        @Nullable Scope parent,
        int depth,
        Map<String, Query> commonTables,
        Namespace names,
        @Nullable FrameBounds frameBounds,
        WithClause withClause,
        VolatileSubqueries volatileSubqueries,
        boolean isRepeated) {
    /** @param definitionsByName the SQL after each name's AS, which grows while the query at {@code depth} is translated */
    record WithClause(int depth, Map<String, String> definitionsByName) {
        WithClause(int depth) {
            this(depth, new LinkedHashMap<>());
        }
    }

    /** Starts a translation, which ends the previous one. */
    static Scope createRoot(Environment environment) {
        environment.getMemory().setTranslatedLength(0);
        return new Scope(
                environment,
                null,
                0,
                Map.of(),
                Namespace.EMPTY,
                null,
                new WithClause(0),
                new VolatileSubqueries(),
                false);
    }

    Scope createChild() {
        return new Scope(
                environment,
                this,
                depth + 1,
                commonTables,
                Namespace.EMPTY,
                null,
                isRepeated ? withClause : new WithClause(depth + 1),
                volatileSubqueries,
                isRepeated);
    }

    /** Returns this scope as the parent of a repeated query. */
    Scope withRepetition() {
        return new Scope(
                environment, parent, depth, commonTables, names, frameBounds, withClause, volatileSubqueries, true);
    }

    /** Returns whether the query around this one is repeated too. */
    boolean isInRepeatedQuery() {
        return parent != null && parent.parent != null && parent.parent.isRepeated;
    }

    Scope withNames(Namespace newNames) {
        return new Scope(
                environment,
                parent,
                depth,
                commonTables,
                newNames,
                frameBounds,
                withClause,
                volatileSubqueries,
                isRepeated);
    }

    Scope withFrameBounds(FrameBounds newBounds) {
        return new Scope(
                environment, parent, depth, commonTables, names, newBounds, withClause, volatileSubqueries, isRepeated);
    }

    Scope withCommonTable(String name, Query query) {
        Map<String, Query> extended = new HashMap<>(commonTables);
        extended.put(name, query);
        return new Scope(
                environment, parent, depth, extended, names, frameBounds, withClause, volatileSubqueries, isRepeated);
    }

    /** Returns whether {@code name} is a common table that {@link #withClause} cannot read. */
    @SuppressWarnings("ReferenceEquality") // Two definitions can have equal text.
    boolean isNestedCommonTable(String name) {
        return streamScopes()
                .anyMatch(scope ->
                        scope.depth == withClause.depth() && scope.commonTables.get(name) != commonTables.get(name));
    }

    /** Resolves {@code column} or {@code table.column} in the innermost query that has it. */
    Expr resolveColumn(List<String> path) {
        String name = path.getLast();
        if (path.size() > 1) {
            String relationName = String.join(".", path.subList(0, path.size() - 1));
            List<Query.Column> columns = resolveRelation(relationName);
            return Namespace.findColumn(
                            columns, name, getValueGetter(names.relations().containsKey(relationName)))
                    .orElseThrow(() -> createColumnError(String.join(".", path), name, columns));
        }
        return streamScopes()
                .flatMap(scope ->
                        Namespace.findColumn(scope.names.columns(), name, getValueGetter(scope.depth == depth))
                                .stream())
                .findFirst()
                .orElseThrow(() -> names.relations().containsKey(name)
                        ? Errors.createUnsupportedError("a whole row as a value")
                        : createColumnError('"' + name + '"', name, names.columns()));
    }

    /** Returns the columns of {@code relationName.*}. */
    List<Query.Column> resolveStar(String relationName) {
        Function<Query.Column, Expr> valueGetter =
                getValueGetter(names.relations().containsKey(relationName));
        return resolveRelation(relationName).stream()
                .map(column -> new Query.Column(column.name(), valueGetter.apply(column)))
                .toList();
    }

    private List<Query.Column> resolveRelation(String name) {
        return streamScopes()
                .flatMap(scope -> Stream.ofNullable(scope.names.relations().get(name)))
                .findFirst()
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNDEFINED_TABLE, "missing FROM-clause entry for table \"%s\"".formatted(name)));
    }

    private static Function<Query.Column, Expr> getValueGetter(boolean isOwnColumn) {
        return isOwnColumn ? Query.Column::value : Query.Column::getCorrelatedValue;
    }

    private Stream<Scope> streamScopes() {
        return Stream.concat(Stream.of(this), Stream.ofNullable(parent).flatMap(Scope::streamScopes));
    }

    private static ArimadbException createColumnError(String reference, String name, List<Query.Column> candidates) {
        String hint = candidates.stream()
                .map(Query.Column::name)
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .map(similar -> "; write " + SqlQuoting.quoteIdentifier(similar))
                .orElse("");
        return new ArimadbException(
                ErrorCode.UNDEFINED_COLUMN, "column %s does not exist%s".formatted(reference, hint));
    }
}
