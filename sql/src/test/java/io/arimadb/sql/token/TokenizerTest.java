package io.arimadb.sql.token;

import static io.arimadb.sql.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Tokenizer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenizerTest {
    @Test
    void decodesQuotesAndSkipsComments() {
        String sql = "SELECT \"A\"\"b\", 'it''s;' /* a /* nested */ ; */ E'\\t\\x41\\u00e9\\'' -- ;\n$q$ ' $$ $q$ $12";

        assertThat(Tokenizer.tokenize(sql))
                .extracting(Token::value)
                .containsExactly("select", "A\"b", ",", "it's;", "\tAé'", " ' $$ ", "12");
    }

    @Test
    void splitsOperatorsAsPostgresDoes() {
        assertThat(Tokenizer.tokenize("a<=-1.5e3::int !~*.5=>+b"))
                .extracting(Token::value)
                .containsExactly("a", "<=", "-", "1.5e3", "::", "int", "!~*", ".5", "=>", "+", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'a", "\"a", "\"\"", "/* /* */", "$a$ b", "E'a\\'", "$0", "$99999999999"})
    void refusesMalformedTokens(String sql) {
        assertSqlError("42601", () -> Tokenizer.tokenize(sql));
    }

    @Test
    void enforcesTheLimits() {
        assertSqlError("54000", () -> Tokenizer.tokenize(" ".repeat(SqlLimits.MAX_STATEMENT_LENGTH + 1)));
        assertSqlError("54000", () -> Tokenizer.tokenize(",".repeat(SqlLimits.MAX_TOKEN_COUNT + 1)));
    }
}
