package io.arimadb.cli.load;

import io.arimadb.cli.load.file.CellTable;
import io.arimadb.cli.load.file.FilePart;
import io.arimadb.cli.load.file.InputFile;
import io.arimadb.cli.load.file.Row;
import io.arimadb.common.Blocking;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The first cell of each form in each column of a whole file. Formats are detected from these, so that a cell is judged
 * alike wherever it stands.
 *
 * <p>Cells have one form if they differ only in their digits, and each run of digits has a similar length. A leading zero
 * belongs to the form, and so do the clock times of 01:00-02:00. Cells without a digit are left out.
 */
final class CellForms {
    /** Bounds the memory for a column of free text. Numbers and times have far fewer forms. */
    static final int MAX_FORM_COUNT = 1 << 14;

    private static final int SHAPE_SLOT_BITS = 8;
    private static final int MAX_CELL_LENGTH = 128;

    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

    private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
    /** Shared and without a queue, so that the parts in memory do not multiply with the files that are scanned at once. */
    private static final ExecutorService SCANNERS = new ThreadPoolExecutor(
            0,
            THREAD_COUNT,
            1,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());

    /** {@code isNumeric} if the file stores the cell as a number. */
    record Cell(long rowNumber, String text, boolean isNumeric) {}

    private final RowLayout layout;
    private final LoadOptions options;
    private final List<Map<Long, Cell>> columns = new ArrayList<>();
    /** The latest rows, which are not examined until it is known that they are not the footer. */
    private final Deque<Row> tail = new ArrayDeque<>();

    private CellForms(RowLayout layout, LoadOptions options) {
        this.layout = layout;
        this.options = options;
        layout.getColumnNames().forEach(_ -> columns.add(new LinkedHashMap<>()));
    }

    /** Reads all parts of {@code input}, on all cores. The forms of {@code unusedColumns} may be incomplete. */
    static CellForms scanFile(InputFile input, RowLayout layout, LoadOptions options, Set<Integer> unusedColumns) {
        CellForms forms = new CellForms(layout, options);
        Deque<Future<CellForms>> parts = new ArrayDeque<>();
        input.visitParts(part -> {
            parts.add(SCANNERS.submit(() -> new CellForms(layout, options).scanPart(part, unusedColumns)));
            if (parts.size() > THREAD_COUNT) {
                forms.appendPart(Blocking.await(parts.remove()));
            }
            return true;
        });
        parts.forEach(part -> forms.appendPart(Blocking.await(part)));
        if (!options.isLookup) {
            forms.removeFooter();
        }
        forms.flushTail(0);
        return forms;
    }

    /** Returns the cells in the order of the file. There are more forms if it returns {@link #MAX_FORM_COUNT}. */
    Collection<Cell> getCells(int column) {
        return columns.get(column).values();
    }

    /** {@link #getCells} fails afterwards. */
    void releaseCells() {
        columns.clear();
    }

    private CellForms scanPart(FilePart part, Set<Integer> unusedColumns) {
        Optional<CellTable> table = layout.readCells(part, unusedColumns);
        if (table.isEmpty()) {
            part.readRows(this::addRow);
            return this;
        }
        CellTable cells = table.get();
        int tailStart = Math.max(0, cells.getRowCount() - Footer.MAX_ROW_COUNT);
        for (int column = 0; column < columns.size(); column++) {
            if (!unusedColumns.contains(column)) {
                addColumn(cells, column, tailStart);
            }
        }
        for (int row = tailStart; row < cells.getRowCount(); row++) {
            addRow(cells.getRow(row).copyCells());
        }
        return this;
    }

    private void appendPart(CellForms next) {
        if (next.tail.size() == Footer.MAX_ROW_COUNT) {
            flushTail(0);
        }
        for (int column = 0; column < columns.size(); column++) {
            Map<Long, Cell> cells = columns.get(column);
            next.columns.get(column).forEach((form, cell) -> {
                if (cells.size() < MAX_FORM_COUNT) {
                    cells.putIfAbsent(form, cell);
                }
            });
        }

        next.tail.forEach(this::addRow);
    }

