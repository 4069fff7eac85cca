package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.syntax.Node;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Translates one FROM clause, whose tables the analyzer has resolved. Each item gets a generated alias and unique column
 * names, so DuckDB's own rules for resolving names never apply.
 */
public final class FromTranslator {
    /** A field of a source's table reference: the name of the {@link PgType} to which its time texts are cast. */
    public static final String CAST_TYPE = "cast_type";

    /** A field of a source's table reference: whether its scan returns exact numerics as text. */
    public static final String HAS_DECIMAL_TEXTS = "has_decimal_texts";

    /** A field of a FROM item in a view: the names of the columns that the view sees, if the item now has others. */
    public static final String VISIBLE_COLUMNS = "visible_columns";

    /** A reference to a column of a FROM item, and its name in the item's alias. */
    private static final int TRANSLATED_LENGTH_PER_COLUMN = 64;

    private static final String IS_JOIN_INPUT = "is_join_input";

    private static final Pattern COLUMN_REFERENCE = Pattern.compile("relation_\\d+_\\d+\\.(\\w+|(\"[^\"]*+\")+)");

    private final Scope scope;
    private final List<String> relationAliases = new ArrayList<>();
    private int aliasCount;

    /** A FROM item's SQL and the names that it provides. */
    record Item(String sql, Namespace names, boolean isJoin) {}

    FromTranslator(Scope scope) {
        this.scope = scope;
    }

    List<String> getRelationAliases() {
        return relationAliases;
    }

    /** Marks the FROM items of an EXISTS, which PostgreSQL joins with the outer query, and so evaluates once. */
    static void markJoinInputs(Node table) {
        table.setField(IS_JOIN_INPUT, true);
        if (table.hasType("JOIN")) {
            markJoinInputs(table.getNode("left"));
            markJoinInputs(table.getNode("right"));
        }
    }

    /** {@code lateralNames} are those of the preceding items. */
    Item translateItem(Node table, Namespace lateralNames) {
        Scope lateral = scope.withNames(lateralNames).withRepetition();
        return switch (table.getText("type")) {
            case "JOIN" -> translateJoin(table, lateralNames);
            case "SUBQUERY" -> {
                Node body = SubqueryTranslator.getBody(table);
                Supplier<Query> translator = () -> QueryTranslator.translateQuery(body, scope);
                yield bindSubquery(
                        table,
                        table.isTrue(IS_JOIN_INPUT)
                                ? scope.volatileSubqueries().translateReused(body, scope, translator)
                                : translator.get());
            }
            case "EXPRESSION_LIST" -> bindSubquery(table, translateValues(table));
            case "BASE_TABLE" -> {
                String name = SqlQuoting.quoteIdentifier(table.getText("table_name"));
                Query common = scope.commonTables().get(table.getText("table_name"));
                if (common != null) {
                    scope.volatileSubqueries().addReference(common);
                }
                yield bindRelation(table, name, common != null ? common : describeCatalogQuery("FROM " + name));
            }
            default -> translateFunction(table, lateral);
        };
    }

    private Item bindSubquery(Node table, Query query) {
        return bindRelation(table, "(" + query.sql() + ")", query);
    }

    private String addRelationAlias() {
        relationAliases.add("relation_%d_%d".formatted(scope.depth(), aliasCount++));
        return relationAliases.getLast();
    }

    /** Returns the names that the FROM item {@code table} gives to the {@code columns} of its relation. */
    static Namespace nameColumns(Node table, List<Query.Column> columns) {
        List<Query.Column> visibleColumns = table.hasValue(VISIBLE_COLUMNS)
                ? table.getTexts(VISIBLE_COLUMNS).stream()
                        .map(Maps.uniqueIndex(columns, Query.Column::name)::get)
                        .toList()
                : columns;
        List<Query.Column> renamed = QueryTranslator.renameColumns(
                        new Query("", visibleColumns), table.getTexts("column_name_alias"))
                .columns();
        return new Namespace(table.hasValue("alias") ? Map.of(table.getText("alias"), renamed) : Map.of(), renamed);
    }

