package io.arimadb.sql.query.plan;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.AssignedParameters;
import io.arimadb.sql.query.HeapSize;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.syntax.ViewLiterals;
import io.arimadb.sql.query.translate.Environment;
import io.arimadb.sql.query.translate.FromTranslator;
import io.arimadb.sql.query.translate.Literals;
import io.arimadb.sql.query.translate.QueryTranslator;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the sources and parameter types of one statement, and compiles its resolved syntax trees. */
final class Compiler implements Environment {
    private static final ImmutableMap<String, PgType> LITERAL_TYPES = ImmutableMap.of(
            "STRING", PgType.UNKNOWN, "INTEGER", PgType.NUMERIC, "NUMERIC", PgType.NUMERIC, "BOOLEAN", PgType.BOOL);

    private final Database database;
    private final StatementScope scope;
    private final PlanningMemory memory;
    private final List<PgType> parameterTypes;
    private final SetMultimap<Integer, PgType> resultTypesByParameter = LinkedHashMultimap.create();
    private final Map<String, Source> sources = new LinkedHashMap<>();
    private final Map<String, String> sourceNamesByLocation = new HashMap<>();

    private final Map<String, List<ResultColumn>> columnsBySql = new HashMap<>();
    private final Map<Integer, Integer> scalesByParameter;
    private final ViewExpansion views;
    private final NameResolver names;

    Compiler(
            Database database,
            StatementScope scope,
            PlanningMemory memory,
            Node query,
            List<PgType> declaredTypes,
            Map<Integer, Integer> scalesByParameter) {
        this.scalesByParameter = scalesByParameter;
        this.database = database;
        this.scope = scope;
        this.memory = memory;
        views = new ViewExpansion(new SqlParser(database, memory));
        names = new NameResolver(scope);
        this.parameterTypes = new ArrayList<>(declaredTypes);
        for (Node parameter : query.findAll(node -> node.hasClass("PARAMETER"))) {
            parameterTypes.addAll(
                    Collections.nCopies(Math.max(0, getNumber(parameter) - parameterTypes.size()), PgType.UNKNOWN));
        }
    }

    /**
     * Returns {@code declaredTypes} with the types of the other parameters of {@code query}. As in PostgreSQL, the first use
     * decides. A compilation visits the uses in another order, since it pushes conditions down first.
     *
     * @param targetTypes those to which the leading result columns are assigned
     */
    static List<PgType> inferParameterTypes(
            Database database,
            StatementScope scope,
            PlanningMemory memory,
            Node query,
            List<PgType> declaredTypes,
            List<PgType> targetTypes) {
        Compiler compiler = new Compiler(database, scope, memory, query, declaredTypes, Map.of());
        if (compiler.parameterTypes.contains(PgType.UNKNOWN)) {
            long keptBytes = memory.getKeptBytes();
            Node copy = query.copyTree();
            // The compilation reports an error.
            Optional<SetMultimap<Integer, PgType>> assignments = tryCompile(() -> {
                Analyzer.resolveQuery(copy, compiler, /* pushesDown= */ false);
                return QueryTranslator.translateAssignments(copy, targetTypes, compiler);
            });
            memory.addBytes(keptBytes - memory.getKeptBytes());
            if (!targetTypes.isEmpty()) {
                assignments.ifPresent(compiler::checkAssignedTypes);
            }
        }
        return compiler.parameterTypes;
    }

    private void checkAssignedTypes(SetMultimap<Integer, PgType> columnTypesByParameter) {
        columnTypesByParameter.forEach((number, columnType) -> {
            PgType parameterType = getParameterType(number);
            if (parameterType != columnType
                    && columnTypesByParameter.get(number).size() > 1) {
                throw AssignedParameters.createConflictError(number, parameterType, columnType);
            }
            AssignedParameters.checkType(number, parameterType, columnType);
        });
        List<PgType> types = getParameterTypes();
        resultTypesByParameter.forEach(
                (number, columnType) -> AssignedParameters.checkType(number, types.get(number - 1), columnType));
    }

