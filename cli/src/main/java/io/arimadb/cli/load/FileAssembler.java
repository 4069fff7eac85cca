package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.expression.type.DateTimes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Receives the encoded parts of one file in order, and at its end decides what depends on all of them. */
final class FileAssembler {
    private final RowEncoder encoder;
    private final KeySample keySample = new KeySample();
    private final List<DeferredRow> deferredRows = new ArrayList<>();
    private final Footer footer = new Footer();
    private final KeyOrder keyOrder = new KeyOrder();
    private final ColumnTotals totals;
    private final CRC32C checksum = new CRC32C();
    /** The latest part with rows. It is held back, since its last row may be a total. */
    private @Nullable CopyBuffer heldRows;

    FileAssembler(RowEncoder encoder) {
        this.encoder = encoder;
        totals = new ColumnTotals(encoder.getFieldCount());
    }

    RowEncoder getEncoder() {
        return encoder;
    }

    KeySample getKeySample() {
        return keySample;
    }

    /** Returns the rows that are now final. */
    Optional<CopyBuffer> addPart(EncodedPart part) {
        checksum.update(part.rows.getBytes());
        footer.append(part.footer);
        keySample.addAll(part.keySample);
        deferredRows.addAll(part.deferredRows);
        keyOrder.append(part.keyOrder);
        totals.append(part.totals);
        if (part.rows.getKeys().getCount() == 0) {
            return Optional.empty();
        }
        Optional<CopyBuffer> releasedRows = Optional.ofNullable(heldRows);
        heldRows = part.rows;
        return releasedRows;
    }

    /** Returns the remaining rows: those held back, and those at clock changes. */
    List<CopyBuffer> finishFile() throws IOException {
        SourceFile file = encoder.getFile();
        footer.reportNotes(file);
        KeyParser parser = encoder.getKeyParser();
        if (parser != null) {
            keyOrder.checkClockTimes(file, parser);
            if (parser.getTimeParser().hasAssumedUtc()) {
                file.printNotice(
                        encoder.getTimeColumn(),
                        "reading times without an offset as UTC; for local times, pass --time-zone");
            }
        }
        EncodedPart deferredPart = encodeDeferredRows();
        checksum.update(deferredPart.rows.getBytes());
        file.version().finishPass(checksum.getValue());
        CopyBuffer lastRows = heldRows;
        heldRows = null;
        if (lastRows == null) {
            checkPeriodLengths(Optional.empty());
            return List.of(deferredPart.rows);
        }
        deferredPart.totals.append(totals);
        Optional<Row> totalRow = deferredPart.totals.findTotalRow();
        totalRow.ifPresent(row -> {
            if (file.options().lastRow == null) {
                throw new InvalidInputException(
                        "%s: the last row repeats a time and holds the sum of a column, so it may be a total; to skip it, pass --last-row total; to store it, pass --last-row reading",
                        file.input().describeLocation(row));
            }
            if (file.options().lastRow == LoadOptions.LastRow.TOTAL) {
                lastRows.removeLastRow();
                Footer.reportSkippedRow(file, row, "the total");
            }
        });
        checkPeriodLengths(totalRow);
        return List.of(lastRows, deferredPart.rows);
    }

    private void checkPeriodLengths(Optional<Row> totalRow) {
        KeyParser parser = encoder.getKeyParser();
        if (parser != null) {
            FormatDetector.checkPeriodLengths(
                    encoder.getFile(),
                    parser.getTimeParser().format(),
                    encoder.getTimeColumn(),
                    totalRow.map(Row::number).orElse(0L));
        }
    }

    private EncodedPart encodeDeferredRows() {
        EncodedPart part = new EncodedPart(encoder.getFieldCount());
        if (!deferredRows.isEmpty()) {
            KeyParser parser = requireNonNull(encoder.getKeyParser());
            ClockChangeResolver resolver = new ClockChangeResolver(
                    encoder.getFile(),
                    parser,
                    findSeriesFunction(),
                    !encoder.getSeriesSources().isEmpty(),
                    getDirection(),
                    (row, instant) ->
                            encoder.encodeRow(row, parser.getTimeParser().toStoredValue(instant), part));
            if (encoder.getFile().options().getPeriodColumn() == null) {
                resolver.resolveLocalTimes(deferredRows, resolver.isSortedByLocalTime(deferredRows));
            } else {
                new PeriodResolver(encoder.getFile(), parser, resolver).resolvePeriods(deferredRows);
            }
            keySample.addAll(part.keySample);
            deferredRows.clear();
        }
        return part;
    }

    private Function<Row, String> findSeriesFunction() {
        List<Integer> columns = encoder.getSeriesSources().isEmpty()
                ? detectSeriesColumn().stream().toList()
                : encoder.getSeriesSources();
        return row -> String.join("\0", columns.stream().map(row::getCell).toList());
    }

    /** At a single time, a numeric identifier cannot be distinguished from a reading. */
    private Optional<Integer> detectSeriesColumn() {
        KeySample sample = keySample;
        if (keySample.getGroups().size() <= 1) {
            sample = new KeySample();
            sample.addAll(keySample);
            for (DeferredRow row : deferredRows) {
                sample.addRow(DateTimes.toEpochMicros(row.localTime()), row.row());
            }
        }
        return RepeatedTimes.find(sample)
                .filter(RepeatedTimes::isMajority)
                .flatMap(repeats -> repeats.findSeriesColumn(
                                encoder.getFile().columnNames().size())
                        .filter(column -> repeats.groups().size() > 1
                                || repeats.getDistinctValues(column).stream().noneMatch(DecimalSeparator::isNumber)));
    }

    /** Returns 1 if the file's times mostly increase, -1 if they mostly decrease, and 0 if it has no order. */
    private int getDirection() {
        if (!keyOrder.hasSteps()) {
            return deferredRows
                            .getLast()
                            .localTime()
                            .isBefore(deferredRows.getFirst().localTime())
                    ? -1
                    : 1;
        }
        return keyOrder.getDirection();
    }
}