    /** A row with a label such as Exported is data if it has a time where the last row without such a label has one. */
    private void removeFooter() {
        Optional<Row> dataRow =
                tail.reversed().stream().filter(row -> !row.isNote()).findFirst();
        while (tail.size() > 1
                && tail.getLast().isNote()
                && !dataRow.map(tail.getLast()::hasTimeLike).orElseGet(tail.getLast()::resemblesReading)) {
            tail.removeLast();
        }
    }

    private void addRow(Row row) {
        tail.add(row);
        flushTail(Footer.MAX_ROW_COUNT);
    }

    private void flushTail(int keptRowCount) {
        while (tail.size() > keptRowCount) {
            layout.convertRow(tail.remove(), this::addCells);
        }
    }

    private void addCells(Row row) {
        for (int column = 0; column < columns.size(); column++) {
            var _ = addForms(row, column);
        }
    }

    /** Examines only the first cell of each shape. */
    private void addColumn(CellTable cells, int column, int rowCount) {
        long[] knownShapes = new long[1 << SHAPE_SLOT_BITS];
        for (int row = 0; row < rowCount; row++) {
            long shape = cells.hashShape(column, row);
            int slot = (int) (shape * HASH_FACTOR >>> (Long.SIZE - SHAPE_SLOT_BITS));
            if (knownShapes[slot] != shape + 1 && addForms(cells.getRow(row), column)) {
                knownShapes[slot] = shape + 1;
            }
        }
    }

    /** Returns whether another cell of the same shape can add no form. */
    private boolean addForms(Row row, int column) {
        String text = row.getCell(column);
        if (text.length() > MAX_CELL_LENGTH || options.isMissing(text)) {
            return text.isEmpty();
        }
        long clockTimes = hashClockTimes(text);
        addCell(row, column, hashForm(text, row.numericCells().test(column)));
        addCell(row, column, clockTimes);
        return clockTimes == 0;
    }

    private void addCell(Row row, int column, long form) {
        Map<Long, Cell> cells = columns.get(column);
        if (form != 0 && cells.size() < MAX_FORM_COUNT && !cells.containsKey(form)) {
            cells.put(
                    form,
                    new Cell(
                            row.number(),
                            row.getCell(column),
                            row.numericCells().test(column)));
        }
    }

    /** Returns 0 for text without a digit. */
    private static long hashForm(String text, boolean isNumeric) {
        long hash = isNumeric ? 1 : 2;
        boolean hasDigit = false;
        int runLength = 0;
        for (int index = 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if (next < '0' || next > '9') {
                runLength = 0;
                hash = mixHash(hash, next);
            } else if (++runLength <= 8 || runLength == 16) {
                hash = mixHash(hash, next == '0' && !hasDigit ? '0' : '9');
                hasDigit = true;
            }
        }
        return hasDigit ? hash : 0;
    }

    /** Returns a hash of the hours and minutes in 01:00-02:00 or 01:00:00-02:00, or 0 for other text. */
    private static long hashClockTimes(String text) {
        int colonIndex = text.indexOf(':');
        int dashIndex = colonIndex < 1 || text.indexOf('-', colonIndex) < 0 ? -1 : text.lastIndexOf('-');
        if (dashIndex < colonIndex + 3
                || dashIndex > colonIndex + 6
                || text.length() - dashIndex > "-00:00:00".length()) {
            return 0;
        }
        long hash = dashIndex - colonIndex;
        for (int index = Math.max(0, colonIndex - 3); index < text.length(); index++) {
            if (index < colonIndex + 3 || index >= dashIndex) {
                hash = mixHash(hash, text.charAt(index));
            }
        }
        return hash;
    }

    private static long mixHash(long hash, char next) {
        return (Long.rotateLeft(hash, 23) ^ next) * HASH_FACTOR;
    }
}
