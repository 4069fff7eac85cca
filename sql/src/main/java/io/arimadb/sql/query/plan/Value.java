package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import io.arimadb.sql.type.Casts;
import io.arimadb.sql.type.PgType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed SQL value; {@code object} is null for NULL. */
record Value(PgType type, @Nullable Object object) {
    @Nullable
    Object castTo(PgType targetType, ZoneId timeZone) {
        PgType targetElementType = targetType.getElementType();
        if (object instanceof List<?> elements && targetElementType != null) {
            PgType elementType = requireNonNull(type.getElementType());
            return elements.stream()
                    .map(element -> new Value(elementType, element).castTo(targetElementType, timeZone))
                    .toList();
        }
        return object == null ? null : Casts.castValue(object, type, targetType, timeZone);
    }
}