    StatementScope getScope() {
        return scope;
    }

    @Override
    public PlanningMemory getMemory() {
        return memory;
    }

    ViewExpansion getViews() {
        return views;
    }

    ImmutableMap<String, Source> getSources() {
        return ImmutableMap.copyOf(sources);
    }

    NameResolver getNames() {
        return names;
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
        referToSource(table, name);
        if (source instanceof AggregateSource) {
            table.setField(FromTranslator.VISIBLE_COLUMNS, null);
        }
    }

    /**
     * As {@link #replaceTable}, for a call of a function. The parser copies the operand of a simple CASE and a named window,
     * and all copies of a call share one source, so that it runs once.
     */
    void replaceCall(Node table, Supplier<Source> sourceFactory) {
        Node located = table.hasLocation() ? table : table.getNode("function");
        checkState(located.hasLocation(), "the call %s has no position in the text", table);
        String location = located.getText(ViewExpansion.EXPANSION_NUMBER) + ":" + located.getText("query_location");
        String name = sourceNamesByLocation.get(location);
        if (name == null) {
            replaceTable(table, sourceFactory.get());
            sourceNamesByLocation.put(location, table.getText("source_name"));
        } else {
            referToSource(table, name);
        }
    }

    private static void referToSource(Node table, String name) {
        table.replaceWith(Node.create()
                .setField("type", "TABLE_FUNCTION")
                .setField("source_name", name)
                .setField(FromTranslator.VISIBLE_COLUMNS, table.getTexts(FromTranslator.VISIBLE_COLUMNS))
                .setField("column_name_alias", table.getTexts("column_name_alias")));
    }

    CompiledSelect compileSelect(Node query) {
        VolatileCommonTables.registerReader(query);
        return compileResolved(query);
    }

    /** As {@link #compileSelect}, for a query that reads no common table of another. */
    CompiledSelect compileResolved(Node query) {
        Optional<CompiledSelect> projection = CompiledSelect.findProjection(query, sources);
        if (projection.isPresent()) {
            return FragmentPlanner.moveWork(query, projection.get(), Optional.empty(), this);
        }
        QueryTranslator.Translation translation = QueryVariants.translateWithTextTimes(query, this);
        // DuckDB checks the rest, such as the use of ungrouped columns, before any source has a side effect.
        if (describeQuery(translation.sql()).isEmpty()) {
            var _ = describeQuery(Literals.replaceParametersWithNull(translation.sql()));
        }
        QueryVariants variants = QueryVariants.translateVariants(query, translation, this);
        memory.addBytes(HeapSize.measureBytes(variants));
        return CompiledSelect.findIntegerRow(query, translation.columns())
                .orElseGet(() -> FragmentPlanner.moveWork(
                        query,
                        new CompiledSelect(query, translation.columns(), variants::executeQuery),
                        Optional.of(variants),
                        this));
    }

    /** Returns the scan that the resolved FROM item {@code table} reads, if it reads one. */
    Optional<TableSource> findTableSource(Node table) {
        return sources.get(table.getText("source_name")) instanceof TableSource scan
                ? Optional.of(scan)
                : Optional.empty();
    }

    long countStoredRows(TableSource scan) {
        return scope.getTables().getTable(scan.tableName()).storedRowCount();
    }

    boolean canRunOnWorkers(FragmentSource source) {
        return source.canRunOnWorkers(scope.getTables().getCatalogState().getClusterVersion());
    }

    boolean isLarge(TableSource scan) {
        return FragmentPlanner.isLarge(scan, scope);
    }

