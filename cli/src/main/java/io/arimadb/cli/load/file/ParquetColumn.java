package io.arimadb.cli.load.file;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.FileOptions.ParquetTimes;
import io.arimadb.expression.type.Casts;
import io.arimadb.storage.ColumnType;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How DuckDB passes on a column of a Parquet file.
 *
 * @param type the table's type for the file's, or null if none holds all its values. Such a column is read as text
 * @param expression of a bigint that is the stored form of an integer, a time or a boolean, of a double, or of a text
 * @param isApproximated see {@link InputFile#isApproximated}
 * @param hasUnknownZone see {@link InputFile#hasUnknownZone}
 * @param durationUnit see {@link InputFile#findDurationUnit}
 * @param isBinary whether the file does not declare the bytes to be UTF-8. A value that is not becomes a zero character and its escaped form
 */
record ParquetColumn(
        @Nullable ColumnType type,
        boolean isNumeric,
        String expression,
        boolean isApproximated,
        boolean hasUnknownZone,
        @Nullable ChronoUnit durationUnit,
        boolean isBinary) {
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((?<precision>\\d+),(?<scale>\\d+)\\)");

    /** An infinite time becomes one that no table can store. */
    private static final String TIME =
            "CASE WHEN isfinite(%%1$s) THEN %s WHEN %%1$s IS NOT NULL THEN 9223372036854775807 END";

    private static final String BINARY = "coalesce(try(decode(%1$s)), chr(0) || %1$s::VARCHAR)";

    private static final String ARRAY = """
            '{' || array_to_string(list_transform(%1$s, lambda element: coalesce('"' || replace(replace(element::VARCHAR, '\\', '\\\\'), '"', '\\"') || '"', 'NULL')), ',') || '}'""";

    /** {@code position} counts from 1, and {@code typeName} is DuckDB's. {@code givenTimes} is --parquet-times. */
    static ParquetColumn of(int position, String typeName, ParquetSchema schema, @Nullable ParquetTimes givenTimes) {
        ArrowField arrowField = typeName.equals("BIGINT") ? schema.getArrowField(position) : ArrowField.PLAIN;
        if (arrowField.periodFrequency() != null) {
            PandasPeriods periods = PandasPeriods.find(arrowField.periodFrequency())
                    .orElseThrow(() -> new InvalidInputException(
                            "the Parquet column \"%s\" holds pandas periods of the unknown frequency %s; convert them with to_timestamp",
                            schema.names().get(position - 1), arrowField.periodFrequency()));
            return new ParquetColumn(
                    periods.type(),
                    false,
                    periods.startTemplate().formatted("#" + position),
                    false,
                    false,
                    null,
                    false);
        }
        boolean isBinary = typeName.equals("BLOB");
        boolean isLegacyTimestamp = typeName.startsWith("TIMESTAMP")
                && !typeName.endsWith("]")
                && schema.legacyTimestampPositions().contains(position);
        boolean isAdjustedTime = typeName.equals("TIME WITH TIME ZONE");
        // Spark writes only instants without a logical type. Arrow's times of day have no zone, although some versions
        // mark them as UTC.
        ParquetTimes times = givenTimes != null
                ? givenTimes
                : isLegacyTimestamp && schema.isFromSpark()
                        ? ParquetTimes.UTC
                        : isAdjustedTime && schema.isFromArrow() ? ParquetTimes.LOCAL : null;
        Matcher decimal = DECIMAL.matcher(typeName);
        ColumnType type = decimal.matches() && Integer.parseInt(decimal.group("precision")) <= Casts.DOUBLE_DIGIT_COUNT
                ? ColumnType.DOUBLE_PRECISION
                : isLegacyTimestamp && times != null
                        ? (times == ParquetTimes.UTC ? ColumnType.TIMESTAMPTZ : ColumnType.TIMESTAMP)
                        : findType(typeName);
        String template = switch (type) {
            case SMALLINT, INTEGER, BIGINT, BOOLEAN -> "%1$s::BIGINT";
            // NaN is a missing value, as in CSV.
            case REAL, DOUBLE_PRECISION -> "nullif(%1$s::DOUBLE, 'NaN'::DOUBLE)";
            case DATE -> TIME.formatted("%1$s - DATE '1970-01-01'");
            case TIMESTAMP, TIMESTAMPTZ ->
                TIME.formatted(
                        typeName.equals("TIMESTAMP_NS")
                                ? "(epoch_ns(%1$s) + CASE WHEN epoch_ns(%1$s) < 0 THEN -500 ELSE 500 END) // 1000"
                                : "epoch_us(%1$s)");
            case DOUBLE_ARRAY, INTEGER_ARRAY, TEXT_ARRAY ->
                typeName.equals("BLOB[]") ? ARRAY.replace("element::VARCHAR", "decode(element)") : ARRAY;
            case TEXT -> isBinary ? BINARY : "%1$s";
            case null -> {
                if (decimal.matches() && !decimal.group("scale").equals("0")) {
                    // A number has one text, whatever the scale of its column. DuckDB omits the integer part if the
                    // scale equals the precision.
                    String text = decimal.group("scale").equals(decimal.group("precision"))
                            ? "regexp_replace(%1$s::VARCHAR, '0?\\.', '0.')"
                            : "%1$s::VARCHAR";
                    yield "rtrim(rtrim(" + text + ", '0'), '.')";
                }
                yield isAdjustedTime && times == ParquetTimes.LOCAL ? "%1$s::TIME::VARCHAR" : "%1$s::VARCHAR";
            }
        };
        boolean isNumeric = type == null ? decimal.matches() || typeName.endsWith("INT") : type.isNumeric();
        return new ParquetColumn(
                type,
                isNumeric,
                template.formatted("#" + position),
                schema.wideDecimalPositions().contains(position),
                (isLegacyTimestamp || isAdjustedTime) && times == null,
                arrowField.durationUnit(),
                isBinary);
    }

    ColumnType getVectorType() {
        return type == null ? ColumnType.TEXT : type;
    }

    private static @Nullable ColumnType findType(String typeName) {
        return switch (typeName) {
            case "BOOLEAN" -> ColumnType.BOOLEAN;
            case "TINYINT", "UTINYINT", "SMALLINT" -> ColumnType.SMALLINT;
            case "USMALLINT", "INTEGER" -> ColumnType.INTEGER;
            case "UINTEGER", "BIGINT" -> ColumnType.BIGINT;
            case "FLOAT" -> ColumnType.REAL;
            case "DOUBLE" -> ColumnType.DOUBLE_PRECISION;
            case "DATE" -> ColumnType.DATE;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> ColumnType.TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE" -> ColumnType.TIMESTAMPTZ;
            case "VARCHAR", "BLOB" -> ColumnType.TEXT;
            case "FLOAT[]", "DOUBLE[]" -> ColumnType.DOUBLE_ARRAY;
            case "SMALLINT[]", "INTEGER[]" -> ColumnType.INTEGER_ARRAY;
            case "VARCHAR[]", "BLOB[]" -> ColumnType.TEXT_ARRAY;
            default -> null;
        };
    }
}