    private Item bindRelation(Node table, String sql, Query query) {
        if (table.hasValue(VISIBLE_COLUMNS)) {
            Item whole = bindRelation(Node.create(), sql, query);
            return new Item(whole.sql(), nameColumns(table, whole.names().columns()), /* isJoin= */ false);
        }
        PlanningMemory memory = scope.environment().getMemory();
        memory.setTranslatedLength(
                memory.getTranslatedLength() + (long) query.columns().size() * TRANSLATED_LENGTH_PER_COLUMN);
        String alias = addRelationAlias();
        List<Query.Column> renamed = QueryTranslator.renameColumns(query, table.getTexts("column_name_alias"))
                .columns();
        List<SqlType> types = query.getTypes();
        QueryTranslator.reportResultParameters(Lists.transform(renamed, Query.Column::value), types, scope);
        Set<String> usedNames = new HashSet<>();
        StringJoiner sqlNames = new StringJoiner(", ", "(", ")");
        List<Query.Column> columns = new ArrayList<>();
        List<String> textColumns = new ArrayList<>();
        for (Query.Column column : renamed) {
            // DuckDB ignores case. The real name is kept where possible, since its errors quote it.
            String sqlName = column.name();
            while (!usedNames.add(Ascii.toLowerCase(sqlName))) {
                sqlName += "#" + columns.size();
            }
            sqlNames.add(SqlQuoting.quoteIdentifier(sqlName));
            Expr value =
                    Expr.of(new BoundExpression.ColumnReference(alias, sqlName, types.get(columns.size())), List.of());
            if (column.isDeferred()) {
                value = DeferredColumns.readValue(value.sql(), value.type());
            }
            Expr correlatedValue = value;
            if (value.type().hasIntervals()) {
                String textName = alias + "_text_" + columns.size();
                Expr text = CastTranslator.formatValue(value);
                textColumns.add(text.sql() + " AS " + textName);
                correlatedValue = CastTranslator.castValue(Expr.of(alias + "." + textName, text.type()), value.type());
            }
            boolean forbidsCorrelation = column.isDeferred() && table.isTrue(DeferredColumns.FORBIDS_CORRELATION);
            columns.add(new Query.Column(column.name(), value, forbidsCorrelation ? null : correlatedValue));
        }
        String item = sql + " AS " + alias + sqlNames;
        return new Item(
                textColumns.isEmpty()
                        ? item
                        : "(SELECT *, %s FROM %s) AS %s".formatted(String.join(", ", textColumns), item, alias),
                new Namespace(table.hasValue("alias") ? Map.of(table.getText("alias"), columns) : Map.of(), columns),
                /* isJoin= */ false);
    }

    private Query describeCatalogQuery(String sql) {
        return new Query(
                sql,
                scope.environment().describeQuery(sql).stream()
                        .map(column -> new Query.Column(
                                column.name(), Expr.of("", SqlType.ofCatalogColumn(column.name(), column.type()))))
                        .toList());
    }

    private Query translateValues(Node table) {
        List<List<Expr>> rows = table.getNodeLists("values").stream()
                .map(row -> ExpressionTranslator.translateAll(row, scope))
                .toList();
        int columnCount = rows.getFirst().size();
        Errors.checkSyntax(
                rows.stream().allMatch(row -> row.size() == columnCount), "VALUES lists must all be the same length");
        List<SqlType> types = IntStream.range(0, columnCount)
                .mapToObj(index -> Coercions.getCommonType(Lists.transform(rows, row -> row.get(index)), "VALUES"))
                .toList();
        rows.forEach(row -> QueryTranslator.reportResultParameters(row, types, scope));
        return new Query(
                rows.stream()
                        .map(row -> Expr.joinSql(
                                IntStream.range(0, columnCount)
                                        .mapToObj(index -> StoredNumerics.castToCommonType(
                                                row.get(index),
                                                types.get(index),
                                                Lists.transform(rows, other -> other.get(index))))
                                        .toList(),
                                ", "))
                        .collect(joining("), (", "VALUES (", ")")),
                IntStream.range(0, columnCount)
                        .mapToObj(index -> new Query.Column("column" + (index + 1), Expr.of("", types.get(index))))
                        .toList());
    }

