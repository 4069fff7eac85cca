package io.arimadb.sql.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.token.Tokenizer;
import io.arimadb.expression.type.TextValues;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses SQL text into statements. A query is only delimited here. */
public final class StatementParser {
    private static final String[] UNSUPPORTED_COMMANDS = {
        "call",
        "checkpoint",
        "cluster",
        "comment",
        "do",
        "execute",
        "import",
        "listen",
        "load",
        "lock",
        "merge",
        "move",
        "notify",
        "prepare",
        "reassign",
        "refresh",
        "reindex",
        "security"
    };

    private static final Pattern SAVEPOINT_PREFIX =
            Pattern.compile("(?i)(?:(?:RELEASE|SAVEPOINT) [a-z_]\\w{0,62}; ?){1,4}");

    private StatementParser() {}

    /** Parses statements separated by semicolons. Text without any gives one empty statement. */
    public static List<Statement> parseStatements(String sql) {
        TokenCursor script;
        try {
            script = new TokenCursor(sql, Tokenizer.tokenize(sql));
        } catch (ArimadbException e) {
            return refuseAfterSavepoints(sql, e);
        }
        List<Statement> statements = new ArrayList<>();
        while (!script.isAtEnd()) {
            TokenCursor cursor = script.readUntil(token -> token.isSymbol(";"));
            if (!script.acceptSymbol(";") && !script.isAtEnd()) {
                return refuseAfterSavepoints(sql, script.createSyntaxError());
            }
            if (!cursor.isAtEnd() && !(Iterables.getLast(statements, null) instanceof Statement.Refused)) {
                try {
                    statements.add(parseStatement(cursor));
                } catch (ArimadbException e) {
                    statements.add(deferError(e, statements));
                }
            }
        }
        return statements.isEmpty() ? List.of(Statement.NoOperation.EMPTY) : statements;
    }

    /**
     * Returns the savepoint commands at the start of a query string that is refused as a whole, followed by its {@code
     * error}; see {@link #deferError}. Throws that error if there is none.
     */
    public static List<Statement> refuseAfterSavepoints(String sqlStart, ArimadbException error) {
        Matcher prefix = SAVEPOINT_PREFIX.matcher(sqlStart);
        if (!prefix.lookingAt()) {
            throw error;
        }
        List<Statement> statements = new ArrayList<>(parseStatements(prefix.group()));
        statements.add(new Statement.Refused(error));
        return statements;
    }

    /**
     * As in PostgreSQL, only a syntax error keeps the earlier statements from running. Savepoint commands run even then:
     * psqlODBC prefixes them to each statement, and rolls the whole transaction back if they have not run.
     */
    private static Statement deferError(ArimadbException error, List<Statement> earlierStatements) {
        if (earlierStatements.isEmpty()
                || (error.getCode() == ErrorCode.SYNTAX_ERROR
                        && !earlierStatements.stream()
                                .allMatch(earlier -> earlier instanceof Statement.AddSavepoint
                                        || earlier instanceof Statement.ReleaseSavepoint))) {
            throw error;
        }
        return new Statement.Refused(error);
    }

