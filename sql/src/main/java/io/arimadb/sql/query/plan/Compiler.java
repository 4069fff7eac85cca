package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multimaps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.syntax.ExpressionRewriter;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.syntax.TypeNames;
import io.arimadb.sql.type.PgType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Collects the sources and parameter types of one statement, and compiles its resolved syntax trees. */
final class Compiler {
    private static final ImmutableMap<String, PgType> LITERAL_TYPES = ImmutableMap.of(
            "STRING", PgType.UNKNOWN, "INTEGER", PgType.NUMERIC, "NUMERIC", PgType.NUMERIC, "BOOLEAN", PgType.BOOL);

    private final Database database;
    private final StatementScope scope;
    private final List<PgType> parameterTypes;
    private final Map<String, Source> sources = new LinkedHashMap<>();

    Compiler(Database database, StatementScope scope, Node query, List<PgType> declaredTypes) {
        this.database = database;
        this.scope = scope;
        this.parameterTypes = new ArrayList<>(declaredTypes);
        for (Node parameter : query.findAll(node -> node.hasClass("PARAMETER"))) {
            parameterTypes.addAll(
                    Collections.nCopies(Math.max(0, getNumber(parameter) - parameterTypes.size()), PgType.UNKNOWN));
        }
        for (Node cast : query.findAll(node -> node.hasClass("CAST"))) {
            TypeNames.findType(cast.getNode("type_expr")).ifPresent(type -> inferType(cast.getNode("child"), type));
        }
    }

    StatementScope getScope() {
        return scope;
    }

    ImmutableMap<String, Source> getSources() {
        return ImmutableMap.copyOf(sources);
    }

    List<PgType> getParameterTypes() {
        return parameterTypes.stream()
                .map(type -> type == PgType.UNKNOWN ? PgType.TEXT : type)
                .toList();
    }

    /** Registers {@code source} and makes the table reference {@code table} read it. */
    void replaceTable(Node table, Source source) {
        String name = Integer.toString(sources.size());
        sources.put(name, source);
        table.replaceWith(Node.create()
                .setField("type", "TABLE_FUNCTION")
                .setField("function", Nodes.createCall(ScanSource.FUNCTION_NAME, List.of(Nodes.createString(name))))
                .setField("column_name_alias", table.getTexts("column_name_alias")));
    }

    CompiledSelect compileSelect(Node query) {
        List<Node> untyped = query.findAll(this::isUntypedParameter);
        if (!untyped.isEmpty()) {
            Map<String, PgType> inferred = inferParameterTypes(query);
            untyped.forEach(parameter -> inferType(
                    parameter,
                    inferred.getOrDefault(ExpressionRewriter.PARAMETER_PREFIX + getNumber(parameter), PgType.TEXT)));
        }
        try {
            return CompiledSelect.findProjection(query, sources).orElseGet(() -> describeQuery(query));
        } catch (ArimadbException e) {
            if (!e.getMessage().contains("//(INTERVAL")) {
                throw e;
            }
            resolveIntervalDivisions(query);
            return describeQuery(query);
        }
    }

    private CompiledSelect describeQuery(Node query) {
        String sql = formatQuery(query);
        return new CompiledSelect(
                database.describeQuery(sql, this::describeSource), execution -> execution.executeSql(sql));
    }

    /**
     * DuckDB's truncating operator {@code //} has PostgreSQL's semantics, but only its {@code /} accepts intervals. The
     * tree has no types, so this keeps {@code //} wherever the query binds with it.
     */
    private void resolveIntervalDivisions(Node query) {
        List<Node> divisions = query.findAll(node -> node.isCallOf("//"));
        divisions.forEach(division -> Nodes.renameFunction(division.setField("is_operator", false), "/"));
        // Equal expressions change together, since a GROUP BY expression must match its uses.
        for (Collection<Node> group : Multimaps.index(
                        divisions,
                        division -> division.getArguments().toString().replaceAll("\"query_location\\w*\":\\d+", ""))
                .asMap()
                .values()) {
            group.forEach(division -> Nodes.renameFunction(division, "//"));
            if (tryCompile(() -> describeQuery(query)).isEmpty()) {
                group.forEach(division -> Nodes.renameFunction(division, "/"));
            }
        }
    }

    /**
     * Compiles an expression that refers to no column of an enclosing query, or throws.
     *
     * @param expectedType the type of the expression if it is a parameter without a declared type
     */
    Constant compileConstant(Node expression, PgType expectedType, List<Node> commonTables) {
        Optional<Value> literal = findLiteral(expression);
        if (literal.isPresent()) {
            return _ -> literal.get();
        }
        if (expression.hasClass("PARAMETER")) {
            inferType(expression, expectedType);
            int number = getNumber(expression);
            return execution -> execution.getParameter(number);
        }
        boolean readsCommonTable = expression.containsMatch(node -> node.hasType("BASE_TABLE"));
        CompiledSelect select =
                compileSelect(Nodes.createSelect(expression, readsCommonTable ? commonTables : List.of()));
        return execution -> {
            try (RowCursor cursor = select.executor().apply(execution)) {
                Value value = new Value(select.columns().getFirst().type(), cursor.next() ? cursor.getValue(0) : null);
                if (cursor.next()) {
                    throw new ArimadbException(
                            ErrorCode.CARDINALITY_VIOLATION, "a function argument has more than one row");
                }
                return value;
            }
        };
    }

    /** Evaluates {@code constant} now, unless that could need a parameter value or have a side effect. */
    Optional<Value> evaluateEarly(Node expression, Constant constant) {
        if (sources.values().stream().anyMatch(FunctionSource.class::isInstance)) {
            return findLiteral(expression);
        }
        return tryCompile(() -> {
                    Execution execution = new Execution(database, scope, sources, List.of());
                    execution.openSources();
                    return constant.evaluate(execution);
                })
                .or(() -> findLiteral(expression));
    }

    private static Optional<Value> findLiteral(Node expression) {
        return expression
                .findNode("literal")
                .flatMap(literal -> Optional.ofNullable(LITERAL_TYPES.get(literal.getText("kind")))
                        .map(type -> new Value(type, type.parseText(literal.getText("text"), ZoneOffset.UTC))));
    }

    private Map<String, PgType> inferParameterTypes(Node query) {
        return tryCompile(() -> database.inferParameterTypes(formatQuery(query), this::describeSource))
                .orElse(Map.of());
    }

    /** Returns the result of a speculative compilation, or empty if DuckDB cannot bind it. */
    static <T> Optional<T> tryCompile(Supplier<T> compilation) {
        try {
            return Optional.of(compilation.get());
        } catch (ArimadbException e) {
            if (e.getCode() == ErrorCode.QUERY_CANCELED || e.isRetryable()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private String formatQuery(Node query) {
        return new SqlParser(database)
                .formatQuery(ExpressionRewriter.rewriteQuery(query, number -> parameterTypes.get(number - 1)));
    }

    private ScanSource describeSource(String name) {
        Source source = sources.get(name);
        return source == null ? PgCatalog.describeBaseView(name) : ScanSource.createEmpty(source.getColumns());
    }

    private void inferType(Node expression, PgType type) {
        if (isUntypedParameter(expression)) {
            parameterTypes.set(getNumber(expression) - 1, type);
        }
    }

    private boolean isUntypedParameter(Node node) {
        return node.hasClass("PARAMETER") && parameterTypes.get(getNumber(node) - 1) == PgType.UNKNOWN;
    }

    private static int getNumber(Node parameter) {
        return Integer.parseInt(parameter.getText("identifier"));
    }
}
