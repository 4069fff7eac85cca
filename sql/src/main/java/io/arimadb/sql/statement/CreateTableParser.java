package io.arimadb.sql.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.token.TypeName;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Parses CREATE TABLE and CREATE TABLE AS. */
final class CreateTableParser {
    private static final String TIME_COLUMN = "time_column";
    private static final String TIME_RESOLUTION = "time_resolution";

    /** PostgreSQL's and Greenplum's options for physical storage, which never change a result. */
    private static final ImmutableSet<String> IGNORED_OPTIONS = ImmutableSet.of(
            "appendonly",
            "appendoptimized",
            "orientation",
            "compresstype",
            "compresslevel",
            "blocksize",
            "checksum",
            "fillfactor");

    private static final ImmutableMap<String, String> CONSTRAINTS_BY_FIRST_WORD = ImmutableMap.of(
            "unique",
            "UNIQUE",
            "check",
            "CHECK",
            "foreign",
            "FOREIGN KEY",
            "references",
            "REFERENCES",
            "default",
            "DEFAULT",
            "collate",
            "COLLATE",
            "like",
            "LIKE");

    private final TokenCursor cursor;
    private final List<String> notices = new ArrayList<>();
    private final Map<String, String> options = new HashMap<>();
    private List<String> keyColumnNames = List.of();

    CreateTableParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    Statement.WriteStatement parseCreateTable() {
        boolean ifNotExists = cursor.acceptWords("if", "not", "exists");
        String tableName = cursor.readTableName();
        boolean hasColumnDefinitions = cursor.peekToken().isSymbol("(")
                && !cursor.peekToken(2).isSymbol(",")
                && !cursor.peekToken(2).isSymbol(")");
        if (!hasColumnDefinitions) {
            return parseCreateTableAs(tableName, ifNotExists);
        }
        List<Column> columns = cursor.readParenthesizedList(this::readElement).stream()
                .flatMap(Optional::stream)
                .toList();
        readOptions();
        skipCommitAction();
        skipDistribution();
        if (cursor.acceptWords("partition", "by")) {
            throw TokenCursor.createUnsupportedError("PARTITION BY", "remove it, since every table is indexed by time");
        }
        return new Statement.CreateTable(
                tableName,
                ifNotExists,
                new TableDefinition(columns, keyColumnNames, options.get(TIME_COLUMN), options.get(TIME_RESOLUTION))
                        .createSchema(),
                notices);
    }

    private Statement.WriteStatement parseCreateTableAs(String tableName, boolean ifNotExists) {
        List<String> columnNames = cursor.readOptionalColumnNames();
        readOptions();
        if (options.containsKey(TIME_RESOLUTION)) {
            throw TableDefinition.createResolutionError();
        }
        skipCommitAction();
        cursor.expectWords("as");
        Statement.Query query = new Statement.Query(cursor.readQueryText(this::isEndOfQuery));
        boolean withData = cursor.acceptWords("with", "data") || !cursor.acceptWords("with", "no", "data");
        skipDistribution();
        return new Statement.CreateTableAs(
                tableName, ifNotExists, columnNames, options.get(TIME_COLUMN), query, withData);
    }

    private boolean isEndOfQuery(Token token) {
        Token second = cursor.peekToken(1);
        if (token.isWord("distributed")) {
            return second.isWord("by") || second.isWord("randomly") || second.isWord("replicated");
        }
        boolean isCommonTableExpression =
                cursor.peekToken(2).isWord("as") || cursor.peekToken(2).isSymbol("(");
        return token.isWord("with") && (second.isWord("no") || second.isWord("data")) && !isCommonTableExpression;
    }

    /** Returns empty for a table constraint. */
    private Optional<Column> readElement() {
        if (!acceptPrimaryKey()) {
            return Optional.of(readColumn());
        }
        keyColumnNames = cursor.readParenthesizedList(cursor::readIdentifier);
        return Optional.empty();
    }

