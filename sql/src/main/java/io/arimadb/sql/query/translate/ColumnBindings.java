package io.arimadb.sql.query.translate;

import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.evaluator.RowEvaluator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The names of a FROM clause, each bound to an expression of the columns that a worker's operators return. */
public final class ColumnBindings {
    /** The relation of the columns that {@link #withGeneratedColumn} adds. No identifier can contain its first character. */
    private static final String GENERATED_RELATION = "\0generated";

    private final Environment environment;
    private final Namespace names;

    /** A named value. Names need not be unique. */
    public record NamedExpression(String name, BoundExpression expression) {}

    /** A call of an aggregate or window function, whose arguments have the types of its overload. */
    public record ResolvedCall(List<BoundExpression> arguments, SqlType type) {}

    /** The equalities of USING or NATURAL, and the names after such a join. */
    public record MergedJoin(List<BoundExpression> conditions, ColumnBindings names) {}

    private ColumnBindings(Environment environment, Namespace names) {
        this.environment = environment;
        this.names = names;
    }

    public static ColumnBindings createEmpty(Environment environment) {
        return new ColumnBindings(environment, Namespace.EMPTY);
    }

    /** Returns the names that the FROM item {@code table} gives to {@code columns}. */
    public static ColumnBindings forItem(Environment environment, Node table, List<NamedExpression> columns) {
        return new ColumnBindings(
                environment,
                FromTranslator.nameColumns(
                        table,
                        columns.stream()
                                .map(column -> createColumn(column.name(), column.expression()))
                                .toList()));
    }

    /** Returns the names and types of the result of {@code query}, or throws if it refers to an enclosing query. */
    public static List<Map.Entry<String, SqlType>> describeQuery(Node query, Environment environment) {
        Query translated = QueryTranslator.translateQuery(query, Scope.createRoot(environment));
        return Streams.zip(
                        translated.columns().stream().map(Query.Column::name),
                        translated.getTypes().stream(),
                        Map::entry)
                .toList();
    }

    /** Returns the expression if workers can evaluate it. An untyped literal is text. */
    public Optional<BoundExpression> bindExpression(Node expression) {
        return tryBind(expression, () -> {
            Expr value = ExpressionTranslator.translateExpression(expression, createScope());
            return value.isUntyped() ? CastTranslator.castValue(value, SqlType.of(PgType.TEXT)) : value;
        });
    }

    public Optional<BoundExpression> bindCondition(Node condition) {
        return tryBind(condition, () -> ExpressionTranslator.translateCondition(condition, "WHERE", createScope()));
    }

    /** Resolves the overload of {@code call}, if workers can evaluate its arguments. */
    public Optional<ResolvedCall> resolveCall(Node call) {
        if (!call.getArguments().stream()
                .allMatch(argument -> bindExpression(argument).isPresent())) {
            return Optional.empty();
        }
        Call resolved =
                Call.resolveCall(call.getFunctionName(), CallTranslator.translateArguments(call, createScope()));
        return Optional.of(new ResolvedCall(Expr.getTrees(resolved.arguments()), resolved.type()))
                .filter(result -> result.arguments().stream().allMatch(RowEvaluator::canEvaluate));
    }

    public boolean hasColumn(String name) {
        return names.hasColumn(name);
    }

    /** Returns the columns of {@code *} or {@code table.*}. */
    public List<NamedExpression> expandStar(Node star) {
        return (star.hasValue("relation_name")
                        ? createScope().resolveStar(star.getText("relation_name"))
                        : names.columns())
                .stream()
                        .map(column -> new NamedExpression(
                                column.name(), column.value().tree()))
                        .toList();
    }

    /** Returns these names and one for {@code expression}, and makes {@code node} a reference to that. */
    public ColumnBindings withGeneratedColumn(Node node, BoundExpression expression) {
        List<Query.Column> generated = new ArrayList<>(names.relations().getOrDefault(GENERATED_RELATION, List.of()));
        String name = Integer.toString(generated.size());
        generated.add(createColumn(name, expression));
        node.replaceWith(Nodes.createColumnReference(name).setField("column_names", List.of(GENERATED_RELATION, name)));
        Map<String, List<Query.Column>> relations = new HashMap<>(names.relations());
        relations.put(GENERATED_RELATION, generated);
        return new ColumnBindings(environment, new Namespace(relations, names.columns()));
    }

    /** Returns the names after {@code join} of these with {@code right}, which is no full join. */
    public MergedJoin joinWith(ColumnBindings right, Node join) {
        Namespace combined = names.combineWith(right.names);
        List<String> keyNames = FromTranslator.listMergedNames(join, names, right.names);
        List<BoundExpression> conditions = new ArrayList<>();
        List<Query.Column> columns = new ArrayList<>();
        for (String name : keyNames) {
            List<Expr> keys = List.of(
                    Namespace.findColumn(names.columns(), name).orElseThrow(),
                    Namespace.findColumn(right.names.columns(), name).orElseThrow());
            conditions.add(Comparisons.compareValues(keys.getFirst(), "=", keys.getLast())
                    .tree());
            columns.add(new Query.Column(
                    name,
                    Coercions.unifyValues(keys, "JOIN")
                            .get(StoredNumerics.findMergedKeyIndex(
                                    keys.getFirst(), keys.getLast(), join.getText("join_type")))));
        }
        combined.columns().stream()
                .filter(column -> !keyNames.contains(column.name()))
                .forEach(columns::add);
        return new MergedJoin(
                conditions, new ColumnBindings(environment, new Namespace(combined.relations(), columns)));
    }

    private static Query.Column createColumn(String name, BoundExpression expression) {
        return new Query.Column(name, Expr.of(expression, List.of()));
    }

    private Scope createScope() {
        return Scope.createRoot(environment).createChild().withNames(names);
    }

    /** The statement has been translated before, so an error means that {@code node} needs a name from elsewhere. */
    private static Optional<BoundExpression> tryBind(Node node, Supplier<Expr> translator) {
        if (node.containsMatch(part -> part.isQuery() || PgCatalog.hasFunction(part.getFunctionName()))
                || BuiltInFunctions.dependsOnRow(node)) {
            return Optional.empty();
        }
        try {
            return Optional.of(translator.get().tree()).filter(RowEvaluator::canEvaluate);
        } catch (ArimadbException e) {
            if (!e.getCode().getSqlState().startsWith("42")) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
