package io.arimadb.sql.statement;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.sql.statement.Statement.NoOperation;
import io.arimadb.sql.statement.Statement.SetSetting;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the statements that control transactions, settings and cursors. */
final class SessionParser {
    private SessionParser() {}

    static Statement parseBegin(TokenCursor cursor) {
        cursor.acceptAnyWord("work", "transaction");
        return new Statement.Begin(readTransactionModes(cursor, ""));
    }

    static Statement parseEndTransaction(TokenCursor cursor, boolean commit) {
        cursor.acceptAnyWord("work", "transaction");
        cursor.acceptWords("and", "no", "chain");
        if (!commit && cursor.acceptWords("to")) {
            return new Statement.RollBackToSavepoint(readSavepointName(cursor));
        }
        if (cursor.isAtAnyWord("and", "prepared")) {
            throw TokenCursor.createUnsupportedError("a chained or prepared transaction");
        }
        return new Statement.EndTransaction(commit);
    }

    static String readSavepointName(TokenCursor cursor) {
        String name = cursor.readIdentifier();
        return name.equals("savepoint") && !cursor.isAtEnd() ? cursor.readIdentifier() : name;
    }

    /** LISTEN is refused, so there is never a channel to leave. Connection pools send this. */
    static Statement parseUnlisten(TokenCursor cursor) {
        if (!cursor.acceptSymbol("*")) {
            var _ = cursor.readIdentifier();
        }
        return new NoOperation("UNLISTEN");
    }

    /** Returns the modes as settings, whose names start with {@code prefix}. */
    private static List<SetSetting> readTransactionModes(TokenCursor cursor, String prefix) {
        List<SetSetting> modes = new ArrayList<>();
        while (!cursor.isAtEnd()) {
            if (cursor.acceptWords("isolation", "level")) {
                if (cursor.isAtAnyWord("serializable")) {
                    throw TokenCursor.createUnsupportedError("the isolation level SERIALIZABLE", "use REPEATABLE READ");
                }
                boolean isRepeatable = cursor.acceptWords("repeatable", "read");
                cursor.checkSyntax(isRepeatable
                        || (cursor.acceptWords("read") && cursor.acceptAnyWord("committed", "uncommitted")));
                modes.add(new SetSetting(
                        prefix + "transaction_isolation", isRepeatable ? "repeatable read" : "read committed", false));
            } else if (cursor.acceptWords("read")) {
                modes.add(new SetSetting(
                        prefix + "transaction_read_only", Boolean.toString(cursor.isAtAnyWord("only")), false));
                cursor.checkSyntax(cursor.acceptAnyWord("only", "write"));
            } else {
                cursor.acceptWords("not");
                cursor.expectWords("deferrable");
            }
            cursor.acceptSymbol(",");
        }
        return modes;
    }

    static Statement parseSet(TokenCursor cursor) {
        if (cursor.acceptWords("session", "characteristics", "as", "transaction")) {
            return new Statement.SetModes(readTransactionModes(cursor, "default_"));
        }
        boolean local = cursor.isAtAnyWord("local");
        cursor.acceptAnyWord("local", "session");
        if (cursor.acceptWords("transaction")) {
            return new Statement.SetModes(readTransactionModes(cursor, ""));
        }
        if (cursor.isAtAnyWord("role", "authorization")) {
            throw TokenCursor.createUnsupportedError("changing the user of a session", "connect as that user");
        }
        boolean hasSpecialSyntax = cursor.isAtAnyWord("time", "names", "schema");
        String name = readSettingName(cursor);
        cursor.checkSyntax(cursor.acceptWords("to") || cursor.acceptSymbol("=") || hasSpecialSyntax);
        boolean isDefault = cursor.acceptWords("default") || (hasSpecialSyntax && cursor.acceptWords("local"));
        if (isDefault) {
            return new SetSetting(name, null, local);
        }
        if (name.equals("timezone") && cursor.isAtAnyWord("interval")) {
            throw TokenCursor.createUnsupportedError(
                    "an interval as the time zone", "write a number of hours, such as 10");
        }
        List<String> values = cursor.readList(cursor::readOptionValue);
        if (name.equals("search_path")) {
            values = Lists.transform(values, SqlQuoting::quoteIdentifier);
        }
        return new SetSetting(name, String.join(", ", values), local);
    }

    static Statement parseReset(TokenCursor cursor) {
        return cursor.acceptWords("all")
                ? new Statement.ResetAll()
                : new SetSetting(readSettingName(cursor), null, false);
    }

    static Statement parseShow(TokenCursor cursor) {
        return new Statement.Show(cursor.acceptWords("all") ? null : readSettingName(cursor));
    }

    private static String readSettingName(TokenCursor cursor) {
        if (cursor.acceptWords("time", "zone")) {
            return "timezone";
        }
        if (cursor.acceptWords("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        String name = cursor.readIdentifier();
        return switch (name) {
            case "names" -> "client_encoding";
            case "schema" -> "search_path";
            default -> cursor.acceptSymbol(".") ? name + '.' + cursor.readIdentifier() : name;
        };
    }

    static Statement parseDiscard(TokenCursor cursor) {
        cursor.checkSyntax(cursor.isAtAnyWord("all", "plans", "sequences", "temp", "temporary"));
        if (cursor.acceptAnyWord("temp", "temporary")) {
            return new Statement.DiscardTemporary();
        }
        return cursor.acceptWords("all")
                ? new Statement.DiscardAll()
                : new NoOperation("DISCARD " + Ascii.toUpperCase(cursor.readIdentifier()));
    }

    static Statement parseDeallocate(TokenCursor cursor) {
        cursor.acceptWords("prepare");
        return new Statement.Deallocate(readNameOrAll(cursor));
    }

    static @Nullable String readNameOrAll(TokenCursor cursor) {
        return cursor.acceptWords("all") ? null : cursor.readIdentifier();
    }

    static Statement parseDeclare(TokenCursor cursor) {
        String name = cursor.readIdentifier();
        cursor.acceptWords("no", "scroll");
        if (cursor.isAtAnyWord("binary", "scroll") || cursor.acceptWords("cursor", "with", "hold")) {
            throw TokenCursor.createUnsupportedError("a BINARY, SCROLL or WITH HOLD cursor");
        }
        cursor.expectWords("cursor");
        cursor.acceptWords("without", "hold");
        cursor.expectWords("for");
        return new Statement.DeclareCursor(name, new Statement.Query(cursor.readQueryText(_ -> false)));
    }

    static Statement parseFetch(TokenCursor cursor) {
        cursor.acceptAnyWord("forward", "next");
        if (cursor.isAtAnyWord("prior", "first", "last", "absolute", "relative", "backward")) {
            throw TokenCursor.createUnsupportedError(
                    "FETCH " + Ascii.toUpperCase(cursor.readIdentifier()), "cursors are forward-only");
        }
        long rowCount = cursor.peekToken().kind() == Token.Kind.NUMBER
                ? cursor.readUnsignedInteger()
                : cursor.acceptWords("all") ? Long.MAX_VALUE : 1;
        cursor.acceptAnyWord("from", "in");
        return new Statement.Fetch(cursor.readIdentifier(), rowCount);
    }
}
