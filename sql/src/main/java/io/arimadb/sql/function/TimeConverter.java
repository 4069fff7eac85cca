package io.arimadb.sql.function;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.time.ZoneId;

/** Converts keys for a result column that has a table's time type, or is text if the statement was prepared without it. */
record TimeConverter(ColumnType keyType, ZoneId timeZone) {
    Object castKey(long key, PgType columnType) {
        PgType timeType = ColumnTypes.toPgType(keyType);
        if (columnType != timeType && columnType != PgType.TEXT) {
            throw new ArimadbException(ErrorCode.RESULT_TYPE_CHANGED, "cached plan must not change result type");
        }
        if (keyType.isInteger()) {
            return Casts.castValue(
                    Casts.castValue(key, PgType.INT8, timeType, timeZone), timeType, columnType, timeZone);
        }
        ColumnVector keys = new ColumnVector(keyType);
        keys.appendLong(key);
        return Casts.castValue(requireNonNull(ColumnTypes.getValue(keys, 0)), timeType, columnType, timeZone);
    }
}
