package io.arimadb.expression.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.Token.Kind;
import io.arimadb.expression.type.BackslashEscapes;
import io.arimadb.expression.type.TextValues;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL text by PostgreSQL's lexical rules, with {@code standard_conforming_strings} on. */
public final class Tokenizer {
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final CharMatcher WORD_START = CharMatcher.inRange('a', 'z')
            .or(CharMatcher.inRange('A', 'Z'))
            .or(CharMatcher.is('_'))
            .or(CharMatcher.ascii().negate());
    private static final CharMatcher WORD_PART = WORD_START.or(DIGIT).or(CharMatcher.is('$'));
    private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f");
    private static final CharMatcher LINE_PART = CharMatcher.noneOf("\n\r");
    private static final CharMatcher OPERATOR_PART = CharMatcher.anyOf("+-*/<>=~!@#%^&|`?");
    private static final CharMatcher STANDARD_OPERATOR_PART = CharMatcher.anyOf("+-*/<>=");
    private static final CharMatcher SIGN = CharMatcher.anyOf("+-");
    private static final Pattern NUMBER = Pattern.compile("(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
    private static final Pattern DOLLAR_TAG = Pattern.compile("\\$[\\w\\P{ASCII}]*+\\$");

    private final String sql;
    private final List<Token> tokens = new ArrayList<>();
    private int start;
    private int position;

    private Tokenizer(String sql) {
        this.sql = sql;
    }

    /** Returns the tokens of {@code sql}, without whitespace and comments. */
    public static List<Token> tokenize(String sql) {
        SqlLimits.checkLimit("statement length", sql.length(), SqlLimits.MAX_STATEMENT_LENGTH);
        Tokenizer tokenizer = new Tokenizer(sql);
        while (tokenizer.position < sql.length()) {
            tokenizer.readElement();
        }
        return tokenizer.tokens;
    }

    private void readElement() {
        start = position;
        char first = sql.charAt(position);
        char second = position + 1 < sql.length() ? sql.charAt(position + 1) : ' ';
        if (WHITESPACE.matches(first)) {
            position++;
        } else if (first == '-' && second == '-') {
            readWhile(LINE_PART);
        } else if (first == '/' && second == '*') {
            skipBlockComment();
        } else if (first == '\'') {
            addToken(Kind.STRING, readQuoted(false));
        } else if (first == '"') {
            readQuotedIdentifier();
        } else if ((first == 'e' || first == 'E') && second == '\'') {
            readEscapeString();
        } else if (WORD_START.matches(first)) {
            addToken(Kind.WORD, Ascii.toLowerCase(readWhile(WORD_PART)));
        } else if (DIGIT.matches(first) || (first == '.' && DIGIT.matches(second))) {
            addToken(Kind.NUMBER, readMatch(NUMBER));
        } else if (first == '$' && DIGIT.matches(second)) {
            readParameter();
        } else if (first == '$') {
            readDollarQuotedString();
        } else if (OPERATOR_PART.matches(first)) {
            readOperator();
        } else {
            position += first == ':' && (second == ':' || second == '=') ? 2 : 1;
            addToken(Kind.SYMBOL, sql.substring(start, position));
        }
    }

    private void addToken(Kind kind, String value) {
        tokens.add(new Token(kind, value, start, position));
        SqlLimits.checkLimit("statement token count", tokens.size(), SqlLimits.MAX_TOKEN_COUNT);
    }

    private String readWhile(CharMatcher matcher) {
        int firstIndex = position;
        while (position < sql.length() && matcher.matches(sql.charAt(position))) {
            position++;
        }
        return sql.substring(firstIndex, position);
    }

    private String readMatch(Pattern pattern) {
        Matcher matcher = pattern.matcher(sql).region(position, sql.length());
        if (!matcher.lookingAt()) {
            throw createError("syntax error");
        }
        position = matcher.end();
        return matcher.group();
    }

    private void skipBlockComment() {
        int depth = 0;
        do {
            if (position >= sql.length()) {
                throw createError("unterminated /* comment");
            }
            int depthChange = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
            depth += depthChange;
            position += depthChange == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private String readQuoted(boolean hasBackslashEscapes) {
        char quote = sql.charAt(position++);
        StringBuilder value = new StringBuilder();
        while (position < sql.length()) {
            char current = sql.charAt(position++);
            if (current == quote) {
                if (position == sql.length() || sql.charAt(position) != quote) {
                    return value.toString();
                }
                position++;
            }
            value.append(current);
            if (hasBackslashEscapes && current == '\\' && position < sql.length()) {
                value.append(sql.charAt(position++));
            }
        }
        throw createError("unterminated quoted " + (quote == '"' ? "identifier" : "string"));
    }

    private void readQuotedIdentifier() {
        String name = readQuoted(false);
        if (name.isEmpty()) {
            throw createError("zero-length delimited identifier");
        }
        addToken(Kind.QUOTED_IDENTIFIER, name);
    }

    private void readEscapeString() {
        position++;
        byte[] escaped = readQuoted(true).getBytes(UTF_8);
        byte[] decoded = BackslashEscapes.decodeEscapes(escaped, 0, escaped.length, true);
        addToken(Kind.STRING, TextValues.decodeUtf8(decoded, 0, decoded.length));
    }

    private void readParameter() {
        position++;
        Integer number = Ints.tryParse(readWhile(DIGIT));
        if (number == null || number < 1 || number > SqlLimits.MAX_PARAMETER_COUNT) {
            throw createError("parameter number must be between 1 and " + SqlLimits.MAX_PARAMETER_COUNT);
        }
        addToken(Kind.PARAMETER, number.toString());
    }

    private void readDollarQuotedString() {
        String tag = readMatch(DOLLAR_TAG);
        int closingIndex = sql.indexOf(tag, position);
        if (closingIndex < 0) {
            throw createError("unterminated dollar-quoted string");
        }
        String value = sql.substring(position, closingIndex);
        position = closingIndex + tag.length();
        addToken(Kind.STRING, value);
    }

    private void readOperator() {
        do {
            position++;
            if (position - start > SqlLimits.MAX_IDENTIFIER_BYTES) {
                throw createError("operator too long");
            }
        } while (position < sql.length()
                && OPERATOR_PART.matches(sql.charAt(position))
                && !sql.startsWith("--", position)
                && !sql.startsWith("/*", position));
        // In "a<-1" the sign belongs to the operand.
        String operator = sql.substring(start, position);
        if (STANDARD_OPERATOR_PART.matchesAllOf(operator)) {
            position = start + Math.max(1, SIGN.trimTrailingFrom(operator).length());
        }
        addToken(Kind.SYMBOL, sql.substring(start, position));
    }

    private ArimadbException createError(String problem) {
        return new ArimadbException(
                ErrorCode.SYNTAX_ERROR, problem + " at or near " + TextValues.quoteForMessage(sql.substring(start)));
    }
}
