package io.arimadb.cli.load;

import com.google.common.collect.Range;
import io.arimadb.cli.load.file.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;

/** Finds the ranges of a file that contain a shorter range or a time of that file. Their rows may be subtotals. */
final class SubtotalRangeCheck {
    /** Each range precedes those that it contains. */
    private static final Comparator<Range<Long>> RANGE_ORDER = Comparator.<Range<Long>, Long>comparing(
                    Range::lowerEndpoint)
            .thenComparing(Range::upperEndpoint, Comparator.reverseOrder());

    /** The first row with a range. */
    private record Occurrence(long rowNumber, String text) {}

    private record Subtotal(Occurrence outer, Occurrence inner) {}

    private final SourceFile file;
    private final KeyParser parser;
    private final Map<Range<Long>, Subtotal> subtotals = new HashMap<>();

    /** Reads a file of ranges, weeks, months or quarters once, and twice if it also has single times. */
    SubtotalRangeCheck(SourceFile file, KeyParser parser) {
        this.file = file;
        this.parser = parser;
        if (file.options().subtotals != LoadOptions.Subtotals.KEEP && parser.mayHaveRanges()) {
            findSubtotals(readRanges());
        }
    }

    /** Returns whether --subtotals skips {@code row}, and prints a notice if so. Thread-safe. */
    boolean isSkipped(Row row) {
        if (subtotals.isEmpty() || file.options().subtotals != LoadOptions.Subtotals.SKIP) {
            return false;
        }
        Optional<Subtotal> subtotal = parser.findRange(row).map(subtotals::get);
        subtotal.ifPresent(
                skipped -> file.printNotice(parser.getClockColumn(), "skipping the subtotal of " + skipped.outer.text));
        return subtotal.isPresent();
    }

    /** Refuses the first subtotal unless --subtotals is given. --last-row decides the row {@code exemptRowNumber}. */
    void checkFile(long exemptRowNumber) {
        subtotals.values().stream()
                .filter(subtotal -> file.options().subtotals == null && subtotal.outer.rowNumber != exemptRowNumber)
                .min(Comparator.comparingLong(subtotal -> subtotal.outer.rowNumber))
                .ifPresent(subtotal -> {
                    throw file.createCellError(
                            new Row(subtotal.outer.rowNumber, List.of()),
                            file.columnNames().get(parser.getClockColumn()),
                            subtotal.outer.text,
                            "the range contains \"%s\", so the row may be a subtotal; to skip such rows, pass --subtotals skip; if they are readings, pass --subtotals keep"
                                    .formatted(subtotal.inner.text));
                });
    }

    /** Of the single times, returns only the earliest after the start of each range, which bounds the memory. */
    private NavigableMap<Range<Long>, Occurrence> readRanges() {
        NavigableMap<Range<Long>, Occurrence> ranges = new TreeMap<>(RANGE_ORDER);
        AtomicBoolean hasSingleTimes = new AtomicBoolean();
        scanRanges((range, occurrence) -> {
            if (range.isEmpty()) {
                hasSingleTimes.set(true);
            } else {
                ranges.putIfAbsent(range, occurrence);
            }
        });
        if (hasSingleTimes.get() && !ranges.isEmpty()) {
            Map<Range<Long>, Map.Entry<Long, Occurrence>> earliestTimes = new HashMap<>();
            scanRanges((range, occurrence) -> {
                Range<Long> previous = range.isEmpty() ? ranges.floorKey(range) : null;
                if (previous != null) {
                    earliestTimes.merge(
                            previous,
                            Map.entry(range.lowerEndpoint(), occurrence),
                            BinaryOperator.minBy(Map.Entry.comparingByKey()));
                }
            });
            earliestTimes
                    .values()
                    .forEach(time -> ranges.put(Range.closedOpen(time.getKey(), time.getKey() + 1), time.getValue()));
        }
        return ranges;
    }

    private void scanRanges(BiConsumer<Range<Long>, Occurrence> consumer) {
        file.scanRows(row -> parser.findRange(row)
                .ifPresent(range ->
                        consumer.accept(range, new Occurrence(row.number(), row.getCell(parser.getClockColumn())))));
    }

    private void findSubtotals(NavigableMap<Range<Long>, Occurrence> ranges) {
        // Of the ranges after the current one, that with the earliest end.
        Map.Entry<Range<Long>, Occurrence> inner = null;
        for (Map.Entry<Range<Long>, Occurrence> entry : ranges.descendingMap().entrySet()) {
            if (inner != null && entry.getKey().encloses(inner.getKey())) {
                subtotals.put(entry.getKey(), new Subtotal(entry.getValue(), inner.getValue()));
            } else {
                inner = entry;
            }
        }
    }
}
