package io.arimadb.sql.statement;

import com.google.common.base.Ascii;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.expression.token.TokenCursor;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Parses GRANT and REVOKE of table privileges. */
final class GrantParser {
    private final TokenCursor cursor;
    private final boolean isGranted;
    private final Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    private final List<String> notices = new ArrayList<>();

    GrantParser(TokenCursor cursor, boolean isGranted) {
        this.cursor = cursor;
        this.isGranted = isGranted;
    }

    Statement parseStatement() {
        refuseGrantOption("grant", "option", "for");
        do {
            readPrivilege();
        } while (cursor.acceptSymbol(","));
        cursor.expectWords("on");
        List<String> tableNames = readTableNames();
        cursor.expectWords(isGranted ? "to" : "from");
        List<Grant> grants = cursor.readList(this::readGrantee).stream()
                .flatMap(grantee -> privileges.stream().map(privilege -> new Grant(grantee, privilege)))
                .toList();
        refuseGrantOption("with", "grant", "option");
        if (!isGranted) {
            cursor.acceptAnyWord("cascade", "restrict");
        }
        return new Statement.ChangeGrants(isGranted, tableNames, grants, notices);
    }

    private void readPrivilege() {
        String name = Ascii.toUpperCase(cursor.readIdentifier());
        switch (name) {
            case "INSERT", "DELETE", "TRUNCATE" -> privileges.add(Privilege.valueOf(name));
            case "UPDATE" ->
                throw TokenCursor.createUnsupportedError(
                        "privilege UPDATE", "UPDATE needs the privileges INSERT and DELETE");
            case "ALL" -> {
                cursor.acceptWords("privileges");
                privileges.addAll(EnumSet.allOf(Privilege.class));
                if (!isGranted) {
                    notices.add("REVOKE ALL does not revoke SELECT; every user can read every table");
                }
            }
            case "SELECT" -> {
                if (!isGranted) {
                    throw TokenCursor.createUnsupportedError("REVOKE SELECT", "every user can read every table");
                }
                notices.add("GRANT SELECT has no effect; every user can read every table");
            }
            default ->
                throw TokenCursor.createUnsupportedError(
                        "privilege or role \"%s\"".formatted(name), "expected INSERT, DELETE, TRUNCATE or ALL");
        }
        if (cursor.peekToken().isSymbol("(")) {
            throw TokenCursor.createUnsupportedError("a privilege on columns");
        }
    }

    private List<String> readTableNames() {
        if (cursor.acceptWords("all", "tables", "in", "schema")) {
            String schema = cursor.readIdentifier();
            if (!schema.equals("public")) {
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_SCHEMA,
                        "schema \"%s\" has no tables; all tables are in schema \"public\"".formatted(schema));
            }
            return List.of();
        }
        if (cursor.isAtAnyWord("schema", "database") && !cursor.peekToken(1).isWord(isGranted ? "to" : "from")) {
            throw TokenCursor.createUnsupportedError(
                    "a privilege on a " + cursor.readIdentifier(), "every user can connect and create tables");
        }
        cursor.acceptWords("table");
        return cursor.readList(cursor::readTableName);
    }

    private String readGrantee() {
        return cursor.acceptWords("public") ? Grant.PUBLIC : cursor.readIdentifier();
    }

    private void refuseGrantOption(String... words) {
        if (cursor.acceptWords(words)) {
            throw TokenCursor.createUnsupportedError(
                    "GRANT OPTION", "only a table's owner and administrators can grant");
        }
    }
}
