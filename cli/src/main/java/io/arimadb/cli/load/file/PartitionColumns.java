package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The columns of a partitioned data set that are only in the names of a file's directories, as in meter=7/part-0.parquet. They follow the file's columns.
 *
 * @param areConfirmed whether --columns lists them
 */
public record PartitionColumns(List<String> names, List<String> values, boolean areConfirmed) {
    private static final Pattern DIRECTORY_NAME = Pattern.compile("(?<name>[^=]+)=(?<value>.*)", Pattern.DOTALL);
    private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})+");
    private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

    /** Reads the directories above {@code file} up to the first of another form, which is the data set's root. Omits the columns that {@code header} has. */
    public static PartitionColumns find(Path file, List<String> header) {
        List<String> names = new ArrayList<>();
        List<String> values = new ArrayList<>();
        Path path = file.toAbsolutePath().normalize();
        for (int index = path.getNameCount() - 2; index >= 0; index--) {
            Matcher matcher = DIRECTORY_NAME.matcher(path.getName(index).toString());
            if (!matcher.matches()) {
                break;
            }
            String name = decodeEscapes(matcher.group("name"));
            if (ColumnNames.findIndex(header, name) < 0 && !names.contains(name)) {
                names.addFirst(name);
                values.addFirst(matcher.group("value").equals(NULL_VALUE) ? "" : decodeEscapes(matcher.group("value")));
            }
        }
        return new PartitionColumns(names, values, /* areConfirmed= */ false);
    }

    public PartitionColumns selectColumns(Predicate<String> nameFilter) {
        List<String> selectedNames = names.stream().filter(nameFilter).toList();
        return new PartitionColumns(
                selectedNames,
                IntStream.range(0, names.size())
                        .filter(index -> selectedNames.contains(names.get(index)))
                        .mapToObj(values::get)
                        .toList(),
                areConfirmed);
    }

    public Optional<String> findValue(String name) {
        return Optional.of(names.indexOf(name)).filter(index -> index >= 0).map(values::get);
    }

    /** Returns the first {@code columnCount} cells of {@code row}, and then the values. */
    public Row appendTo(Row row, int columnCount) {
        if (values.isEmpty()) {
            return row;
        }
        List<String> cells = new ArrayList<>(columnCount + values.size());
        for (int column = 0; column < columnCount; column++) {
            cells.add(row.getCell(column));
        }
        cells.addAll(values);
        return row.replaceCells(cells, column -> column < columnCount ? column : -1);
    }

    public CellTable appendTo(CellTable cells) {
        return values.isEmpty() ? cells : new ExtendedTable(cells, values);
    }

    private static String decodeEscapes(String text) {
        return ESCAPES.matcher(text)
                .replaceAll(escapes -> Matcher.quoteReplacement(URLDecoder.decode(escapes.group(), UTF_8)));
    }

    private record ExtendedTable(CellTable cells, List<String> values) implements CellTable {
        @Override
        public int getRowCount() {
            return cells.getRowCount();
        }

        @Override
        public long getFirstRowNumber() {
            return cells.getFirstRowNumber();
        }

        @Override
        public int getColumnCount() {
            return cells.getColumnCount() + values.size();
        }

        @Override
        public IntPredicate getNumericColumns() {
            return cells.getNumericColumns();
        }

        @Override
        public String getText(int column, int row) {
            return isInFile(column) ? cells.getText(column, row) : values.get(column - cells.getColumnCount());
        }

        @Override
        public long hashShape(int column, int row) {
            return isInFile(column) ? cells.hashShape(column, row) : 0;
        }

        @Override
        public Optional<ColumnVector> findValues(int column, ColumnType type, DecimalSeparator separator) {
            return isInFile(column) ? cells.findValues(column, type, separator) : Optional.empty();
        }

        @Override
        public boolean hasOnlyShortNumbers(int column) {
            return isInFile(column) && cells.hasOnlyShortNumbers(column);
        }

        @Override
        public Optional<CellTable> findPaddedCells() {
            return cells.findPaddedCells().map(paddedCells -> new ExtendedTable(paddedCells, values));
        }

        private boolean isInFile(int column) {
            return column < cells.getColumnCount();
        }
    }
}
