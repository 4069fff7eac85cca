package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DateFormat;
import io.arimadb.cli.load.text.TimeRanges;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses a range of a day or more that starts with a shorter range of its file. {@link CellForms} cannot tell them apart. */
final class SubtotalRangeCheck {
    /** Bounds the memory for a file of long ranges. */
    private static final int MAX_ROW_COUNT = 1 << 14;

    /** A range from 00:00 to 23:59 or 24:00, whose end needs no date. */
    private static final Pattern WHOLE_DAY_RANGE = Pattern.compile("[^:]*(?<!\\d)0?0:00.*[^\\d:](23:59|24:00).*");

    private final SourceFile file;
    private final int timeColumn;
    private final DateFormat format;
    private final Map<String, Row> longRowsByStart = new HashMap<>();
    private @Nullable Row lastRow;

    private SubtotalRangeCheck(SourceFile file, int timeColumn, DateFormat format) {
        this.file = file;
        this.timeColumn = timeColumn;
        this.format = format;
    }

    /** Reads a file of ranges up to twice more. */
    static void checkFile(RowEncoder encoder) {
        KeyParser parser = encoder.getKeyParser();
        SourceFile file = encoder.getFile();
        if (parser != null
                && parser.getTimeParser().format().ranges() != TimeRanges.Kind.NONE
                && file.getForms(encoder.getTimeColumn()).stream().anyMatch(text -> text.contains(":"))) {
            new SubtotalRangeCheck(
                            file,
                            encoder.getTimeColumn(),
                            parser.getTimeParser().format())
                    .checkRows();
        }
    }

    private void checkRows() {
        file.scanRows(this::addRow);
        if (file.options().lastRow != null) {
            longRowsByStart.values().remove(lastRow);
        }
        if (longRowsByStart.isEmpty()) {
            return;
        }
        file.scanRows(row -> {
            String cell = row.getCell(timeColumn);
            Row longRow = longRowsByStart.get(format.ranges().removeEnd(cell));
            if (longRow != null && !spansDay(cell)) {
                throw file.createCellError(
                        longRow,
                        timeColumn,
                        "the period is longer than that of \"%s\", so the row may be a subtotal; remove such rows, or select one series with --where"
                                .formatted(cell));
            }
        });
    }

    private boolean spansDay(String cell) {
        return TimeRanges.countDays(cell, format.order()) > 0
                || WHOLE_DAY_RANGE.matcher(cell).matches();
    }

    private void addRow(Row row) {
        String cell = row.getCell(timeColumn);
        String start = format.ranges().removeEnd(cell);
        if (start.equals(cell)) {
            return;
        }
        lastRow = row;
        if (spansDay(cell) && longRowsByStart.size() < MAX_ROW_COUNT) {
            longRowsByStart.putIfAbsent(start, lastRow);
        }
    }
}