    private static Statement parseStatement(TokenCursor cursor) {
        if (cursor.isAtAnyWord(UNSUPPORTED_COMMANDS)) {
            throw TokenCursor.createUnsupportedError(Ascii.toUpperCase(cursor.readIdentifier()));
        }
        Statement statement = cursor.isAtQuery() ? parseQuery(cursor) : parseCommand(cursor);
        if (cursor.acceptWords("returning")) {
            throw TokenCursor.createUnsupportedError("RETURNING");
        }
        cursor.checkSyntax(cursor.isAtEnd());
        List<String> tableNames = cursor.getUnqualifiedTableNames();
        if (statement instanceof Statement.CreateTemporary && tableNames.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_TABLE_DEFINITION, "a temporary table cannot be in schema \"public\"");
        }
        return tableNames.isEmpty()
                ? statement
                : new Statement.Unqualified(tableNames, cursor.getQualifiedTableNames(), statement);
    }

    private static Statement parseQuery(TokenCursor cursor) {
        Statement query = new Statement.Query(cursor.readQueryText(
                token -> token.isWord("insert") && cursor.peekToken(1).isWord("into")));
        if (!cursor.isAtEnd()) {
            throw TokenCursor.createUnsupportedError("WITH before INSERT", "write INSERT INTO name WITH ... SELECT");
        }
        return query;
    }

    private static Statement parseCommand(TokenCursor cursor) {
        String command = cursor.readValue(Token.Kind.WORD);
        return switch (command) {
            case "begin", "start" -> SessionParser.parseBegin(cursor);
            case "commit", "end" -> SessionParser.parseEndTransaction(cursor, true);
            case "rollback", "abort" -> SessionParser.parseEndTransaction(cursor, false);
            case "savepoint" -> new Statement.AddSavepoint(cursor.readIdentifier());
            case "release" -> new Statement.ReleaseSavepoint(SessionParser.readSavepointName(cursor));
            case "unlisten" -> SessionParser.parseUnlisten(cursor);
            case "set" -> SessionParser.parseSet(cursor);
            case "reset" -> SessionParser.parseReset(cursor);
            case "show" -> SessionParser.parseShow(cursor);
            case "discard" -> SessionParser.parseDiscard(cursor);
            case "deallocate" -> SessionParser.parseDeallocate(cursor);
            case "declare" -> SessionParser.parseDeclare(cursor);
            case "fetch" -> SessionParser.parseFetch(cursor);
            case "close" -> new Statement.CloseCursor(SessionParser.readNameOrAll(cursor));
            case "explain" -> parseExplain(cursor);
            case "insert" -> InsertParser.parseInsert(cursor);
            case "delete" -> DeleteParser.parseDelete(cursor);
            case "copy" -> new CopyParser(cursor).parseCopy();
            case "create" -> parseCreate(cursor);
            case "alter" -> parseAlter(cursor);
            case "drop" -> parseDrop(cursor);
            case "truncate" -> parseTruncate(cursor);
            case "grant" -> new GrantParser(cursor, true).parseStatement();
            case "revoke" -> new GrantParser(cursor, false).parseStatement();
            case "backup" -> BackupParser.parseBackup(cursor);
            case "restore" -> BackupParser.parseRestore(cursor);
            case "analyze", "vacuum" -> MaintenanceParser.parseMaintenance(cursor, command);
            case "update" -> UpdateParser.parseUpdate(cursor);
            default ->
                throw new ArimadbException(
                        ErrorCode.SYNTAX_ERROR, "syntax error at or near " + TextValues.quoteForMessage(command));
        };
    }

    private static Statement parseExplain(TokenCursor cursor) {
        boolean hasOptions = cursor.isAtAnyWord("analyze", "analyse", "verbose")
                || (cursor.peekToken(0).isSymbol("(") && !cursor.isAtQuery());
        if (hasOptions || cursor.isAtAnyWord("explain")) {
            throw TokenCursor.createUnsupportedError("EXPLAIN with options", "write EXPLAIN and then the statement");
        }
        Statement statement = cursor.isAtQuery() ? parseQuery(cursor) : parseCommand(cursor);
        return switch (statement) {
            case Statement.Query query -> new Statement.Explain(query, query, null);
            case Statement.InsertQuery insert -> new Statement.Explain(insert, insert.query(), insert.tableName());
            case Statement.CreateTableAs create -> new Statement.Explain(create, create.query(), create.tableName());
            default ->
                throw TokenCursor.createUnsupportedError(
                        "EXPLAIN of this statement", "explain a query, INSERT ... SELECT or CREATE TABLE AS");
        };
    }

    private static Statement parseCreate(TokenCursor cursor) {
        if (cursor.acceptWords("table") || cursor.acceptWords("unlogged", "table")) {
            return new CreateTableParser(cursor).parseCreateTable();
        }
        if (cursor.acceptWords("index")) {
            return MaintenanceParser.parseCreateIndex(cursor);
        }
        if (cursor.acceptAnyWord("temp", "temporary")
                || cursor.acceptWords("local", "temp")
                || cursor.acceptWords("local", "temporary")) {
            if (!cursor.acceptWords("table")) {
                throw TokenCursor.createUnsupportedError(
                        "CREATE TEMPORARY " + Ascii.toUpperCase(cursor.readIdentifier()));
            }
            return new Statement.CreateTemporary(new CreateTableParser(cursor).parseCreateTable());
        }
        boolean mayReplace = cursor.acceptWords("or", "replace");
        if (cursor.acceptWords("view")) {
            return parseCreateView(cursor, mayReplace);
        }
        expectUser(cursor, mayReplace ? "CREATE OR REPLACE" : "CREATE");
        return new UserParser(cursor).parseCreateUser();
    }

    private static Statement parseCreateView(TokenCursor cursor, boolean mayReplace) {
        String viewName = cursor.readTableName();
        List<String> columnNames = cursor.readOptionalColumnNames();
        cursor.expectWords("as");
        return new Statement.CreateView(
                viewName, mayReplace, columnNames, new Statement.Query(cursor.readQueryText(_ -> false)));
    }

    private static Statement parseAlter(TokenCursor cursor) {
        if (cursor.acceptWords("table")) {
            return AlterTableParser.parseAlterTable(cursor);
        }
        expectUser(cursor, "ALTER");
        return new UserParser(cursor).parseAlterUser();
    }

    private static Statement parseDrop(TokenCursor cursor) {
        if (cursor.acceptWords("view")) {
            boolean ifExists = cursor.acceptWords("if", "exists");
            return new Statement.DropViews(readTableNames(cursor), ifExists);
        }
        boolean isTable = cursor.acceptWords("table");
        if (!isTable) {
            expectUser(cursor, "DROP");
        }
        boolean ifExists = cursor.acceptWords("if", "exists");
        return isTable
                ? new Statement.DropTables(readTableNames(cursor), ifExists)
                : new Statement.DropUser(cursor.readIdentifier(), ifExists);
    }

    private static void expectUser(TokenCursor cursor, String command) {
        if (!cursor.acceptAnyWord("user", "role")) {
            throw TokenCursor.createUnsupportedError(command + ' ' + Ascii.toUpperCase(cursor.readIdentifier()));
        }
    }

    private static Statement parseTruncate(TokenCursor cursor) {
        cursor.acceptWords("table");
        List<String> tableNames = cursor.readList(() -> {
            cursor.acceptWords("only");
            return cursor.readTableName();
        });
        // No table inherits from another or has a sequence, so neither ONLY nor this clause has an effect.
        if (cursor.acceptAnyWord("continue", "restart")) {
            cursor.expectWords("identity");
        }
        cursor.acceptAnyWord("cascade", "restrict");
        return new Statement.Truncate(tableNames.stream().distinct().toList());
    }

    /** A view finds its tables by name at each use and depends on none, so CASCADE and RESTRICT are the same. */
    private static List<String> readTableNames(TokenCursor cursor) {
        List<String> tableNames = cursor.readList(cursor::readTableName);
        cursor.acceptAnyWord("cascade", "restrict");
        return tableNames.stream().distinct().toList();
    }
}
