package io.arimadb.sql.statement;

import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import java.util.List;

/** Parses BACKUP and RESTORE, after their first word. */
final class BackupParser {
    private BackupParser() {}

    static Statement parseBackup(TokenCursor cursor) {
        List<String> tableNames = cursor.acceptWords("table") ? cursor.readList(cursor::readTableName) : List.of();
        cursor.expectWords("to", "stdout");
        return new Statement.Backup(tableNames, cursor.acceptWords("since") ? cursor.readValue(Token.Kind.STRING) : "");
    }

    static Statement parseRestore(TokenCursor cursor) {
        boolean hasOnlyTables = cursor.acceptWords("tables");
        cursor.expectWords("from", "stdin");
        return new Statement.Restore(hasOnlyTables);
    }
}
