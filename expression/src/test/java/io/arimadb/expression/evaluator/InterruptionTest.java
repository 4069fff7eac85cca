package io.arimadb.expression.evaluator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.VectorBatch;
import java.time.ZoneOffset;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The loops whose time is not linear in their input end when their thread is interrupted. */
class InterruptionTest {
    @Test
    void endsTheSearchForADelimiter() {
        ScalarFunction.Body body =
                TemplateFunctions.findBody("java_get_part({0}, {1}, 2)").orElseThrow();

        assertThat(body.apply(new Object[] {"aaabaab", "aab"}, ZoneOffset.UTC)).isEqualTo("");
        assertThat(body.apply(new Object[] {"aaaaa,aa", "aaa"}, ZoneOffset.UTC)).isEqualTo("aa,aa");
        assertCanceled(() -> body.apply(new Object[] {"a".repeat(6000), "a".repeat(3000) + "b"}, ZoneOffset.UTC));
    }

    @Test
    void endsARegularExpressionThatBacktracksWithoutReadingACharacter() {
        ScalarFunction.Body body =
                TemplateFunctions.findBody("java_has_match({0}, {1}, '')").orElseThrow();

        assertThat(body.apply(new Object[] {"a))", "^(a[)]|b)\\)$"}, ZoneOffset.UTC))
                .isEqualTo(true);
        assertCanceled(() -> body.apply(new Object[] {"", "(|)".repeat(20) + "(b|)\\y"}, ZoneOffset.UTC));
    }

    @Test
    void endsTheRowsOfABatch() {
        BoundExpression constant = new BoundExpression.Constant(1, SqlType.of(PgType.INT4));

        assertCanceled(() -> new VectorEvaluator(ZoneOffset.UTC)
                .compileExpression(constant)
                .evaluateBatch(new VectorBatch(List.of(), 1)));
    }

    private static void assertCanceled(ThrowingCallable computation) {
        Thread.currentThread().interrupt();
        try {
            assertThatExceptionOfType(ArimadbException.class)
                    .isThrownBy(computation)
                    .matches(error -> error.getCode() == ErrorCode.QUERY_CANCELED);
        } finally {
            var _ = Thread.interrupted();
        }
    }
}
