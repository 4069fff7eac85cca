package io.arimadb.sql.query.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Rewrites PostgreSQL syntax that DuckDB's parser rejects or conflates. Every token is printed anew, so DuckDB sees
 * lower-case identifiers, standard string literals and no comments.
 */
public final class TokenRewriter {
    /** The function that stands for ANY after LIKE. */
    public static final String LIKE_ANY = "like any";

    /** The function that stands for ALL after LIKE. */
    public static final String LIKE_ALL = "like all";

    /** Stands for the function {@code date}, which the parser would turn into a cast with another column name. */
    public static final String DATE_FUNCTION = "date function";

    private static final ImmutableSet<String> INTERVAL_UNITS =
            ImmutableSet.of("year", "month", "day", "hour", "minute", "second");

    /** The words that DuckDB's parser accepts, and drops, after the type {@code interval}. */
    private static final Pattern INTERVAL_FIELD = Pattern.compile(
            "(year|quarter|month|week|day|hour|minute|(milli|micro)?second|decade)s?|centur(y|ies)|millenni(um|a)");

    /** Syntax of PostgreSQL that DuckDB's parser rejects or misreads, with the name that an error gives it. */
    private static final ImmutableMap<List<String>, String> UNSUPPORTED_SYNTAX =
            ImmutableMap.<List<String>, String>builder()
                    .put(List.of("for", "update"), "a row lock")
                    .put(List.of("for", "share"), "a row lock")
                    .put(List.of("for", "no", "key"), "a row lock")
                    .put(List.of("for", "key", "share"), "a row lock")
                    .put(List.of("row", "with", "ties"), "WITH TIES")
                    .put(List.of("rows", "with", "ties"), "WITH TIES")
                    .put(List.of("between", "symmetric"), "BETWEEN SYMMETRIC")
                    .put(List.of("group", "by", "distinct"), "GROUP BY DISTINCT")
                    .put(List.of("from", "rows", "from"), "ROWS FROM")
                    .put(List.of("similar"), "SIMILAR TO")
                    .put(List.of("variadic"), "VARIADIC")
                    .put(List.of("::", "setof"), "SETOF")
                    .put(List.of("using", "<"), "ORDER BY with USING")
                    .put(List.of("using", ">"), "ORDER BY with USING")
                    .put(List.of("search", "depth"), "SEARCH")
                    .put(List.of("search", "breadth"), "SEARCH")
                    .put(List.of("select", "from"), "an empty select list")
                    .put(List.of("select", ")"), "an empty select list")
                    .put(List.of(",", ")"), "a trailing comma")
                    .put(List.of(",", "]"), "a trailing comma")
                    .put(List.of(",", "from"), "a trailing comma")
                    .put(List.of("count", "(", ")"), "count() without *")
                    .put(List.of("#"), "the operator #")
                    .put(List.of("|/"), "the operator |/")
                    .put(List.of("||/"), "the operator ||/")
                    .put(List.of("=="), "the operator ==")
                    .put(List.of("//"), "the operator //")
                    .put(List.of("ifnull", "("), "ifnull, for which there is coalesce,")
                    // DuckDB parses the operator ~ as its Boolean function of this name.
                    .put(List.of("regexp_matches", "("), "regexp_matches")
                    .buildOrThrow();

    /** Keywords of DuckDB that are ordinary identifiers in PostgreSQL. */
    private static final ImmutableSet<String> DUCKDB_KEYWORDS = ImmutableSet.copyOf(
            Splitter.on(' ')
                    .split(
                            "anti asof columns describe glob lambda map pivot pivot_longer pivot_wider positional qualify semi show struct summarize try_cast unpack unpivot"));

    /** The functions that the parser substitutes for {@code count(*)} and LIKE. */
    private static final ImmutableSet<String> DUCKDB_FUNCTIONS =
            ImmutableSet.of("count_star", "like_escape", "ilike_escape", "not_like_escape", "not_ilike_escape");

    private static final ImmutableSet<String> BYTEWISE_COLLATIONS = ImmutableSet.of("default", "C", "POSIX");

    private final List<Token> tokens;
    private final List<String> output = new ArrayList<>();

    /** For each open parenthesis, the text that closes it. */
    private final Deque<String> closers = new ArrayDeque<>();

    private int index;
    private int bracketDepth;

    private TokenRewriter(List<Token> tokens) {
        this.tokens = tokens;
    }

    static String rewriteStatement(List<Token> tokens) {
        TokenRewriter rewriter = new TokenRewriter(tokens);
        while (rewriter.index < rewriter.tokens.size()) {
            rewriter.index += rewriter.rewriteTokens();
        }
        return String.join(" ", rewriter.output);
    }