    @Override
    public ImmutableMap<String, SqlType> getSourceColumns(String sourceName) {
        Source source = requireNonNull(sources.get(sourceName));
        return Streams.zip(source.getColumns().stream().map(ResultColumn::name), source.getTypes().stream(), Map::entry)
                .collect(ImmutableMap.toImmutableMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    @Override
    public List<ResultColumn> describeQuery(String sql) {
        return columnsBySql.computeIfAbsent(sql, _ -> database.describeQuery(sql, this::describeSource));
    }

    @Override
    public PgType getParameterType(int number) {
        return parameterTypes.get(number - 1);
    }

    @Override
    public @Nullable Integer getParameterScale(int number) {
        return scalesByParameter.get(number);
    }

    @Override
    public void inferParameterType(int number, PgType type) {
        if (getParameterType(number) == PgType.UNKNOWN) {
            parameterTypes.set(number - 1, type);
        }
    }

    @Override
    public void addResultParameter(int number, PgType columnType) {
        resultTypesByParameter.put(number, columnType);
    }

    /**
     * Compiles an expression that refers to no column of an enclosing query, or throws.
     *
     * @param expectedType the type of the expression if it is a parameter without a declared type
     */
    Constant compileConstant(Node expression, PgType expectedType, List<Node> commonTables) {
        Optional<Value> literal = findLiteral(expression, expectedType);
        if (literal.isPresent()) {
            return new Constant(literal.get().type(), _ -> literal.get());
        }
        if (expression.hasClass("PARAMETER")) {
            inferType(expression, expectedType);
            int number = getNumber(expression);
            return new Constant(getParameterType(number), execution -> execution.getParameter(number));
        }
        boolean readsCommonTable = expression.containsMatch(node -> node.hasType("BASE_TABLE"));
        CompiledSelect select =
                compileSelect(Nodes.createSelect(expression, readsCommonTable ? commonTables : List.of()));
        ResultColumn column = select.columns().getFirst();
        PgType type = column.getValueType();
        return new Constant(type, execution -> {
            try (RowCursor cursor = select.executor().apply(execution)) {
                Value value = new Value(type, cursor.next() ? toExactValue(column, cursor.getValue(0)) : null);
                if (cursor.next()) {
                    throw new ArimadbException(
                            ErrorCode.CARDINALITY_VIOLATION, "a function argument has more than one row");
                }
                return value;
            }
        });
    }

    /** A stored numeric stands for the shortest decimal of its double, which a scan compares with an integer without rounding. */
    private static @Nullable Object toExactValue(ResultColumn column, @Nullable Object value) {
        return column.kind() == ResultColumn.Kind.STORED_NUMERIC
                        && value instanceof Double number
                        && Double.isFinite(number)
                ? Casts.toBigDecimal(number)
                : value;
    }

    /** Evaluates {@code constant} now, unless that could need a parameter value or have a side effect. */
    Optional<Value> evaluateEarly(Node expression, Constant constant) {
        if (sources.values().stream().anyMatch(FunctionSource.class::isInstance)) {
            return findLiteral(expression, PgType.TEXT);
        }
        return tryCompile(() -> {
                    try (Execution execution = new Execution(database, scope, sources, List.of())) {
                        execution.openSources();
                        return constant.evaluate(execution);
                    }
                })
                .or(() -> findLiteral(expression, PgType.TEXT));
    }

    private static Optional<Value> findLiteral(Node expression, PgType expectedType) {
        return expression
                .findNode("literal")
                .flatMap(literal -> Optional.ofNullable(LITERAL_TYPES.get(literal.getText("kind")))
                        .map(type -> new Value(
                                type,
                                type.parseText(
                                        ViewLiterals.convertText(literal, literal.getText("text"), expectedType),
                                        ZoneOffset.UTC))));
    }

    /** Returns the result of a speculative compilation, or empty if it fails. */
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

    private ScanSource describeSource(String name) {
        Source source = sources.get(name);
        return source == null ? BaseViews.describeBaseView(name) : ScanSource.createEmpty(source.getColumns());
    }

    private void inferType(Node expression, PgType type) {
        if (expression.hasClass("PARAMETER")) {
            inferParameterType(getNumber(expression), type);
        }
    }

    static int getNumber(Node parameter) {
        return Integer.parseInt(parameter.getText("identifier"));
    }
}
