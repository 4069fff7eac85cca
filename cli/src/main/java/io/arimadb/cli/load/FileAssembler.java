package io.arimadb.cli.load;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.Row;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Receives the encoded parts of one file in order, and at its end decides what depends on all of them. */
final class FileAssembler {
    private final RowEncoder encoder;
    private final KeySample keySample = new KeySample();
    private final DeferredRows deferredRows = new DeferredRows();
    private final Footer footer = new Footer();
    private final KeyOrder keyOrder = new KeyOrder();
    private final ColumnTotals totals;
    private long checksum;
    /** The latest part with rows. It is held back, since its last row may be a total. */
    private @Nullable RowBuffer heldRows;

    FileAssembler(RowEncoder encoder) {
        this.encoder = encoder;
        totals = new ColumnTotals(encoder.getSchema().columns().size());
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

    /** Returns the remaining rows: those held back, and those at clock changes. */
    List<RowBuffer> finishFile() throws IOException {
        SourceFile file = encoder.getFile();
        footer.reportNotes(file);
        KeyParser parser = encoder.getKeyParser();
        if (parser != null) {
            keyOrder.checkClockTimes(file, parser);
        }
        EncodedPart deferredPart = encodeDeferredRows();
        file.version().finishPass(RowBuffer.mixHash(checksum, deferredPart.rows.computeChecksum()));
        RowBuffer lastRows = heldRows;
        heldRows = null;
        if (lastRows == null) {
            encoder.checkSubtotals(0);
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
        encoder.checkSubtotals(totalRow.map(Row::number).orElse(0L));
        return List.of(lastRows, deferredPart.rows);
    }

    private EncodedPart encodeDeferredRows() {
        EncodedPart part = new EncodedPart(encoder.getSchema());
        KeyParser parser = encoder.getKeyParser();
        if (parser != null) {
            ClockChangeResolver resolver = new ClockChangeResolver(
                    encoder.getFile(),
                    parser,
                    this::proposeSeriesOption,
                    encoder::mayMixSeries,
                    (row, instant) ->
                            encoder.encodeRow(row, parser.getTimeParser().toStoredValue(instant), part));
            if (encoder.getFile().options().getPeriodColumn() == null) {
                deferredRows.getSeries().forEach(resolver::resolveLocalTimes);
            } else {
                new PeriodResolver(encoder.getFile(), parser, resolver).resolvePeriods(deferredRows);
            }
            keySample.addAll(part.keySample);
            deferredRows.clear();
        }
        return part;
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
}
