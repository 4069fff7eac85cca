package io.arimadb.cli.export;

import static io.arimadb.expression.token.SqlQuoting.quoteIdentifier;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBWritableVector;

/**
 * A column of a result on its way to Parquet. DuckDB receives its values as booleans, bigints, doubles or texts, and converts them to the type of
 * the file.
 */
record ExportedColumn(String name, PgType type) {
    DuckDBColumnType getVectorType() {
        return switch (type) {
            case BOOL -> DuckDBColumnType.BOOLEAN;
            case INT2, INT4, INT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DuckDBColumnType.BIGINT;
            case FLOAT4, FLOAT8, NUMERIC -> DuckDBColumnType.DOUBLE;
            default -> DuckDBColumnType.VARCHAR;
        };
    }

    /** Returns the item of a select list that converts the vector named {@code source}. */
    String formatConversion(String source) {
        String expression = switch (type) {
            case DATE -> "DATE '2000-01-01' + %s::INTEGER".formatted(source);
            case TIME -> "make_timestamp(%s)::TIME".formatted(source);
            case TIMESTAMP -> "make_timestamp(%s + %d)".formatted(source, DateTimes.POSTGRES_EPOCH_MICROS);
            case TIMESTAMPTZ -> "make_timestamptz(%s + %d)".formatted(source, DateTimes.POSTGRES_EPOCH_MICROS);
            default -> source + "::" + getFileType(type);
        };
        return expression + " AS " + quoteIdentifier(name);
    }

    /** Sets a row of {@code vector} to the next {@code length} bytes of {@code input}, which have COPY's binary format. */
    void writeValue(ByteBuffer input, int length, DuckDBWritableVector vector, int row) {
        int offset = input.position();
        input.position(offset + length);
        switch (type) {
            case BOOL -> vector.setBoolean(row, input.get(offset) != 0);
            case INT2 -> vector.setLong(row, input.getShort(offset));
            case INT4, DATE -> vector.setLong(row, input.getInt(offset));
            case INT8, TIME, TIMESTAMP, TIMESTAMPTZ -> vector.setLong(row, input.getLong(offset));
            case FLOAT4 -> vector.setDouble(row, input.getFloat(offset));
            case FLOAT8 -> vector.setDouble(row, input.getDouble(offset));
            case NUMERIC ->
                vector.setDouble(row, ((Number) type.decodeBinary(input.slice(offset, length))).doubleValue());
            case TEXT -> vector.setString(row, new String(input.array(), offset, length, UTF_8));
            default -> vector.setString(row, formatValue(type.decodeBinary(input.slice(offset, length)), type));
        }
    }

    private static String getFileType(PgType type) {
        return switch (type) {
            case BOOL -> "BOOLEAN";
            case INT2 -> "SMALLINT";
            case INT4 -> "INTEGER";
            case INT8 -> "BIGINT";
            case FLOAT4 -> "FLOAT";
            case FLOAT8, NUMERIC -> "DOUBLE";
            case DATE -> "DATE";
            case TIME -> "TIME";
            case TIMESTAMP -> "TIMESTAMP";
            case TIMESTAMPTZ -> "TIMESTAMPTZ";
            case UUID -> "UUID";
            default -> type.getElementType() == null ? "VARCHAR" : getFileType(type.getElementType()) + "[]";
        };
    }

    /** An array becomes DuckDB's text of a list. */
    private static String formatValue(Object value, PgType type) {
        if (!(value instanceof List<?> elements)) {
            return type.formatText(value, ZoneOffset.UTC);
        }
        PgType elementType = requireNonNull(type.getElementType());
        return elements.stream()
                .map(element -> element == null
                        ? "NULL"
                        : '"'
                                + formatValue(element, elementType)
                                        .replace("\\", "\\\\")
                                        .replace("\"", "\\\"")
                                + '"')
                .collect(joining(", ", "[", "]"));
    }
}
