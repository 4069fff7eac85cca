package io.arimadb.cli.client;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonNull;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A small result for printing. A row maps column names to numbers, booleans, strings, lists and nulls. */
public record ResultTable(List<Map<String, @Nullable Object>> rows) {
    /** With these, every number has the 17 significant digits that identify a double. */
    private static final int MAX_EXTRA_DIGIT_COUNT = 15;

    public static ResultTable read(ResultSet resultSet) throws SQLException {
        ResultSetMetaData metadata = resultSet.getMetaData();
        List<Map<String, @Nullable Object>> rows = new ArrayList<>();
        while (resultSet.next()) {
            Map<String, @Nullable Object> row = new LinkedHashMap<>();
            for (int column = 1; column <= metadata.getColumnCount(); column++) {
                row.put(metadata.getColumnLabel(column), readValue(resultSet, column));
            }
            rows.add(row);
        }
        return new ResultTable(rows);
    }

    /** Returns a column's values, without its nulls. */
    public <T> List<T> getColumn(String name, Class<T> type) {
        return rows.stream()
                .map(row -> row.get(name))
                .filter(Objects::nonNull)
                .map(type::cast)
                .toList();
    }

    /** Returns an array of objects, with numbers at full precision. JSON has no NaN, so that becomes null. */
    public String toJson() {
        return new GsonBuilder()
                .serializeNulls()
                .registerTypeAdapter(Double.class, (JsonSerializer<Double>)
                        (value, _, _) -> Double.isFinite(value) ? new JsonPrimitive(value) : JsonNull.INSTANCE)
                .disableHtmlEscaping()
                .setPrettyPrinting()
                .create()
                .toJson(rows);
    }

    /** Returns all columns, with enough digits that the different numbers of a row, such as a forecast's bounds, print differently. */
    public String toText() {
        int extraDigitCount = IntStream.range(0, MAX_EXTRA_DIGIT_COUNT)
                .filter(count -> rows.stream().allMatch(row -> hasDistinctTexts(row, count)))
                .findFirst()
                .orElse(MAX_EXTRA_DIGIT_COUNT);
        return formatColumns(
                rows.isEmpty() ? List.of() : List.copyOf(rows.getFirst().keySet()), extraDigitCount);
    }

    /** Returns aligned columns with rounded numbers. A column that is empty in every row is omitted. */
    public String toText(List<String> columnNames) {
        return formatColumns(columnNames, 0);
    }

    private static boolean hasDistinctTexts(Map<String, @Nullable Object> row, int extraDigitCount) {
        List<String> texts = row.values().stream()
                .filter(Double.class::isInstance)
                .distinct()
                .map(value -> formatValue(value, extraDigitCount))
                .toList();
        return texts.stream().distinct().count() == texts.size();
    }

    private String formatColumns(List<String> columnNames, int extraDigitCount) {
        List<List<String>> columns = columnNames.stream()
                .filter(name -> rows.stream()
                        .anyMatch(row ->
                                !formatValue(row.get(name), extraDigitCount).isEmpty()))
                .map(name -> formatColumn(name, extraDigitCount))
                .toList();
        return IntStream.rangeClosed(0, rows.size())
                .mapToObj(line -> columns.stream()
                        .map(cells -> cells.get(line))
                        .collect(joining("  "))
                        .stripTrailing())
                .collect(joining("\n"));
    }

    private List<String> formatColumn(String name, int extraDigitCount) {
        List<String> cells = new ArrayList<>(List.of(name));
        rows.forEach(row -> cells.add(formatValue(row.get(name), extraDigitCount)));
        int width = cells.stream().mapToInt(String::length).max().orElseThrow();
        boolean numeric = rows.stream().anyMatch(row -> row.get(name) instanceof Number);
        cells.replaceAll(cell -> numeric ? Strings.padStart(cell, width, ' ') : Strings.padEnd(cell, width, ' '));
        return cells;
    }

    private static String formatValue(@Nullable Object value, int extraDigitCount) {
        return switch (value) {
            case null -> "";
            case Double number -> formatNumber(number, extraDigitCount);
            case List<?> list ->
                list.stream()
                        .map(element -> formatValue(element, extraDigitCount))
                        .collect(joining(", "));
            default -> value.toString();
        };
    }

    private static String formatNumber(double number, int extraDigitCount) {
        double magnitude = Math.abs(number);
        if (magnitude >= 1e12 || (magnitude > 0 && magnitude < 1e-3)) {
            return String.format(Locale.ROOT, "%." + (3 + extraDigitCount) + "e", number);
        }
        return String.format(Locale.ROOT, "%." + ((magnitude < 1000 ? 4 : 1) + extraDigitCount) + "f", number);
    }

    private static @Nullable Object readValue(ResultSet resultSet, int column) throws SQLException {
        Object value = resultSet.getObject(column);
        return switch (value) {
            case null -> null;
            case Number _, Boolean _ -> value;
            case Array array -> Arrays.asList((Object[]) array.getArray());
            default -> resultSet.getString(column);
        };
    }
}