    /** Rewrites the tokens at {@code index}, and returns how many it consumed. */
    private int rewriteTokens() {
        if (matches(0, "operator", "(", "pg_catalog", ".") && matches(5, ")")) {
            output.add(formatToken(tokens.get(index + 4)));
            return 6;
        }
        if (matches(0, "extract", "(") && matches(3, "from")) {
            output.add("\"extract\"("
                    + SqlQuoting.quoteString(tokens.get(index + 2).value()) + ",");
            closers.push(")");
            return 4;
        }
        if (matches(0, "collate") && !matches(-1, "as")) {
            return skipCollation(matches(1, "pg_catalog", ".") ? 3 : 1);
        }
        checkSupported();
        if (matches(0, "is", "unknown") || matches(0, "is", "not", "unknown")) {
            // The parser would read IS NULL, which accepts any type.
            output.add(matches(1, "not") ? "is distinct from null::bool" : "is not distinct from null::bool");
            return matches(1, "not") ? 3 : 2;
        }
        if (matches(0, "array", "(") || matches(0, "lateral", "(")) {
            // The parser leaves no trace of either word, so each becomes a function of its subquery.
            output.add(SqlQuoting.quoteIdentifier(getValue(0)) + "((");
            closers.push("))");
            return 2;
        }
        int typeTokenCount = rewriteType();
        if (typeTokenCount > 0) {
            return typeTokenCount;
        }
        output.add(rewriteToken());
        return 1;
    }

