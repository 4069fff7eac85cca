package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import io.arimadb.cli.load.file.Row;
import io.arimadb.sql.type.DateTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Receives the encoded parts of one file in order, and at its end decides what depends on all of them. */
final class FileAssembler {
    private final RowEncoder encoder;
    private final KeySample keySample = new KeySample();
    private final List<DeferredRow> deferredRows = new ArrayList<>();
    private final Footer footer = new Footer();
    private long increasingStepCount;
    private long decreasingStepCount;

    FileAssembler(RowEncoder encoder) {
        this.encoder = encoder;
    }

    RowEncoder getEncoder() {
        return encoder;
    }

    KeySample getKeySample() {
        return keySample;
    }

    void addPart(EncodedPart part) {
        footer.append(part.footer);
        keySample.addAll(part.keySample);
        deferredRows.addAll(part.deferredRows);
        increasingStepCount += part.increasingStepCount;
        decreasingStepCount += part.decreasingStepCount;
    }

    /** Returns the rows at clock changes. */
    CopyBuffer finishFile() {
        footer.reportNotes(encoder.getFile());
        EncodedPart part = new EncodedPart();
        if (!deferredRows.isEmpty()) {
            KeyParser parser = requireNonNull(encoder.getKeyParser());
            Function<Row, String> seriesFunction = findSeriesFunction();
            ClockChangeResolver resolver = new ClockChangeResolver(
                    encoder.getFile(),
                    parser,
                    seriesFunction,
                    getDirection(),
                    (row, instant) ->
                            encoder.encodeRow(row, parser.getTimeParser().toStoredValue(instant), part));
            if (encoder.getFile().options().getPeriodColumn() == null) {
                resolver.resolveLocalTimes(deferredRows);
            } else {
                new PeriodResolver(encoder.getFile(), parser, resolver).resolvePeriods(deferredRows);
            }
            keySample.addAll(part.keySample);
            deferredRows.clear();
        }
        return part.rows;
    }

    private Function<Row, String> findSeriesFunction() {
        KeySample sample = keySample;
        if (keySample.getGroups().isEmpty()) {
            sample = new KeySample();
            for (DeferredRow row : deferredRows) {
                sample.addRow(DateTimes.toEpochMicros(row.localTime()), row.row());
            }
        }
        Optional<Integer> column = RepeatedTimes.find(sample)
                .filter(RepeatedTimes::isMajority)
                .flatMap(repeats ->
                        repeats.findSeriesColumn(encoder.getFile().columnNames().size()));
        return row -> column.map(row::getCell).orElse("");
    }

    /** Returns 1 if the file's times mostly increase, -1 if they mostly decrease, and 0 if it has no order. */
    private int getDirection() {
        long stepCount = increasingStepCount + decreasingStepCount;
        if (stepCount == 0) {
            return deferredRows
                            .getLast()
                            .localTime()
                            .isBefore(deferredRows.getFirst().localTime())
                    ? -1
                    : 1;
        }
        long balance = increasingStepCount - decreasingStepCount;
        return 3 * Math.abs(balance) < stepCount ? 0 : Long.signum(balance);
    }
}
