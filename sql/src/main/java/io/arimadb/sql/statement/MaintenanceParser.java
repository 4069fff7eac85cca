package io.arimadb.sql.statement;

import com.google.common.base.Ascii;
import io.arimadb.expression.token.TokenCursor;
import java.util.List;

/**
 * Parses the commands that load scripts send, and that have no effect here. They are read to their end, so that a missing
 * semicolon does not hide the next statement.
 */
final class MaintenanceParser {
    private MaintenanceParser() {}

    /** Parses ANALYZE or VACUUM. Compaction is automatic, and there are no planner statistics. */
    static Statement parseMaintenance(TokenCursor cursor, String command) {
        skipParentheses(cursor);
        while (cursor.acceptAnyWord("full", "freeze", "verbose", "analyze", "rootpartition")) {
            // The options have no effect.
        }
        String commandTag = Ascii.toUpperCase(command);
        if (cursor.isAtEnd()) {
            return new Statement.NoOperation(commandTag);
        }
        List<String> tableNames = cursor.readList(() -> {
            String tableName = cursor.readTableName();
            var _ = cursor.readOptionalColumnNames();
            return tableName;
        });
        return new Statement.Maintenance(commandTag, tableNames);
    }

    static Statement parseCreateIndex(TokenCursor cursor) {
        cursor.acceptWords("concurrently");
        cursor.acceptWords("if", "not", "exists");
        if (!cursor.isAtAnyWord("on")) {
            var _ = cursor.readIdentifier();
        }
        cursor.expectWords("on");
        cursor.acceptWords("only");
        String tableName = cursor.readTableName();
        skipNamedOption(cursor, "using");
        cursor.checkSyntax(cursor.peekToken().isSymbol("("));
        skipParentheses(cursor);
        if (cursor.acceptWords("include")) {
            skipParentheses(cursor);
        }
        var _ = cursor.acceptWords("nulls", "distinct") || cursor.acceptWords("nulls", "not", "distinct");
        if (cursor.acceptWords("with")) {
            skipParentheses(cursor);
        }
        skipNamedOption(cursor, "tablespace");
        return new Statement.CreateIndex(
                tableName,
                cursor.acceptWords("where") ? cursor.readUntil(_ -> false).getSourceText() : null);
    }

    private static void skipNamedOption(TokenCursor cursor, String keyword) {
        if (cursor.acceptWords(keyword)) {
            var _ = cursor.readIdentifier();
        }
    }

    private static void skipParentheses(TokenCursor cursor) {
        if (cursor.acceptSymbol("(")) {
            cursor.readUntil(token -> token.isSymbol(";"));
            cursor.expectSymbol(")");
        }
    }
}
