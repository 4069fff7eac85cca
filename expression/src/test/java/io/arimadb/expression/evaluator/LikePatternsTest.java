package io.arimadb.expression.evaluator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ArimadbException;
import org.junit.jupiter.api.Test;

class LikePatternsTest {
    @Test
    void interruptionEndsAQuadraticMatch() {
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> LikePatterns.matchesPattern("a".repeat(6000), "%" + "a".repeat(3000) + "b"))
                    .isInstanceOf(ArimadbException.class);
        } finally {
            var _ = Thread.interrupted();
        }
    }
}
