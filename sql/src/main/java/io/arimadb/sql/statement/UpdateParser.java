package io.arimadb.sql.statement;

import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.sql.statement.Statement.Assignment;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses UPDATE, and the clauses that DELETE and ON CONFLICT share with it. Their expressions are only delimited. */
final class UpdateParser {
    private UpdateParser() {}

    static Statement parseUpdate(TokenCursor cursor) {
        cursor.acceptWords("only");
        String tableName = cursor.readTableName();
        String alias = readAlias(cursor, tableName, "set");
        List<Assignment> assignments = readAssignments(cursor);
        return new Statement.Update(
                tableName,
                alias,
                assignments,
                readOtherTables(cursor, "from"),
                getConditionText(readCondition(cursor)));
    }

    /** Returns the name by which expressions refer to the table. Without AS, an alias is none of {@code nextWords}. */
    static String readAlias(TokenCursor cursor, String tableName, String... nextWords) {
        return cursor.acceptWords("as") || (cursor.peekToken().isIdentifier() && !cursor.isAtAnyWord(nextWords))
                ? cursor.readIdentifier()
                : tableName;
    }

    static List<Assignment> readAssignments(TokenCursor cursor) {
        cursor.expectWords("set");
        List<Assignment> assignments = cursor.readList(() -> readItem(cursor)).stream()
                .flatMap(List::stream)
                .toList();
        Set<String> columnNames = new HashSet<>();
        for (Assignment assignment : assignments) {
            if (!columnNames.add(assignment.columnName())) {
                throw new ArimadbException(
                        ErrorCode.SYNTAX_ERROR,
                        "multiple assignments to same column \"%s\"".formatted(assignment.columnName()));
            }
        }
        return assignments;
    }

    static @Nullable String readOtherTables(TokenCursor cursor, String keyword) {
        return cursor.acceptWords(keyword)
                ? cursor.readUntil(token -> token.isWord("where") || token.isWord("returning"))
                        .getSourceText()
                : null;
    }

    /** Returns the tokens after WHERE. */
    static Optional<TokenCursor> readCondition(TokenCursor cursor) {
        return cursor.acceptWords("where")
                ? Optional.of(cursor.readUntil(token -> token.isWord("returning")))
                : Optional.empty();
    }

    static String getConditionText(Optional<TokenCursor> condition) {
        return condition.map(TokenCursor::getSourceText).orElse("true");
    }

    private static List<Assignment> readItem(TokenCursor cursor) {
        if (!cursor.peekToken().isSymbol("(")) {
            String columnName = cursor.readIdentifier();
            cursor.expectSymbol("=");
            return List.of(new Assignment(columnName, readValue(cursor)));
        }
        List<String> columnNames = cursor.readOptionalColumnNames();
        cursor.expectSymbol("=");
        if (cursor.isAtQuery()) {
            throw TokenCursor.createUnsupportedError(
                    "assigning a subquery to a list of columns", "assign each column, or use UPDATE ... FROM");
        }
        cursor.acceptWords("row");
        List<String> values = cursor.readParenthesizedList(() -> readValue(cursor));
        if (values.size() != columnNames.size()) {
            throw new ArimadbException(ErrorCode.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        return Streams.zip(columnNames.stream(), values.stream(), Assignment::new)
                .toList();
    }

    private static String readValue(TokenCursor cursor) {
        // The default of every column is NULL.
        return cursor.acceptWords("default")
                ? "NULL"
                : cursor.readUntil(token -> token.isSymbol(",")
                                || token.isWord("where")
                                || token.isWord("returning")
                                || (token.isWord("from") && !cursor.followsWord("distinct")))
                        .getSourceText();
    }
}
