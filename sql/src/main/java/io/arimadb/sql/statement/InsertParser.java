package io.arimadb.sql.statement;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.TokenCursor;
import java.util.List;
import java.util.function.Supplier;

/** Parses INSERT. */
final class InsertParser {
    private InsertParser() {}

    static Statement parseInsert(TokenCursor cursor) {
        cursor.expectWords("into");
        String tableName = cursor.readTableName();
        List<String> columnNames = cursor.isAtQuery() ? List.of() : cursor.readOptionalColumnNames();
        Statement statement = cursor.acceptWords("values")
                ? parseValues(cursor, tableName, columnNames)
                : new Statement.InsertQuery(
                        tableName,
                        columnNames,
                        new Statement.Query(cursor.readQueryText(token -> token.isWord("returning")
                                || (token.isWord("on") && cursor.peekToken(1).isWord("conflict")))));
        if (cursor.acceptWords("on", "conflict")) {
            throw TokenCursor.createUnsupportedError("ON CONFLICT", StatementParser.CORRECTION_HINT);
        }
        return statement;
    }

    private static Statement parseValues(TokenCursor cursor, String tableName, List<String> columnNames) {
        ExpressionParser expressions = new ExpressionParser();
        Supplier<Expression> valueReader =
                () -> expressions.parseExpression(cursor.readUntil(token -> token.isSymbol(",")));
        List<List<Expression>> rows = cursor.readList(() -> cursor.readParenthesizedList(valueReader));
        if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
            throw new ArimadbException(ErrorCode.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        return new Statement.InsertValues(tableName, columnNames, rows, expressions.getComputedQuery());
    }
}
