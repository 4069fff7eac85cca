package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.EmbeddedDatabase;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the trees that the translator builds. In their notation, {@code ~type} is a cast for a comparison. */
class ExpressionTranslatorTest {
    private static final ImmutableMap<String, PgType> COLUMN_TYPES =
            ImmutableMap.of("id", PgType.INT4, "ts", PgType.TIMESTAMP, "value", PgType.FLOAT8, "note", PgType.TEXT);

    private static EmbeddedDatabase database;

    @BeforeAll
    static void openDatabase() {
        database = new EmbeddedDatabase(List.of(), "", BaseViews::describeBaseView);
    }

    @AfterAll
    static void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id > 1.5                            | >(~numeric(id), 1.5:numeric)
            id::float8 = value                  | =(float8(id), value)
            ts BETWEEN '2024-01-01' AND NULL    | and(>=(ts, timestamp(2024-01-01:text)), <=(ts, null:timestamp))
            id <> $1 OR NOT note IS NOT NULL    | or(<>(~int8(id), $p1:int8), not(is_not_null(note)))
            id IN (1, 3000000000)               | in(~int8(id), ~int8(1:int4), 3000000000:int8)
            id IN (1, id)                       | or(=(id, 1:int4), =(id, id))
            value * id + 1                      | +:float8(*:float8(value, float8(id)), float8(1:int4))
            upper(note) IS DISTINCT FROM 'A'    | IS DISTINCT FROM(upper:text(note), A:text)
            CASE id WHEN 1 THEN value ELSE 0 END | case(=(id, 1:int4), value, float8(0:int4))
            sum(value) > (SELECT 1)             | >(opaque:float8, ~float8(opaque:int4))
            """)
    void buildsATypedTree(String sql, String expectedTree) {
        List<Query.Column> columns = COLUMN_TYPES.entrySet().stream()
                .map(column -> new Query.Column(
                        column.getKey(),
                        Expr.of(
                                new BoundExpression.ColumnReference(
                                        "t", column.getKey(), SqlType.of(column.getValue())),
                                List.of())))
                .toList();
        Expr translation = PlanningMemory.runCompilation(new MemoryBudget(1 << 30), "user", memory -> {
            Node node = new SqlParser(database, memory)
                    .parseQuery("SELECT " + sql)
                    .getNodes("select_list")
                    .getFirst();
            return ExpressionTranslator.translateExpression(
                    node, Scope.createRoot(new BigintParameters(memory)).withNames(new Namespace(Map.of(), columns)));
        });

        assertThat(formatTree(translation.tree())).isEqualTo(expectedTree);
        assertThat(new DuckDbPrinter(new IdentityHashMap<>()).formatExpression(translation.tree()))
                .isEqualTo(translation.sql());
    }

    private static String formatTree(BoundExpression tree) {
        String typeName = tree.type().pgType().getCatalogName();
        return switch (tree) {
            case InputColumn column -> "input " + column.index();
            case BoundExpression.ColumnReference column -> column.name();
            case BoundExpression.Constant constant -> constant.value() + ":" + typeName;
            case BoundExpression.Parameter parameter -> "$" + parameter.name() + ":" + typeName;
            case BoundExpression.Opaque _ -> "opaque:" + typeName;
            case BoundExpression.Cast cast ->
                formatNode((cast.isForComparison() ? "~" : "") + typeName, Stream.of(cast.operand()));
            case BoundExpression.FunctionCall call ->
                formatNode(call.name() + ":" + typeName, call.arguments().stream());
            case BoundExpression.Case choice ->
                formatNode(
                        "case",
                        Stream.concat(
                                choice.branches().stream()
                                        .flatMap(branch -> Stream.of(branch.condition(), branch.result())),
                                Stream.of(choice.defaultResult())));
            case BoundExpression.Comparison comparison ->
                formatNode(comparison.operator().getSymbol(), Stream.of(comparison.left(), comparison.right()));
            case BoundExpression.And and -> formatNode("and", and.operands().stream());
            case BoundExpression.Or or -> formatNode("or", or.operands().stream());
            case BoundExpression.Not not -> formatNode("not", Stream.of(not.operand()));
            case BoundExpression.IsNull test ->
                formatNode(test.isNegated() ? "is_not_null" : "is_null", Stream.of(test.operand()));
            case BoundExpression.In in ->
                formatNode("in", Stream.concat(Stream.of(in.operand()), in.candidates().stream()));
        };
    }

    private static String formatNode(String name, Stream<BoundExpression> operands) {
        return operands.map(ExpressionTranslatorTest::formatTree).collect(joining(", ", name + "(", ")"));
    }

    /** An environment without sources, in which every parameter is declared bigint. */
    private record BigintParameters(PlanningMemory memory) implements Environment {
        @Override
        public PlanningMemory getMemory() {
            return memory;
        }

        @Override
        public ImmutableMap<String, SqlType> getSourceColumns(String sourceName) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<ResultColumn> describeQuery(String sql) {
            throw new UnsupportedOperationException();
        }

        @Override
        public PgType getParameterType(int number) {
            return PgType.INT8;
        }

        @Override
        public Integer getParameterScale(int number) {
            return null;
        }

        @Override
        public void addResultParameter(int number, PgType columnType) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void inferParameterType(int number, PgType type) {
            throw new UnsupportedOperationException();
        }
    }
}
