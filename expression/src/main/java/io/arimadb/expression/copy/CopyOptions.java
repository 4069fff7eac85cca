package io.arimadb.expression.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.TextValues;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** The validated options of a COPY statement, with PostgreSQL's defaults. */
public final class CopyOptions {
    /** The value of a column list option that was given as {@code *}. No identifier is empty. */
    public static final ImmutableList<String> ALL_COLUMNS = ImmutableList.of("");

    private static final ImmutableSet<String> GENERAL_OPTIONS = ImmutableSet.of("format", "freeze", "encoding");
    private static final ImmutableSet<String> DELIMITED_OPTIONS = ImmutableSet.of("delimiter", "null", "header");
    private static final ImmutableSet<String> CSV_OPTIONS =
            ImmutableSet.of("quote", "escape", "force_quote", "force_null", "force_not_null");
    private static final String RESERVED_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

    public enum Format {
        TEXT,
        CSV,
        BINARY,
        /** See {@link ColumnarFrame}. */
        COLUMNAR
    }

    public enum Header {
        ABSENT,
        PRESENT,
        MATCH
    }

    private final ImmutableMap<String, List<String>> options;
    public final Format format;
    public final Header header;
    public final byte delimiter;
    public final byte quote;
    public final byte escape;
    public final byte[] nullMarker;

    /** Takes the values of each option by its lower-case name. An option without a value has an empty list. */
    public CopyOptions(Map<String, List<String>> options) {
        this.options = ImmutableMap.copyOf(options);
        format = parseFormat(getValue("format", "text"));
        options.keySet().forEach(this::checkApplicable);
        header = options.containsKey("header")
                ? parseHeader(options.get("header").stream().findFirst().orElse("true"))
                : Header.ABSENT;
        delimiter = getCharacter("delimiter", format == Format.CSV ? ',' : '\t');
        quote = getCharacter("quote", '"');
        escape = getCharacter("escape", (char) quote);
        nullMarker = getValue("null", format == Format.CSV ? "" : "\\N").getBytes(UTF_8);
        checkUnambiguous();
        String encoding = getValue("encoding", "UTF8");
        if (!Ascii.equalsIgnoreCase(encoding.replace("-", ""), "UTF8")) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "COPY encoding \"%s\" is not supported; expected UTF8".formatted(encoding));
        }
    }

    public boolean isBinary() {
        return format == Format.BINARY || format == Format.COLUMNAR;
    }

    /** Returns, for each of {@code columnNames}, whether the column list option {@code name} selects it. */
    public boolean[] getColumnFlags(String name, List<String> columnNames) {
        List<String> selectedNames = options.getOrDefault(name, List.of());
        boolean[] flags = new boolean[columnNames.size()];
        for (String columnName : ALL_COLUMNS.equals(selectedNames) ? List.<String>of() : selectedNames) {
            checkOption(
                    columnNames.contains(columnName),
                    "%s column \"%s\" is not one of the copied columns".formatted(name, columnName));
        }
        for (int index = 0; index < flags.length; index++) {
            flags[index] = ALL_COLUMNS.equals(selectedNames) || selectedNames.contains(columnNames.get(index));
        }
        return flags;
    }

    private static Format parseFormat(String name) {
        return switch (Ascii.toLowerCase(name)) {
            case "text" -> Format.TEXT;
            case "csv" -> Format.CSV;
            case "binary" -> Format.BINARY;
            case "columnar" -> Format.COLUMNAR;
            default ->
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "COPY format \"%s\" is not recognized; expected text, csv or binary".formatted(name));
        };
    }

    private static Header parseHeader(String value) {
        if (Ascii.equalsIgnoreCase(value, "match")) {
            return Header.MATCH;
        }
        return (Boolean) PgType.BOOL.parseText(value, ZoneOffset.UTC) ? Header.PRESENT : Header.ABSENT;
    }

    private void checkApplicable(String name) {
        if (CSV_OPTIONS.contains(name)) {
            checkOption(format == Format.CSV, name + " is available only with format csv");
        } else if (DELIMITED_OPTIONS.contains(name)) {
            checkOption(!isBinary(), name + " is not available with format binary");
        } else if (!GENERAL_OPTIONS.contains(name)) {
            throw new ArimadbException(ErrorCode.SYNTAX_ERROR, "COPY option \"%s\" is not recognized".formatted(name));
        }
    }

    private void checkUnambiguous() {
        boolean isCsv = format == Format.CSV;
        checkOption(
                isCsv ? delimiter != quote : RESERVED_TEXT_DELIMITERS.indexOf(delimiter) < 0,
                "delimiter cannot be \"%c\"".formatted(delimiter));
        for (byte character : nullMarker) {
            boolean isSpecial =
                    character == '\n' || character == '\r' || character == delimiter || (isCsv && character == quote);
            checkOption(!isSpecial, "null string must not contain a line break, the delimiter or the quote");
        }
    }

    private String getValue(String name, String defaultValue) {
        List<String> values = options.getOrDefault(name, List.of(defaultValue));
        checkOption(values.size() == 1, name + " requires one value");
        return values.getFirst();
    }

    private byte getCharacter(String name, char defaultValue) {
        String value = getValue(name, String.valueOf(defaultValue));
        byte[] bytes = value.getBytes(UTF_8);
        checkOption(
                bytes.length == 1 && bytes[0] != '\n' && bytes[0] != '\r',
                "%s must be one ASCII character other than a line break, got %s"
                        .formatted(name, TextValues.quoteForMessage(value)));
        return bytes[0];
    }

    private static void checkOption(boolean isValid, String problem) {
        if (!isValid) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "COPY " + problem);
        }
    }
}
