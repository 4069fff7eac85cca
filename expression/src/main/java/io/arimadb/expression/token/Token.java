package io.arimadb.expression.token;

/**
 * One lexical element of SQL text.
 *
 * @param value a word in lower case, a string or quoted identifier without quotes and escapes, the digits of a
 *     parameter, or else the source text
 * @param start the index of the first character in the source text
 * @param end the index after the last character
 */
public record Token(Kind kind, String value, int start, int end) {
    /** The lexical class of a token. */
    public enum Kind {
        /** A keyword or an unquoted identifier. */
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        PARAMETER,
        /** An operator or punctuation. */
        SYMBOL
    }

    /** Returns whether this is the unquoted {@code word}, which must be given in lower case. */
    public boolean isWord(String word) {
        return kind == Kind.WORD && value.equals(word);
    }

    public boolean isSymbol(String symbol) {
        return kind == Kind.SYMBOL && value.equals(symbol);
    }

    public boolean isIdentifier() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }

    /** Returns this token as it is written in {@code sql}, the text that was tokenized. */
    public String getText(String sql) {
        return sql.substring(start, end);
    }
}
