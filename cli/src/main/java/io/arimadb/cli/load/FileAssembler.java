package io.arimadb.cli.load;

import com.google.common.base.Throwables;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.Row;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Receives the encoded parts of one file in order, and at its end decides what depends on all of them. */
final class FileAssembler {
    /** The rows at clock changes are sent in parts of this many cells. */
    private static final int DEFERRED_PART_CELL_COUNT = 1 << 16;

    private final RowEncoder encoder;
    private final KeySample keySample = new KeySample();
    private final DeferredRows deferredRows = new DeferredRows();
    private final Footer footer = new Footer();
    private final KeyOrder keyOrder = new KeyOrder();
    private final ColumnTotals totals;
    private final ColumnTotals deferredTotals;
    private EncodedPart deferredPart;
    private long checksum;
    /** The latest part with rows. It is held back, since its last row may be a total. */
    private @Nullable RowBuffer heldRows;

    FileAssembler(RowEncoder encoder) {
        this.encoder = encoder;
        totals = new ColumnTotals(encoder.getSchema().columns().size());
        deferredTotals = new ColumnTotals(encoder.getSchema().columns().size());
        deferredPart = new EncodedPart(encoder.getSchema());
    }

    RowEncoder getEncoder() {
        return encoder;
    }

    KeySample getKeySample() {
        return keySample;
    }

    /** Returns the rows that are now final. */
    Optional<RowBuffer> addPart(EncodedPart part) {
        checksum = RowBuffer.mixHash(checksum, part.checksum);
        footer.append(part.footer);
        keySample.addAll(part.keySample);
        deferredRows.append(part.deferredRows);
        keyOrder.append(part.keyOrder);
        totals.append(part.totals);
        if (part.rows.getKeys().getCount() == 0) {
            return Optional.empty();
        }
        Optional<RowBuffer> releasedRows = Optional.ofNullable(heldRows);
        heldRows = part.rows;
        return releasedRows;
    }

    /** Passes on the remaining rows: those held back, and those at clock changes. */
    void finishFile(ParallelEncoder.Sink sink) throws IOException, SQLException {
        SourceFile file = encoder.getFile();
        footer.reportNotes(file);
        KeyParser parser = encoder.getKeyParser();
        if (parser != null) {
            keyOrder.checkClockTimes(file, parser);
        }
        try (deferredRows) {
            if (parser != null) {
                encodeDeferredRows(parser, sink);
            }
        } catch (SinkException e) {
            Throwables.throwIfInstanceOf(e.failure, SQLException.class);
            throw (IOException) e.failure;
        }
        RowBuffer lastDeferredRows = finishDeferredPart();
        file.version().finishPass(checksum);
        RowBuffer lastRows = heldRows;
        heldRows = null;
        if (lastRows == null) {
            encoder.checkSubtotals(0);
            sink.accept(file.input(), lastDeferredRows);
            return;
        }
        deferredTotals.append(totals);
        Optional<Row> totalRow = deferredTotals.findTotalRow();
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
        encoder.checkSubtotals(totalRow.map(Row::number).orElse(0L));
        sink.accept(file.input(), lastRows);
        sink.accept(file.input(), lastDeferredRows);
    }

    /** Leaves the last rows in {@link #deferredPart}. */
    private void encodeDeferredRows(KeyParser parser, ParallelEncoder.Sink sink) {
        SourceFile file = encoder.getFile();
        int partRowCount = Math.ceilDiv(
                DEFERRED_PART_CELL_COUNT, encoder.getSchema().columns().size());
        ClockChangeResolver resolver = new ClockChangeResolver(
                file, parser, this::proposeSeriesOption, encoder::mayMixSeries, (row, instant) -> {
                    encoder.encodeRow(row, parser.getTimeParser().toStoredValue(instant), deferredPart);
                    if (deferredPart.rows.getKeys().getCount() == partRowCount) {
                        try {
                            sink.accept(file.input(), finishDeferredPart());
                        } catch (IOException | SQLException e) {
                            throw new SinkException(e);
                        }
                    }
                });
        Iterable<List<DeferredRows.Entry>> series =
                deferredRows.getSeries(parser.getTimeParser().getZone());
        if (file.options().getPeriodColumn() == null) {
            series.forEach(resolver::resolveLocalTimes);
        } else {
            new PeriodResolver(file, parser, resolver).resolvePeriods(series);
        }
    }

    private RowBuffer finishDeferredPart() {
        EncodedPart part = deferredPart;
        deferredPart = new EncodedPart(encoder.getSchema());
        checksum = RowBuffer.mixHash(checksum, part.rows.computeChecksum());
        keySample.addAll(part.keySample);
        deferredTotals.append(part.totals);
        return part.rows;
    }

    private String proposeSeriesOption() {
        List<String> names = encoder.getFile().columnNames();
        return LoadOptions.formatOption(
                "--series-columns",
                RepeatedTimes.find(keySample)
                        .flatMap(repeats -> repeats.findSeriesColumn(names.size()))
                        .map(names::get)
                        .orElse("COLUMN,..."));
    }

    /** Carries a checked exception of the sink through the resolvers. */
    private static final class SinkException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final Exception failure;

        SinkException(Exception failure) {
            super(failure);
            this.failure = failure;
        }
    }
}
