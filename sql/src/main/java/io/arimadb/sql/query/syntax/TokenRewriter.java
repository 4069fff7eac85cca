package io.arimadb.sql.query.syntax;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.token.SqlQuoting;
import io.arimadb.sql.token.Token;
import io.arimadb.sql.token.Tokenizer;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites PostgreSQL syntax that DuckDB's parser rejects or conflates. Every token is printed anew, so DuckDB sees
 * lower-case identifiers, standard string literals and no comments.
 */
final class TokenRewriter {
    /** Keywords of DuckDB that are ordinary identifiers in PostgreSQL. */
    private static final ImmutableSet<String> DUCKDB_KEYWORDS = ImmutableSet.copyOf(
            Splitter.on(' ')
                    .split(
                            "anti asof columns describe glob lambda map pivot pivot_longer pivot_wider positional qualify semi show struct summarize try_cast unpack unpivot"));

    private static final ImmutableSet<String> BYTEWISE_COLLATIONS = ImmutableSet.of("default", "C", "POSIX");

    private final List<Token> tokens;
    private final List<String> output = new ArrayList<>();
    private int index;

    private TokenRewriter(List<Token> tokens) {
        this.tokens = tokens;
    }

    static String rewriteStatement(String sql) {
        TokenRewriter rewriter = new TokenRewriter(Tokenizer.tokenize(sql));
        QueryLimits.checkTokens(rewriter.tokens);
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
            return 4;
        }
        if (matches(0, "collate") && !matches(-1, "as")) {
            return skipCollation(matches(1, "pg_catalog", ".") ? 3 : 1);
        }
        if (matches(0, "for", "update") || matches(0, "for", "share") || (matches(0, "into") && !matches(-1, "as"))) {
            throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, "SELECT INTO and row locks are not supported");
        }
        if (matches(0, "regexp_matches", "(")) {
            // DuckDB parses the operator ~ as its Boolean function of this name.
            throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, "regexp_matches is not supported; use ~");
        }
        if (matches(0, "real") && (matches(-1, "::") || (matches(-1, "as") && (matches(1, ")") || matches(1, "["))))) {
            // DuckDB parses both real and float as FLOAT.
            output.add("float4");
        } else if (matches(0, "at") && !matches(1, "time", "zone")) {
            output.add("\"at\"");
        } else {
            output.add(formatToken(tokens.get(index)));
        }
        return 1;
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
