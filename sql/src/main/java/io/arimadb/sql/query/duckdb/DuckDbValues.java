package io.arimadb.sql.query.duckdb;

import static java.util.Objects.requireNonNull;

import io.arimadb.expression.type.PgType;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** DuckDB's names for types and its text format for values. */
public final class DuckDbValues {
    private DuckDbValues() {}

    /** Returns the name of the DuckDB type that holds values of the non-array {@code type}. */
    public static String getTypeName(PgType type) {
        return VectorType.of(type).kind().name();
    }

    /** Returns text that DuckDB casts to {@code value}. */
    public static String formatValue(Object value, PgType type) {
        return switch (value) {
            case List<?> elements ->
                elements.stream()
                        .map(element -> element == null
                                ? "NULL"
                                : quoteElement(formatValue(element, requireNonNull(type.getElementType()))))
                        .collect(Collectors.joining(",", "[", "]"));
            case byte[] bytes -> HexFormat.of().withPrefix("\\x").formatHex(bytes);
            default -> type.formatText(value, ZoneOffset.UTC);
        };
    }

    private static String quoteElement(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}
