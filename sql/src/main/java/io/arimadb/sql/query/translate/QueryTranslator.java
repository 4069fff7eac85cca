package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.syntax.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Translates a query in PostgreSQL's dialect to DuckDB SQL with the same result. It resolves every name, type and
 * overload by PostgreSQL's rules and spells out each conversion, so DuckDB only plans and executes.
 */
public final class QueryTranslator {
    /** DuckDB SQL, and the columns of its result as the client sees them. */
    public record Translation(String sql, List<ResultColumn> columns) {}

    private QueryTranslator() {}

    /** Translates {@code statement}, whose table references must be resolved and whose columns must have aliases. */
    public static Translation translateStatement(Node statement, Environment environment) {
        Query query = translateQuery(statement, Scope.createRoot(environment));
        boolean needsConversion =
                query.getTypes().stream().anyMatch(type -> type.hasTimeText() || !type.equals(type.getDisplayType()));
        Query displayed = needsConversion
                ? query.convertColumns((column, _) -> CastTranslator.castForDisplay(TimeTexts.removeSortKey(column)))
                : query;
        return new Translation(displayed.sql(), describeResult(query));
    }

    /** Gives each result column that is an untyped parameter its element of {@code targetTypes}. Returns those types by parameter number. */
    public static SetMultimap<Integer, PgType> translateAssignments(
            Node statement, List<PgType> targetTypes, Environment environment) {
        SetMultimap<Integer, PgType> typesByParameter = LinkedHashMultimap.create();
        var _ = translateQuery(statement, Scope.createRoot(environment)).convertColumns((column, index) -> {
            OptionalInt number = Literals.findUntypedParameter(column);
            if (number.isPresent() && index < targetTypes.size()) {
                typesByParameter.put(number.getAsInt(), targetTypes.get(index));
                return CastTranslator.castValue(column, SqlType.of(targetTypes.get(index)));
            }
            return column;
        });
        return typesByParameter;
    }

    private static List<ResultColumn> describeResult(Query query) {
        List<ResultColumn> columns = new ArrayList<>();
        for (Query.Column column : query.columns()) {
            if (column.value().getPgType() == PgType.RECORD) {
                throw Errors.createUnsupportedError("a record in result column \"%s\"".formatted(column.name()));
            }
            SqlType type = column.value().type().getDisplayType();
            columns.add(new ResultColumn(column.name(), type.getResultType(), getResultKind(type)));
        }
        return List.copyOf(columns);
    }

    private static ResultColumn.Kind getResultKind(SqlType type) {
        if (type.isTimeText()) {
            return type.isMixedTimeText() ? ResultColumn.Kind.MIXED_TIME_TEXT : ResultColumn.Kind.TIME_TEXT;
        }
        if (SqlType.OBJECT_NAMES.containsValue(type)) {
            return ResultColumn.Kind.OBJECT_NAME;
        }
        return type.equals(SqlType.STORED_NUMERIC) ? ResultColumn.Kind.STORED_NUMERIC : ResultColumn.Kind.PLAIN;
    }

    static Query translateQuery(Node node, Scope outerScope) {
        Scope scope = outerScope.createChild();
        Map<String, String> definitions =
                scope.isRepeated() ? new LinkedHashMap<>() : scope.withClause().definitionsByName();
        boolean isRecursive = false;
        for (Node commonTable : node.getNode("cte_map").getNodes("map")) {
            Node definition = commonTable.getNode("value");
            Node body = definition.getNode("query_node");
            Query query = translateCommonTable(body, definition.getTexts("aliases"), scope);
            isRecursive |= body.hasType("RECURSIVE_CTE_NODE");
            // An inlined definition would call a volatile function once for each use.
            boolean isMaterialized = definition.getText("materialized").endsWith("ALWAYS")
                    || body.containsMatch(BuiltInFunctions::isVolatile);
            definitions.put(
                    SqlQuoting.quoteIdentifier(commonTable.getText("key")),
                    "%s(%s)".formatted(isMaterialized ? "MATERIALIZED " : "", query.sql()));
            scope = scope.withCommonTable(commonTable.getText("key"), query);
        }
        Query body = switch (node.getText("type")) {
            case "SELECT_NODE" -> SelectTranslator.translateSelect(node, scope);
            case "RECURSIVE_CTE_NODE" -> translateRecursion(node, scope);
            default -> translateSetOperation(node, scope);
        };
        return definitions.isEmpty()
                ? body
                : new Query(
                        (isRecursive ? "WITH RECURSIVE " : "WITH ")
                                + Joiner.on(", ").withKeyValueSeparator(" AS ").join(definitions) + " " + body.sql(),
                        body.columns());
    }

    private static Query translateCommonTable(Node body, List<String> columnNames, Scope scope) {
        return scope.volatileSubqueries()
                .translateReused(body, scope, () -> renameColumns(translateQuery(body, scope), columnNames));
    }

    /** Gives {@code names} to the leading columns. */
    static Query renameColumns(Query query, List<String> names) {
        List<Query.Column> columns = new ArrayList<>(query.columns());
        Errors.checkSyntax(
                names.size() <= columns.size(),
                "%d column names are given for %d columns".formatted(names.size(), columns.size()));
        for (int index = 0; index < names.size(); index++) {
            Query.Column column = columns.get(index);
            columns.set(
                    index,
                    new Query.Column(names.get(index), column.value(), column.correlatedValue(), column.isDeferred()));
        }
        return new Query(query.sql(), columns);
    }

