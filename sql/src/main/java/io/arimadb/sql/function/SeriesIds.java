package io.arimadb.sql.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.relation.RowType;
import java.time.ZoneOffset;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The column of results that names a series. */
final class SeriesIds {
    static final String COLUMN_NAME = "series_id";

    private SeriesIds() {}

    /** @param idType the type of a table's series column, or text if the statement was prepared without it */
    static <T> RowType<T> appendColumn(RowType<T> rowType, PgType idType, Function<T, @Nullable Object> idGetter) {
        return rowType.withColumn(COLUMN_NAME, idType, row -> castId(idGetter.apply(row), idType));
    }

    static @Nullable Object castId(@Nullable Object id, PgType idType) {
        if (id instanceof String && idType != PgType.TEXT) {
            throw new ArimadbException(ErrorCode.RESULT_TYPE_CHANGED, "cached plan must not change result type");
        }
        return id instanceof Long ? Casts.castValue(id, PgType.INT8, idType, ZoneOffset.UTC) : id;
    }
}
