package io.arimadb.expression.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.Token.Kind;
import io.arimadb.expression.type.TextValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A position in a list of tokens, with the primitives of a recursive-descent parser. */
public final class TokenCursor {
    private static final Token END = new Token(Kind.SYMBOL, "", 0, 0);

    private final String sql;
    private final List<Token> tokens;
    private int position;
    private final Set<String> unqualifiedTableNames = new LinkedHashSet<>();
    private final Set<String> qualifiedTableNames = new LinkedHashSet<>();

    public TokenCursor(String sql, List<Token> tokens) {
        this.sql = sql;
        this.tokens = tokens;
    }

    public static ArimadbException createUnsupportedError(String feature, String hint) {
        return new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported; " + hint);
    }

    public static ArimadbException createUnsupportedError(String feature) {
        return new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    public boolean isAtEnd() {
        return position == tokens.size();
    }

    public Token peekToken() {
        return peekToken(0);
    }

    /** Past the end, returns a token that matches no word and no symbol. */
    public Token peekToken(int offset) {
        return position + offset < tokens.size() ? tokens.get(position + offset) : END;
    }

    @CanIgnoreReturnValue
    public Token readToken() {
        checkSyntax(!isAtEnd());
        return tokens.get(position++);
    }

    /** Returns whether the last consumed token is {@code word}. */
    public boolean followsWord(String word) {
        return position > 0 && tokens.get(position - 1).isWord(word);
    }

    public boolean isAtAnyWord(String... words) {
        return peekToken().kind() == Kind.WORD
                && Arrays.asList(words).contains(peekToken().value());
    }

    /** Consumes the whole sequence {@code words}, or nothing. */
    @CanIgnoreReturnValue
    public boolean acceptWords(String... words) {
        for (int index = 0; index < words.length; index++) {
            if (!peekToken(index).isWord(words[index])) {
                return false;
            }
        }
        position += words.length;
        return true;
    }

    @CanIgnoreReturnValue
    public boolean acceptAnyWord(String... words) {
        return advanceIf(isAtAnyWord(words));
    }

    @CanIgnoreReturnValue
    public boolean acceptSymbol(String symbol) {
        return advanceIf(peekToken().isSymbol(symbol));
    }

    private boolean advanceIf(boolean isMatch) {
        position += isMatch ? 1 : 0;
        return isMatch;
    }

    public void expectWords(String... words) {
        for (String word : words) {
            checkSyntax(acceptWords(word));
        }
    }

    public void expectSymbol(String symbol) {
        checkSyntax(acceptSymbol(symbol));
    }

    public String readValue(Kind kind) {
        checkSyntax(peekToken().kind() == kind);
        return readToken().value();
    }

    public long readUnsignedInteger() {
        Long value =
                peekToken().kind() == Kind.NUMBER ? Longs.tryParse(peekToken().value()) : null;
        if (value == null) {
            throw createSyntaxError();
        }
        position++;
        return value;
    }

    /** Reads the value of an option: an identifier, a string or a signed number. */
    public String readOptionValue() {
        if (peekToken().isSymbol("-") || peekToken().isSymbol("+")) {
            return readToken().value() + readValue(Kind.NUMBER);
        }
        checkSyntax(peekToken().kind() != Kind.SYMBOL && peekToken().kind() != Kind.PARAMETER);
        return readToken().value();
    }

    public String readIdentifier() {
        checkSyntax(peekToken().isIdentifier());
        String name = readToken().value();
        SqlLimits.checkLimit(
                "length of identifier " + TextValues.quoteForMessage(name),
                name.getBytes(UTF_8).length,
                SqlLimits.MAX_IDENTIFIER_BYTES);
        return name;
    }

    /** Reads a table name with the optional schema {@code public}. */
    public String readTableName() {
        String name = readIdentifier();
        if (!acceptSymbol(".")) {
            unqualifiedTableNames.add(name);
            return name;
        }
        if (!name.equals("public")) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_SCHEMA,
                    "schema \"%s\" cannot hold tables; all tables are in schema \"public\"".formatted(name));
        }
        String qualifiedName = readIdentifier();
        qualifiedTableNames.add(qualifiedName);
        return qualifiedName;
    }

    /** Returns the names that {@link #readTableName} read after a schema. */
    public Set<String> getQualifiedTableNames() {
        return Set.copyOf(qualifiedTableNames);
    }

    /** Returns the names that {@link #readTableName} read without a schema. */
    public List<String> getUnqualifiedTableNames() {
        return List.copyOf(unqualifiedTableNames);
    }

    /** Reads one or more elements separated by commas. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementReader.get());
        } while (acceptSymbol(","));
        return elements;
    }

    public <T> List<T> readParenthesizedList(Supplier<T> elementReader) {
        expectSymbol("(");
        List<T> elements = readList(elementReader);
        expectSymbol(")");
        return elements;
    }

    public List<String> readOptionalColumnNames() {
        return peekToken().isSymbol("(") ? readParenthesizedList(this::readIdentifier) : List.of();
    }

    /** Consumes and returns the tokens before the first terminator outside brackets, or an unmatched closing bracket. */
    @CanIgnoreReturnValue
    public TokenCursor readUntil(Predicate<Token> isTerminator) {
        int firstIndex = position;
        for (int depth = 0; !isAtEnd(); position++) {
            Token token = peekToken();
            boolean isClosing = token.isSymbol(")") || token.isSymbol("]");
            if (depth == 0 && (isClosing || isTerminator.test(token))) {
                break;
            }
            depth += isClosing ? -1 : token.isSymbol("(") || token.isSymbol("[") ? 1 : 0;
        }
        return new TokenCursor(sql, tokens.subList(firstIndex, position));
    }

    /** Returns whether a query starts here, possibly in parentheses. */
    public boolean isAtQuery() {
        int offset = 0;
        while (peekToken(offset).isSymbol("(")) {
            offset++;
        }
        return Stream.of("select", "with", "values", "table").anyMatch(peekToken(offset)::isWord);
    }

    public String readQueryText(Predicate<Token> isTerminator) {
        checkSyntax(isAtQuery());
        return readUntil(isTerminator).getSourceText();
    }

    /** Returns the text from the first token to the last, whatever the position. */
    public String getSourceText() {
        checkSyntax(!tokens.isEmpty());
        return sql.substring(tokens.getFirst().start(), tokens.getLast().end());
    }

    /** Returns the zero-based index of each parameter among the tokens, whatever the position. */
    public List<Integer> listParameterIndexes() {
        return tokens.stream()
                .filter(token -> token.kind() == Kind.PARAMETER)
                .map(token -> Integer.parseInt(token.value()) - 1)
                .toList();
    }

    public void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    public ArimadbException createSyntaxError() {
        String location = isAtEnd()
                ? "end of input"
                : "or near " + TextValues.quoteForMessage(peekToken().getText(sql));
        return new ArimadbException(ErrorCode.SYNTAX_ERROR, "syntax error at " + location);
    }
}
