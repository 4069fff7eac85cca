package io.arimadb.expression.function;

import io.arimadb.expression.type.PgType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function in Java that DuckDB calls for each row. Its result is NULL if an argument is.
 *
 * @param hasSideEffects false if the result depends only on the arguments and the session's time zone
 */
public record ScalarFunction(
        String name, List<PgType> parameterTypes, PgType resultType, boolean hasSideEffects, Body body) {
    public ScalarFunction(String name, List<PgType> parameterTypes, PgType resultType, Body body) {
        this(name, parameterTypes, resultType, false, body);
    }

    /** Takes and returns values of the Java classes that {@link PgType} specifies. */
    @FunctionalInterface
    public interface Body {
        @Nullable
        Object apply(Object[] arguments, ZoneId timeZone);
    }
}
