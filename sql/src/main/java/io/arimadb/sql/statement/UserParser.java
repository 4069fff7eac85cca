package io.arimadb.sql.statement;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.type.TextValues;
import org.jspecify.annotations.Nullable;

/** Parses CREATE USER and ALTER USER. */
final class UserParser {
    private final TokenCursor cursor;
    private @Nullable String password;
    private @Nullable Boolean administrator;

    UserParser(TokenCursor cursor) {
        this.cursor = cursor;
    }

    Statement parseCreateUser() {
        boolean isKeyword = cursor.isAtAnyWord("current_user", "session_user", "current_role");
        String name = cursor.readIdentifier();
        if (isKeyword || name.equals("public")) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "user name \"%s\" is reserved".formatted(name));
        }
        readOptions();
        if (password == null) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "user \"%s\" needs a password: add PASSWORD '...'".formatted(name));
        }
        return new Statement.CreateUser(name, password, Boolean.TRUE.equals(administrator));
    }

    Statement parseAlterUser() {
        String name =
                cursor.acceptAnyWord("current_user", "session_user", "current_role") ? null : cursor.readIdentifier();
        readOptions();
        return new Statement.AlterUser(name, password, administrator);
    }

    private void readOptions() {
        cursor.acceptWords("with");
        while (!cursor.isAtEnd()) {
            String option = cursor.readValue(Token.Kind.WORD);
            switch (option) {
                case "login", "encrypted" -> {} // Both always hold.
                case "password" -> password = cursor.readValue(Token.Kind.STRING);
                case "superuser" -> administrator = true;
                case "nosuperuser" -> administrator = false;
                default ->
                    throw TokenCursor.createUnsupportedError(
                            "user option " + TextValues.quoteForMessage(option),
                            "expected PASSWORD, SUPERUSER or NOSUPERUSER");
            }
        }
    }
}
