package io.arimadb.sql.statement;

import io.arimadb.expression.token.TokenCursor;
import java.util.List;

/** Parses ALTER TABLE. */
final class AlterTableParser {
    private AlterTableParser() {}

    static Statement parseAlterTable(TokenCursor cursor) {
        boolean ifExists = cursor.acceptWords("if", "exists");
        cursor.acceptWords("only");
        String tableName = cursor.readTableName();
        if (cursor.acceptWords("rename", "to")) {
            return new Statement.RenameTable(tableName, ifExists, cursor.readIdentifier());
        }
        CreateTableParser definitions = new CreateTableParser(cursor);
        List<Statement.AddedColumn> columns = cursor.readList(() -> readAddition(cursor, definitions));
        return new Statement.AddColumns(tableName, ifExists, columns, definitions.getNotices());
    }

    private static Statement.AddedColumn readAddition(TokenCursor cursor, CreateTableParser definitions) {
        cursor.checkSyntax(!cursor.isAtEnd());
        if (!cursor.acceptWords("add") || cursor.isAtAnyWord("constraint", "primary", "unique", "check", "foreign")) {
            throw TokenCursor.createUnsupportedError(
                    "ALTER TABLE other than RENAME TO and ADD COLUMN",
                    "create a new table with CREATE TABLE AS, and rename it");
        }
        cursor.acceptWords("column");
        boolean ifNotExists = cursor.acceptWords("if", "not", "exists");
        return new Statement.AddedColumn(definitions.readAddedColumn(), ifNotExists);
    }
}
