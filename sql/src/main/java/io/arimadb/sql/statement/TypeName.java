package io.arimadb.sql.statement;

import java.util.List;

/**
 * A type as it is written.
 *
 * @param name the words of the name, without modifiers
 * @param hasModifiers whether a length, precision or scale was given that {@code name} does not express
 */
record TypeName(String name, boolean hasModifiers) {
    private static final int MAX_REAL_PRECISION = 24;

    static TypeName readTypeName(TokenCursor cursor) {
        if (cursor.acceptWords("pg_catalog")) {
            cursor.expectSymbol(".");
        }
        String name = cursor.readIdentifier();
        if (cursor.isAtAnyWord("precision", "varying")) {
            name += " " + cursor.readToken().value();
        }
        List<Long> modifiers = cursor.peekToken().isSymbol("(")
                ? cursor.readParenthesizedList(cursor::readUnsignedInteger)
                : List.of();
        if (name.equals("float") && modifiers.size() == 1) {
            return new TypeName(modifiers.getFirst() <= MAX_REAL_PRECISION ? "float4" : "float8", false);
        }
        if (cursor.acceptWords("with", "time", "zone")) {
            name += " with time zone";
        } else if (cursor.acceptWords("without", "time", "zone")) {
            name += " without time zone";
        }
        if (cursor.acceptSymbol("[")) {
            cursor.expectSymbol("]");
            name += "[]";
        }
        return new TypeName(name, !modifiers.isEmpty());
    }
}