    private void checkSupported() {
        if (matches(0, "interval")
                && hasKind(1, Token.Kind.WORD)
                && INTERVAL_FIELD.matcher(getValue(1)).matches()) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the type interval %1$s is not supported; multiply a number by interval '1 %1$s'"
                            .formatted(getValue(1)));
        }
        if (matches(-1, "as") || matches(-1, ".")) {
            return;
        }
        if (hasKind(0, Token.Kind.NUMBER)
                && hasKind(1, Token.Kind.WORD)
                && tokens.get(index).end() == tokens.get(index + 1).start()) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR,
                    "trailing junk after numeric literal at or near \"%s%s\"".formatted(getValue(0), getValue(1)));
        }
        if (matches(0, "u", "&")
                && tokens.get(index).end() == tokens.get(index + 1).start()
                && (hasKind(2, Token.Kind.STRING) || hasKind(2, Token.Kind.QUOTED_IDENTIFIER))) {
            throw createUnsupportedError("a Unicode escape with U&");
        }
        if (matches(0, "select") && index == tokens.size() - 1) {
            throw createUnsupportedError("an empty select list");
        }
        if (matches(-1, ")", "filter", "(") && !matches(2, "where")) {
            throw createUnsupportedError("FILTER without WHERE");
        }
        if (matches(1, "(") && DUCKDB_FUNCTIONS.contains(getValue(0))) {
            throw createUnsupportedError("function " + getValue(0));
        }
        if (isAtDuckDbSyntax()) {
            throw new ArimadbException(ErrorCode.SYNTAX_ERROR, "syntax error at or near \"%s\"".formatted(getValue(0)));
        }
        if (matches(0, "into")) {
            throw createUnsupportedError("SELECT INTO");
        }
        UNSUPPORTED_SYNTAX.forEach((words, feature) -> {
            if (matches(0, words.getFirst()) && matches(0, words.toArray(String[]::new))) {
                throw createUnsupportedError(feature);
            }
        });
    }

    /** Returns whether a form starts here that only DuckDB accepts, and that leaves no trace in the syntax tree. */
    private boolean isAtDuckDbSyntax() {
        return (matches(0, ",") && index == tokens.size() - 1)
                || (matches(0, ":") && bracketDepth == 0)
                || (matches(1, "not", "null") && !mayPrecedeNot(tokens.get(index)))
                || (hasKind(0, Token.Kind.STRING) && matches(1, "."))
                || (matches(0, ")", ".") && matches(3, "("))
                || (matches(0, "(", "from") && !matches(-1, "trim"))
                || (matches(-1, "::", "double") && !matches(1, "precision"))
                || (matches(0, "array", "[", "]") && !matches(3, "::") && !matches(3, ")", "::") && !matches(3, "as"));
    }

    private static boolean mayPrecedeNot(Token token) {
        return token.kind() == Token.Kind.SYMBOL
                ? !token.isSymbol("]")
                : token.kind() == Token.Kind.WORD
                        && token.value()
                                .matches(
                                        "is|not|and|or|select|distinct|all|from|where|having|on|by|case|when|then|else");
    }

    private String rewriteToken() {
        bracketDepth += matches(0, "[") ? 1 : matches(0, "]") ? -1 : 0;
        if (matches(0, "(")) {
            closers.push(")");
        } else if (matches(0, ")") && !closers.isEmpty()) {
            return closers.pop();
        } else if (matches(0, "at") && !matches(1, "time", "zone")) {
            return "\"at\"";
        } else if (matches(0, "date", "(") && !matches(-1, "as") && !matches(-1, ")")) {
            return SqlQuoting.quoteIdentifier(DATE_FUNCTION);
        } else if (matches(-1, ")", "overlaps")) {
            return "&&";
        } else if ((matches(-1, "like") || matches(-1, "ilike"))
                && (matches(0, "any", "(") || matches(0, "all", "("))) {
            return SqlQuoting.quoteIdentifier(matches(0, "any") ? LIKE_ANY : LIKE_ALL);
        }
        return formatToken(tokens.get(index));
    }

    /** Rewrites a type name that DuckDB's parser would change, and returns how many tokens it consumed, if any. */
    private int rewriteType() {
        boolean isCastTarget =
                matches(-1, "::") || (matches(-1, "as") && (matches(1, ")") || matches(1, "[") || hasModifier()));
        if (matches(0, "real") && (isCastTarget || hasKind(1, Token.Kind.STRING))) {
            output.add("float4");
            return 1;
        }
        if ((matches(0, "char") || matches(0, "character") || matches(0, "nchar"))
                && !matches(1, "varying")
                && isCastTarget) {
            output.add(hasModifier() ? "bpchar" : "bpchar(1)");
            return 1;
        }
        if ((matches(0, "timestamp") || matches(0, "timestamptz") || matches(0, "time")) && hasModifier()) {
            boolean hasZone = matches(4, "with", "time", "zone");
            output.add(SqlQuoting.quoteIdentifier(
                    getValue(0) + (hasZone ? "tz" : "") + TypeNames.PRECISION_SEPARATOR + getValue(2)));
            return hasZone || matches(4, "without", "time", "zone") ? 7 : 4;
        }
        if (matches(0, "interval")
                && hasKind(1, Token.Kind.STRING)
                && hasKind(2, Token.Kind.WORD)
                && INTERVAL_UNITS.contains(getValue(2))) {
            if (matches(3, "to")
                    || matches(3, "(")
                    || !getValue(1).matches(matches(2, "second") ? "[+-]?[\\d.]+" : "[+-]?\\d+")) {
                throw createUnsupportedError("an interval literal with fields, other than a whole number of one unit,");
            }
            output.add("interval " + SqlQuoting.quoteString(getValue(1) + " " + getValue(2)));
            return 3;
        }
        return 0;
    }

    private boolean hasModifier() {
        return matches(1, "(") && hasKind(2, Token.Kind.NUMBER) && matches(3, ")");
    }

    private boolean hasKind(int offset, Token.Kind kind) {
        return index + offset < tokens.size() && tokens.get(index + offset).kind() == kind;
    }

    private String getValue(int offset) {
        return tokens.get(index + offset).value();
    }

    private static ArimadbException createUnsupportedError(String feature) {
        return new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    private int skipCollation(int nameOffset) {
        String name = index + nameOffset < tokens.size()
                ? tokens.get(index + nameOffset).value()
                : "";
        if (!BYTEWISE_COLLATIONS.contains(name)) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "collation \"%s\" is not supported; text is ordered by its bytes".formatted(name));
        }
        return nameOffset + 1;
    }

    /** Returns whether the tokens from {@code index + offset} are the given words and symbols. */
    private boolean matches(int offset, String... expected) {
        int position = index + offset;
        for (String text : expected) {
            if (position < 0 || position >= tokens.size()) {
                return false;
            }
            Token token = tokens.get(position++);
            if (!token.isWord(text) && !token.isSymbol(text)) {
                return false;
            }
        }
        return true;
    }

    private static String formatToken(Token token) {
        return switch (token.kind()) {
            case WORD ->
                DUCKDB_KEYWORDS.contains(token.value()) || !CharMatcher.ascii().matchesAllOf(token.value())
                        ? SqlQuoting.quoteIdentifier(token.value())
                        : token.value();
            case QUOTED_IDENTIFIER -> SqlQuoting.quoteIdentifier(token.value());
            case STRING -> SqlQuoting.quoteString(token.value());
            case PARAMETER -> "$" + token.value();
            case NUMBER, SYMBOL -> token.value();
        };
    }
}
