package io.arimadb.expression.bound;

import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** A typed SQL value; {@code object} is null for NULL. */
public record Value(PgType type, @Nullable Object object) {
    public @Nullable Object castTo(PgType targetType, ZoneId timeZone) {
        return object == null ? null : Casts.castValue(object, type, targetType, timeZone);
    }
}
