package io.arimadb.expression.token;

import java.util.List;
import java.util.Optional;

/**
 * A type as it is written.
 *
 * @param name the words of the name, without modifiers
 * @param hasModifiers whether a length, precision or scale was given that {@code name} does not express
 */
public record TypeName(String name, boolean hasModifiers) {
    private static final int MAX_REAL_PRECISION = 24;

    /** Returns the type name in {@code text}, or empty if other tokens follow it. */
    public static Optional<TypeName> parseTypeName(String text) {
        TokenCursor cursor = new TokenCursor(text, Tokenizer.tokenize(text));
        return Optional.of(readTypeName(cursor)).filter(_ -> cursor.isAtEnd());
    }

    public static TypeName readTypeName(TokenCursor cursor) {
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
