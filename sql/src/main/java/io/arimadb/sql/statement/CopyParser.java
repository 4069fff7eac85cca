package io.arimadb.sql.statement;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses COPY, with either the parenthesized option list or the syntax from before PostgreSQL 9.0. */
final class CopyParser {
    private final TokenCursor cursor;
    private final Map<String, List<String>> options = new HashMap<>();

    CopyParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    Statement parseCopy() {
        if (cursor.acceptSymbol("(")) {
            Statement.Query query = new Statement.Query(cursor.readQueryText(_ -> false));
            cursor.expectSymbol(")");
            cursor.expectWords("to");
            return new Statement.CopyQueryOut(query, readStreamAndOptions());
        }
        if (cursor.acceptWords("binary")) {
            addOption(Map.entry("format", List.of("binary")));
        }
        String tableName = cursor.readTableName();
        List<String> columnNames = cursor.readOptionalColumnNames();
        if (cursor.acceptWords("from")) {
            return new Statement.CopyIn(tableName, columnNames, readStreamAndOptions());
        }
        cursor.expectWords("to");
        return new Statement.CopyTableOut(tableName, columnNames, readStreamAndOptions());
    }

    private CopyOptions readStreamAndOptions() {
        if (cursor.isAtAnyWord("program") || cursor.peekToken().kind() == Token.Kind.STRING) {
            throw TokenCursor.createUnsupportedError(
                    "COPY with a server file or program", "use STDIN, STDOUT or psql's \\copy");
        }
        cursor.checkSyntax(cursor.acceptAnyWord("stdin", "stdout"));
        cursor.acceptWords("with");
        if (cursor.peekToken().isSymbol("(")) {
            cursor.readParenthesizedList(this::readOption).forEach(this::addOption);
        } else {
            while (!cursor.isAtEnd() && !cursor.isAtAnyWord("where")) {
                addOption(readLegacyOption());
            }
        }
        if (cursor.acceptWords("where")) {
            throw TokenCursor.createUnsupportedError("COPY ... WHERE");
        }
        return new CopyOptions(options);
    }

    private Map.Entry<String, List<String>> readOption() {
        String name = cursor.readIdentifier();
        if (cursor.acceptSymbol("*")) {
            return Map.entry(name, CopyOptions.ALL_COLUMNS);
        }
        return Map.entry(
                name,
                cursor.peekToken().kind() == Token.Kind.SYMBOL
                        ? cursor.readOptionalColumnNames()
                        : List.of(cursor.readOptionValue()));
    }

    private Map.Entry<String, List<String>> readLegacyOption() {
        if (cursor.isAtAnyWord("csv", "binary")) {
            return Map.entry("format", List.of(cursor.readIdentifier()));
        }
        if (cursor.isAtAnyWord("header", "freeze")) {
            return Map.entry(cursor.readIdentifier(), List.of());
        }
        if (cursor.acceptWords("force")) {
            String name = (cursor.acceptWords("not") ? "force_not_" : "force_") + cursor.readIdentifier();
            return Map.entry(
                    name, cursor.acceptSymbol("*") ? CopyOptions.ALL_COLUMNS : cursor.readList(cursor::readIdentifier));
        }
        cursor.checkSyntax(cursor.isAtAnyWord("delimiter", "null", "quote", "escape", "encoding"));
        String name = cursor.readIdentifier();
        cursor.acceptWords("as");
        return Map.entry(name, List.of(cursor.readValue(Token.Kind.STRING)));
    }

    private void addOption(Map.Entry<String, List<String>> option) {
        if (options.put(option.getKey(), option.getValue()) != null) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR,
                    "COPY option \"%s\" is specified more than once".formatted(option.getKey()));
        }
    }
}
