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
        String alias = cursor.acceptWords("as") ? cursor.readIdentifier() : tableName;
        List<String> columnNames = cursor.isAtQuery() ? List.of() : cursor.readOptionalColumnNames();
        Statement.WriteStatement statement = cursor.acceptWords("values")
                ? parseValues(cursor, tableName, columnNames)
                : new Statement.InsertQuery(
                        tableName,
                        columnNames,
                        new Statement.Query(cursor.readQueryText(token -> token.isWord("returning")
                                || (token.isWord("on") && cursor.peekToken(1).isWord("conflict")))));
        return cursor.acceptWords("on", "conflict")
                ? parseConflictClause(cursor, statement, tableName, alias)
                : statement;
    }

    private static Statement parseConflictClause(
            TokenCursor cursor, Statement.WriteStatement insert, String tableName, String alias) {
        List<String> columnNames = cursor.readOptionalColumnNames();
        boolean namesConstraint = columnNames.isEmpty() && cursor.acceptWords("on", "constraint");
        if (namesConstraint) {
            String name = cursor.readIdentifier();
            if (!name.equals(tableName + "_pkey")) {
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_OBJECT,
                        "constraint \"%1$s\" for table \"%2$s\" does not exist; a primary key is named \"%2$s_pkey\""
                                .formatted(name, tableName));
            }
        }
        if (cursor.acceptWords("do", "nothing")) {
            return new Statement.Upsert(
                    insert, new Statement.Update(tableName, alias, List.of(), null, "true"), columnNames);
        }
        cursor.expectWords("do", "update");
        if (columnNames.isEmpty() && !namesConstraint) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR,
                    "ON CONFLICT DO UPDATE requires the columns of the primary key, or its constraint name");
        }
        List<Statement.Assignment> assignments = UpdateParser.readAssignments(cursor);
        String condition = UpdateParser.getConditionText(UpdateParser.readCondition(cursor));
        return new Statement.Upsert(
                insert, new Statement.Update(tableName, alias, assignments, null, condition), columnNames);
    }

    private static Statement.WriteStatement parseValues(
            TokenCursor cursor, String tableName, List<String> columnNames) {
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