    /** Reports the untyped parameters in {@code row}, whose values are converted to {@code columnTypes}. */
    static void reportResultParameters(List<Expr> row, List<SqlType> columnTypes, Scope scope) {
        for (int index = 0; index < row.size(); index++) {
            PgType columnType = columnTypes.get(index).pgType();
            Literals.findUntypedParameter(row.get(index))
                    .ifPresent(number -> scope.environment().addResultParameter(number, columnType));
        }
    }

    static String formatSelectList(List<Query.Column> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).value().sql() + " AS result_" + index)
                .collect(joining(", "));
    }

    private static Query translateSetOperation(Node node, Scope scope) {
        String operation = node.getText("setop_type");
        List<Query> operands = node.getNodes("children").stream()
                .map(child -> translateQuery(child, scope))
                .toList();
        List<Query> branches = operation.equals("UNION")
                ? operands
                : operands.stream()
                        .map(branch -> removeUnmatchableRows(branch, operands.getFirst()))
                        .toList();
        List<SqlType> types = findCommonTypes(branches, operation).stream()
                .map(type -> scope.depth() == 1 ? type.getDisplayType() : type)
                .toList();
        branches.forEach(
                branch -> reportResultParameters(Lists.transform(branch.columns(), Query.Column::value), types, scope));
        // The SQL of each column is its position, which is how the ORDER BY clause must refer to it.
        List<Query.Column> columns = IntStream.range(0, types.size())
                .mapToObj(index -> new Query.Column(
                        branches.getFirst().columns().get(index).name(),
                        Expr.of(Integer.toString(index + 1), types.get(index))))
                .toList();
        String sql = branches.stream()
                .map(branch -> branch.convertColumns((column, index) -> StoredNumerics.castToCommonType(
                        operation.equals("UNION")
                                ? column
                                : ComputedNumerics.convertEqualityOperand(column, Expr.of("", types.get(index))),
                        types.get(index),
                        listValues(branches, index))))
                .map(branch -> "(" + branch.sql() + ")")
                .collect(joining(" " + operation + (node.isTrue("setop_all") ? " ALL " : " ")));
        return new Query(
                sql + SelectTranslator.translateOrderAndLimit(node, columns, scope, /* allowsExpressions= */ false),
                columns);
    }

    /**
     * No type holds all stored numerics and all long integers. INTERSECT and EXCEPT return rows of {@code first}, so such a column of
     * {@code branch} is converted to its type, without the rows that have no value in it.
     */
    private static Query removeUnmatchableRows(Query branch, Query first) {
        List<String> conditions = new ArrayList<>();
        Query converted = branch.convertColumns((column, index) -> {
            if (index >= first.columns().size()
                    || !StoredNumerics.isMixedWithInteger(
                            first.columns().get(index).value(),
                            branch.columns().get(index).value())) {
                return column;
            }
            Expr value = StoredNumerics.convertIfRepresentable(column);
            conditions.add("(%s IS NULL OR %s IS NOT NULL)".formatted(column.sql(), value.sql()));
            return value;
        });
        return conditions.isEmpty()
                ? branch
                : new Query(converted.sql() + " WHERE " + String.join(" AND ", conditions), converted.columns());
    }

    private static List<Expr> listValues(List<Query> branches, int columnIndex) {
        return Lists.transform(
                branches, branch -> branch.columns().get(columnIndex).value());
    }

    private static List<SqlType> findCommonTypes(List<Query> branches, String operation) {
        int columnCount = branches.getFirst().columns().size();
        Errors.checkSyntax(
                branches.stream().allMatch(branch -> branch.columns().size() == columnCount),
                "each %s query must have the same number of columns".formatted(operation));
        return IntStream.range(0, columnCount)
                .mapToObj(index -> Coercions.getCommonType(listValues(branches, index), operation))
                .toList();
    }

    /** The first term fixes the column types. A numeric becomes a double, since its scale can grow in each iteration. */
    private static Query translateRecursion(Node node, Scope scope) {
        Query first = translateQuery(node.getNode("left"), scope);
        List<SqlType> types = Lists.transform(first.getTypes(), SqlType::getWidestType);
        Query anchor = renameColumns(first.castColumns(types), node.getTexts("aliases"));
        scope.volatileSubqueries().addRecursion(anchor, scope.depth());
        Query step = scope.volatileSubqueries()
                .translateRepeated(
                        scope,
                        () -> translateQuery(
                                node.getNode("right"),
                                scope.withCommonTable(node.getText("cte_name"), anchor)
                                        .withRepetition()));
        Node stepNode = node.getNode("right");
        boolean isRecursive = stepNode.findNode("from_table")
                .filter(from -> ExpressionTranslator.containsOutsideSubqueries(
                        from, table -> table.getText("table_name").equals(node.getText("cte_name"))))
                .isPresent();
        Errors.checkSyntax(
                !isRecursive
                        || stepNode.getChildren("cte_map", "from_table").stream()
                                .noneMatch(clause -> ExpressionTranslator.containsOutsideSubqueries(
                                        clause, BuiltInFunctions::isAggregate)),
                "aggregate functions are not allowed in a recursive query's recursive term");
        List<SqlType> commonTypes = findCommonTypes(List.of(anchor, step), "UNION");
        if (!Lists.transform(commonTypes, SqlType::pgType).equals(Lists.transform(types, SqlType::pgType))) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "a recursive query has the types %s in its first term but %s overall; cast the first term"
                            .formatted(types, commonTypes));
        }
        return new Query(
                "(%s) UNION %s(%s)"
                        .formatted(
                                anchor.sql(),
                                node.isTrue("union_all") ? "ALL " : "",
                                step.castColumns(types).sql()),
                anchor.columns());
    }
}