    /** Reads the definition of a column that ALTER TABLE adds. */
    Column readAddedColumn() {
        Column column = readColumn();
        if (!keyColumnNames.isEmpty()) {
            throw TokenCursor.createUnsupportedError(
                    "adding a primary key", "create a new table, and fill it with INSERT ... SELECT");
        }
        return column;
    }

    /** Returns the notices for the columns read so far. */
    List<String> getNotices() {
        return notices;
    }

    private void skipCommitAction() {
        if (cursor.acceptWords("on", "commit") && !cursor.acceptWords("preserve", "rows")) {
            throw TokenCursor.createUnsupportedError(
                    "ON COMMIT " + Ascii.toUpperCase(cursor.readIdentifier()),
                    "drop or truncate the table with a statement");
        }
    }

    private Column readColumn() {
        String name = cursor.readIdentifier();
        TypeName typeName = TypeName.readTypeName(cursor);
        PgType type = PgType.findByName(typeName.name())
                .orElseThrow(() -> TokenCursor.createUnsupportedError(
                        "type \"%s\" of column \"%s\"".formatted(typeName.name(), name),
                        "use an integer, floating-point, numeric, timestamp, date, boolean or text type"));
        Column column = ColumnTypes.createColumn(name, type, readConstraints(name));
        if (column.declaredNumeric() || typeName.hasModifiers()) {
            notices.add("column \"%s\" is stored as %s%s"
                    .formatted(
                            name,
                            column.type().getSqlName(),
                            typeName.hasModifiers() ? "; its declared length or precision is not applied" : ""));
        }
        return column;
    }

    /** Returns whether the column is NOT NULL. */
    private boolean readConstraints(String columnName) {
        boolean notNull = false;
        while (true) {
            if (cursor.acceptWords("null") || cursor.acceptWords("default", "null")) {
                continue;
            }
            if (cursor.acceptWords("generated")) {
                throw TokenCursor.createUnsupportedError("GENERATED");
            }
            if (acceptPrimaryKey()) {
                keyColumnNames = List.of(columnName);
                continue;
            }
            if (!cursor.acceptWords("not", "null")) {
                return notNull;
            }
            notNull = true;
        }
    }

    /** Refuses any other constraint than NOT NULL. The name of a constraint is not kept. */
    private boolean acceptPrimaryKey() {
        if (cursor.acceptWords("constraint")) {
            var _ = cursor.readIdentifier();
        }
        if (cursor.acceptWords("primary", "key")) {
            if (!keyColumnNames.isEmpty()) {
                throw new ArimadbException(ErrorCode.INVALID_TABLE_DEFINITION, "multiple primary keys are not allowed");
            }
            return true;
        }
        String constraint = CONSTRAINTS_BY_FIRST_WORD.get(cursor.peekToken().value());
        if (constraint != null && cursor.peekToken().kind() == Token.Kind.WORD) {
            throw TokenCursor.createUnsupportedError(
                    constraint + " in CREATE TABLE", "the only constraints are NOT NULL and PRIMARY KEY");
        }
        return false;
    }

    private void readOptions() {
        if (!cursor.acceptWords("with")) {
            return;
        }
        for (Map.Entry<String, String> option : cursor.readParenthesizedList(this::readOption)) {
            if (option.getKey().equals(TIME_COLUMN) || option.getKey().equals(TIME_RESOLUTION)) {
                options.put(option.getKey(), option.getValue());
            } else if (!IGNORED_OPTIONS.contains(option.getKey())) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "unrecognized table option \"%s\"; expected time_column or time_resolution"
                                .formatted(option.getKey()));
            }
        }
    }

    private Map.Entry<String, String> readOption() {
        String name = cursor.readIdentifier();
        cursor.expectSymbol("=");
        return Map.entry(name, cursor.readOptionValue());
    }

    /** Greenplum's clause has no effect, since the cluster places blocks itself. */
    private void skipDistribution() {
        if (cursor.acceptWords("distributed") && !cursor.acceptAnyWord("randomly", "replicated")) {
            cursor.expectWords("by");
            cursor.checkSyntax(!cursor.readOptionalColumnNames().isEmpty());
        }
    }
}