    private Item translateFunction(Node table, Scope lateral) {
        if (table.hasValue("source_name")) {
            String sourceName = table.getText("source_name");
            List<Query.Column> columns = scope.environment().getSourceColumns(sourceName).entrySet().stream()
                    .map(column -> new Query.Column(column.getKey(), Expr.of("", column.getValue())))
                    .toList();
            String scan = ScanSource.FUNCTION_NAME + "(" + SqlQuoting.quoteString(sourceName) + ")";
            Query query = new Query("FROM " + scan, columns);
            if (table.isTrue(HAS_DECIMAL_TEXTS) && query.getTypes().stream().anyMatch(SqlType::isDecimal)) {
                return bindSubquery(
                        table, query.convertColumns((column, _) -> Expr.createTyped(column.sql(), column.type())));
            }
            if (!query.getTypes().contains(SqlType.TIME_TEXT)) {
                return bindRelation(table, scan, query);
            }
            SqlType timeType = table.hasValue(CAST_TYPE)
                    ? SqlType.of(PgType.valueOf(table.getText(CAST_TYPE)))
                    : SqlType.TIME_TEXT.withTimeSources(TimeTexts.getSourceBit(sourceName), /* isMixed= */ false);
            // A scan returns a time text without its sort key.
            return bindSubquery(
                    table,
                    query.convertColumns((column, _) -> column.type().isTimeText()
                            ? CastTranslator.castValue(Expr.of(column.sql(), SqlType.of(PgType.TEXT)), timeType)
                            : column));
        }
        return bindSubquery(
                table, scope.volatileSubqueries().translateRepeated(scope, () -> translateLateralItem(table, lateral)));
    }

    private Query translateLateralItem(Node table, Scope lateral) {
        Node call = table.getNode("function");
        String name = call.getFunctionName();
        if (name.equals("lateral")
                && call.getArguments().size() == 1
                && call.getArguments().getFirst().hasClass("SUBQUERY")) {
            return QueryTranslator.translateQuery(
                    SubqueryTranslator.getBody(call.getArguments().getFirst()), lateral);
        }
        if (PgCatalog.hasFunction(name + "_rows")) {
            return describeCatalogQuery("FROM " + PgCatalog.PREFIX + name + "_rows()");
        }
        boolean hasOrdinality = table.getText("with_ordinality").equals("WITH_ORDINALITY");
        List<Expr> values = new ArrayList<>();
        Scope inner = lateral.createChild();
        List<Expr> arguments = CallTranslator.translateArguments(call, inner);
        String source = "";
        String ordinality;
        if (BuiltInFunctions.hasFunction(name + "_rows")) {
            Call series = Call.resolveCall(name + "_rows", arguments);
            source = " FROM ";
            String argumentSql = Expr.joinSql(series.arguments(), ", ");
            // DuckDB's table functions accept columns as arguments, but not a macro that expands to a subquery.
            if (argumentSql.contains(PgCatalog.PREFIX)) {
                List<Expr> references = new ArrayList<>();
                for (Expr argument : series.arguments()) {
                    references.add(Expr.of("bound_" + references.size(), argument.type()));
                }
                source += "(SELECT %s) AS bounds(%s), ".formatted(argumentSql, Expr.joinSql(references, ", "));
                series = new Call(series.template(), references, series.type());
            }
            source += "(" + series.formatSql(Call.Clauses.NONE) + ") AS series(element)";
            values.add(Expr.createTyped("series.element", series.type()));
            // A series is monotonic, so this is the order of generation, which a lateral join would not keep.
            ordinality =
                    "row_number() OVER (ORDER BY CASE WHEN series.element >= %s THEN series.element END, series.element DESC)"
                            .formatted(series.arguments().getFirst().sql());
        } else if (name.equals("unnest") && !arguments.isEmpty()) {
            arguments.forEach(array -> values.add(Call.callFunction(name, array)));
            ordinality = arguments.stream()
                    .map(array -> "len(" + array.sql() + ")")
                    .collect(joining(", ", "unnest(generate_series(1, greatest(", ")))"));
        } else if (hasOrdinality) {
            throw Errors.createUnsupportedError("WITH ORDINALITY on " + name);
        } else {
            values.add(CallTranslator.translateCall(call, inner));
            ordinality = "";
        }
        String columnName = values.size() == 1 ? table.getText("alias") : name;
        List<Query.Column> columns =
                new ArrayList<>(Lists.transform(values, value -> new Query.Column(columnName, value)));
        if (hasOrdinality) {
            columns.add(new Query.Column("ordinality", Expr.of(ordinality, SqlType.of(PgType.INT8))));
        }
        return new Query("SELECT " + QueryTranslator.formatSelectList(columns) + source, columns);
    }

