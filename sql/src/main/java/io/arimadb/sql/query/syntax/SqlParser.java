package io.arimadb.sql.query.syntax;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Tokenizer;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.duckdb.ScanSource;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts SQL text to a syntax tree with DuckDB's parser. */
public final class SqlParser {
    /** A field of each query of a statement that has WITH RECURSIVE, of which DuckDB's tree keeps no trace. */
    public static final String MAY_BE_RECURSIVE = "may_be_recursive";

    /** The type of the operator {@code operand op ANY (array)}, whose children are the operand and the array. */
    public static final String ARRAY_COMPARISON = "COMPARE_ANY_ELEMENT";

    /** About the JSON of a token and its copy, so that a shortage usually shows before DuckDB has parsed the query. */
    private static final int JSON_BYTES_PER_TOKEN = 512;

    private final Database database;
    private final PlanningMemory memory;

    public SqlParser(Database database, PlanningMemory memory) {
        this.database = database;
        this.memory = memory;
    }

    /** Parses one query in PostgreSQL's syntax. */
    public Node parseQuery(String sql) {
        List<Token> tokens = Tokenizer.tokenize(sql);
        QueryLimits.checkTokens(tokens);
        memory.reserveTemporaryBytes((long) tokens.size() * JSON_BYTES_PER_TOKEN);
        String rewritten = TokenRewriter.rewriteStatement(tokens);
        Node result = readTree(serializeStatement(rewritten));
        if (result.getText("error_message").startsWith("Max expression depth")) {
            throw createDepthError(null);
        }
        if (result.getText("error_message").startsWith("Unknown ordered aggregate")) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "WITHIN GROUP is not supported except for percentile_cont, percentile_disc and mode");
        }
        if (result.getText("error_message").startsWith("Only SELECT statements")) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "WITH before UPDATE, DELETE or another data-modifying statement is not supported; move the WITH query into a subquery of that statement");
        }
        if (result.isTrue("error")) {
            ErrorCode code = result.getText("error_type").equals("parser")
                    ? ErrorCode.SYNTAX_ERROR
                    : ErrorCode.FEATURE_NOT_SUPPORTED;
            throw new ArimadbException(code, result.getText("error_message"));
        }
        List<Node> statements = result.getNodes("statements");
        if (statements.size() != 1) {
            throw new ArimadbException(ErrorCode.SYNTAX_ERROR, "expected one query, got " + statements.size());
        }
        if (rewritten.contains("with recursive ")) {
            result.findAll(Node::isQuery).forEach(query -> query.setField(MAY_BE_RECURSIVE, true));
        }
        result.visitPostOrder(SqlParser::restoreArrayComparison);
        return statements.getFirst().getNode("node");
    }

    /**
     * DuckDB expands ANY (array) to a subquery, whose call of unnest has no position in the text. An aggregate or a window
     * function in the array would then belong to that subquery.
     */
    private static void restoreArrayComparison(Node node) {
        if (!node.getText("subquery_type").equals("ANY")) {
            return;
        }
        List<Node> items = node.getNode("subquery").getNode("node").getNodes("select_list");
        if (items.size() == 1
                && items.getFirst().isCallOf("unnest")
                && !items.getFirst().hasLocation()) {
            Node array = items.getFirst().getArguments().getFirst();
            node.replaceWith(Nodes.createOperator(ARRAY_COMPARISON, List.of(node.getNode("child"), array))
                    .setField("comparison_type", node.getText("comparison_type")));
        }
    }

    /** The JSON reader's nesting limit also bounds the recursion of every later pass over the tree. */
    private Node readTree(String json) {
        memory.addBytes(json.length());
        try {
            return TreeReader.readTree(json, memory);
        } catch (IOException e) {
            throw createDepthError(e);
        }
    }

    private static ArimadbException createDepthError(@Nullable Throwable cause) {
        return new ArimadbException(
                ErrorCode.LIMIT_EXCEEDED, "the query's operators or subqueries are nested too deeply", cause);
    }

    private String serializeStatement(String sql) {
        try (RowCursor cursor = database.executeQuery(
                "SELECT json_serialize_sql($1::VARCHAR)",
                _ -> sql,
                _ -> ScanSource.createEmpty(List.of()),
                ZoneOffset.UTC)) {
            cursor.next();
            return (String) requireNonNull(cursor.getValue(0));
        }
    }
}
