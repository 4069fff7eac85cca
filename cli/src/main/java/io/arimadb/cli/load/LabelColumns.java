package io.arimadb.cli.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.arimadb.cli.load.file.Row;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the columns that may identify a series. A false positive causes a refusal, and never a deletion. */
final class LabelColumns {
    private static final Pattern INTEGER = Pattern.compile("-?\\d+([.,]0)?");

    private LabelColumns() {}

    /**
     * Returns the table's text columns, and those whose sampled cells are integers with no more distinct values than a
     * time has rows. If no column remains for the readings, the last numeric one holds them.
     */
    static List<Integer> findLabelColumns(RowEncoder encoder, TableSchema schema) {
        List<Row> sample = encoder.getFile().sample();
        KeyParser parser = encoder.getKeyParser();
        int clockColumn = parser == null ? encoder.getTimeColumn() : parser.getClockColumn();
        long maxRowsPerTime = Collections.max(sample.stream()
                .collect(groupingBy(
                        row -> List.of(row.getCell(encoder.getTimeColumn()), row.getCell(clockColumn)), counting()))
                .values());
        List<Integer> textColumns = new ArrayList<>();
        List<Integer> integerColumns = new ArrayList<>();
        boolean hasReadings = false;
        for (int column = 0; column < schema.columns().size(); column++) {
            int source = encoder.getSourceColumn(column);
            ColumnType type = schema.columns().get(column).type();
            if (source == ColumnMapping.ABSENT || source == clockColumn || column == schema.timeColumnIndex()) {
                continue;
            }
            List<String> values =
                    sample.stream().map(row -> row.getCell(source)).distinct().toList();
            if (type == ColumnType.TEXT) {
                textColumns.add(column);
            } else if (values.size() <= maxRowsPerTime && values.stream().allMatch(INTEGER.asMatchPredicate())) {
                integerColumns.add(column);
            } else {
                hasReadings |= type.isNumeric();
            }
        }
        if (!hasReadings && !integerColumns.isEmpty()) {
            integerColumns.removeLast();
        }
        return Stream.concat(textColumns.stream(), integerColumns.stream())
                .sorted()
                .toList();
    }
}
