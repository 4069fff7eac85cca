package io.arimadb.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import java.sql.SQLException;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on SQL errors. */
public final class SqlAssertions {
    private SqlAssertions() {}

    /** Asserts that {@code action} fails with {@code expectedSqlState}, whether in a client or in the server's code. */
    @CanIgnoreReturnValue
    public static AbstractThrowableAssert<?, ?> assertSqlError(String expectedSqlState, ThrowingCallable action) {
        return assertThatThrownBy(action)
                .satisfies(failure ->
                        assertThat(getSqlState(failure)).as("%s", failure).isEqualTo(expectedSqlState));
    }

    private static String getSqlState(Throwable failure) {
        return switch (failure) {
            case SQLException exception -> exception.getSQLState();
            case ArimadbException exception -> exception.getCode().getSqlState();
            default -> throw new AssertionError("not a SQL error", failure);
        };
    }
}