    private Item translateJoin(Node join, Namespace lateralNames) {
        int firstAliasIndex = relationAliases.size();
        Item left = translateItem(join.getNode("left"), lateralNames);
        Item right = translateItem(join.getNode("right"), lateralNames.combineWith(left.names()));
        Namespace names = left.names().combineWith(right.names());
        String rightSql = right.isJoin() ? "(" + right.sql() + ")" : right.sql();
        if (join.getText("ref_type").equals("CROSS")) {
            return new Item(left.sql() + " CROSS JOIN " + rightSql, names, /* isJoin= */ true);
        }
        String joinType = join.getText("join_type");
        List<String> keyNames = listMergedNames(join, left.names(), right.names());
        List<String> conditions = new ArrayList<>();
        join.findNode("condition")
                .ifPresent(condition -> conditions.add(
                        ExpressionTranslator.translateCondition(condition, "JOIN", scope.withNames(names))
                                .sql()));
        List<Query.Column> columns = new ArrayList<>();
        for (String keyName : keyNames) {
            Expr leftKey = getKey(left, keyName);
            Expr rightKey = getKey(right, keyName);
            conditions.add(Comparisons.compareValues(leftKey, "=", rightKey).sql());
            // A converted time text would no longer match its own column in GROUP BY or DISTINCT.
            boolean keepsTypes =
                    leftKey.type().isTimeText() && rightKey.type().isTimeText() && !joinType.equals("FULL");
            SqlType keyType = Coercions.getCommonType(List.of(leftKey, rightKey), "JOIN");
            List<Expr> keys = keepsTypes
                    ? List.of(Expr.of(leftKey.sql(), keyType), Expr.of(rightKey.sql(), keyType))
                    : Coercions.unifyValues(List.of(leftKey, rightKey), "JOIN");
            columns.add(new Query.Column(
                    keyName,
                    switch (joinType) {
                        case "FULL" ->
                            Expr.of(
                                    "coalesce(" + Expr.joinSql(keys, ", ") + ")",
                                    keys.getFirst().type());

                        default -> keys.get(StoredNumerics.findMergedKeyIndex(leftKey, rightKey, joinType));
                    }));
        }
        names.columns().stream()
                .filter(column -> !keyNames.contains(column.name()))
                .forEach(columns::add);
        Item item = new Item(
                "%s %s JOIN %s ON %s"
                        .formatted(
                                left.sql(),
                                joinType,
                                rightSql,
                                conditions.isEmpty() ? "true" : String.join(" AND ", conditions)),
                new Namespace(names.relations(), columns),
                /* isJoin= */ true);
        return !joinType.equals("INNER") && conditions.stream().anyMatch(SubqueryTranslator::mayContainSubquery)
                ? projectJoin(item, firstAliasIndex)
                : item;
    }

    /**
     * Makes {@code join} a subquery, which replaces the aliases from {@code firstAliasIndex}. Otherwise a subquery in its condition
     * shifts the columns of a later join (journal/bugs/sql/outer-join-shifts-columns.md).
     */
    private Item projectJoin(Item join, int firstAliasIndex) {
        relationAliases.subList(firstAliasIndex, relationAliases.size()).clear();
        String alias = addRelationAlias();
        Map<String, String> namesBySql = new LinkedHashMap<>();
        Namespace names = join.names().mapColumns(column -> {
            // A USING column stays an expression of its sources, which may be grouping keys.
            UnaryOperator<Expr> projector = value -> Expr.of(
                    COLUMN_REFERENCE.matcher(value.sql()).replaceAll(reference -> {
                        namesBySql.putIfAbsent(
                                reference.group(), SqlQuoting.quoteIdentifier(column.name() + "#" + namesBySql.size()));
                        return Matcher.quoteReplacement(alias + "." + namesBySql.get(reference.group()));
                    }),
                    value.type());
            Expr correlatedValue = column.correlatedValue();
            return new Query.Column(
                    column.name(),
                    projector.apply(column.value()),
                    correlatedValue == null ? null : projector.apply(correlatedValue));
        });
        return new Item(
                "(SELECT %s FROM %s) AS %s"
                        .formatted(Joiner.on(", ").withKeyValueSeparator(" AS ").join(namesBySql), join.sql(), alias),
                names,
                /* isJoin= */ false);
    }

    /** Returns the names of the columns that USING or NATURAL merges. */
    static List<String> listMergedNames(Node join, Namespace left, Namespace right) {
        return join.getText("ref_type").equals("NATURAL")
                ? left.columns().stream()
                        .map(Query.Column::name)
                        .filter(right::hasColumn)
                        .toList()
                : join.getTexts("using_columns");
    }

    private static Expr getKey(Item item, String name) {
        return Namespace.findColumn(item.names().columns(), name)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"%s\" of the USING clause does not exist on both sides".formatted(name)));
    }
}
