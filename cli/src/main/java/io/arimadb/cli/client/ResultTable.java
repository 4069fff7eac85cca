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

    public String toText() {
        return toText(rows.isEmpty() ? List.of() : List.copyOf(rows.getFirst().keySet()));
    }

    /** Returns aligned columns with rounded numbers. A column that is empty in every row is omitted. */
    public String toText(List<String> columnNames) {
        List<List<String>> columns = columnNames.stream()
                .filter(name -> rows.stream()
                        .anyMatch(row -> !formatValue(row.get(name)).isEmpty()))
                .map(this::formatColumn)
                .toList();
        return IntStream.rangeClosed(0, rows.size())
                .mapToObj(line -> columns.stream()
                        .map(cells -> cells.get(line))
                        .collect(joining("  "))
                        .stripTrailing())
                .collect(joining("\n"));
    }

    private List<String> formatColumn(String name) {
        List<String> cells = new ArrayList<>(List.of(name));
        rows.forEach(row -> cells.add(formatValue(row.get(name))));
        int width = cells.stream().mapToInt(String::length).max().orElseThrow();
        boolean numeric = rows.stream().anyMatch(row -> row.get(name) instanceof Number);
        cells.replaceAll(cell -> numeric ? Strings.padStart(cell, width, ' ') : Strings.padEnd(cell, width, ' '));
        return cells;
    }

    private static String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> "";
            case Double number -> formatNumber(number);
            case List<?> list -> list.stream().map(ResultTable::formatValue).collect(joining(", "));
            default -> value.toString();
        };
    }

    private static String formatNumber(double number) {
        double magnitude = Math.abs(number);
        if (magnitude >= 1e12 || (magnitude > 0 && magnitude < 1e-3)) {
            return String.format(Locale.ROOT, "%.3e", number);
        }
        return String.format(Locale.ROOT, magnitude < 1000 ? "%.4f" : "%.1f", number);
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
