package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Refuses a fraction such as 1.10 in a floating-point column that may identify a file's series, since another load may store 1.1. */
final class FinalZeroCheck {
    /** Fewer readings are often equal by chance. */
    private static final int MIN_ROW_COUNT = 4;

    private FinalZeroCheck() {}

    /** Checks the only column that separates the series or, if none does, the constant columns. */
    static void checkFile(RowEncoder encoder, KeySample sample) {
        List<Row> rows = sample.getGroups().stream().flatMap(List::stream).toList();
        if (!encoder.getSeriesSources().isEmpty()
                || encoder.countReadingColumns() < 2
                || sample.getGroups().size() < 2
                || rows.size() < MIN_ROW_COUNT) {
            return;
        }
        SourceFile file = encoder.getFile();
        List<Integer> seriesSources = MergedIdentifierCheck.listSeriesSources(encoder, sample);
        IntStream.range(0, encoder.getFieldCount())
                .filter(encoder::mayMergeIdentifiers)
                .forEach(column -> {
                    int source = encoder.getSourceColumn(column);
                    rows.stream()
                            .filter(row -> !row.numericCells().test(source)
                                    && CellForms.isFractionWithFinalZero(row.getCell(source)))
                            .filter(row -> encoder.findFraction(row, column).isPresent())
                            .map(row -> row.getCell(source))
                            .findFirst()
                            .filter(text -> seriesSources.isEmpty()
                                    ? isConstant(file, rows, source, text)
                                    : seriesSources.equals(List.of(source)))
                            .ifPresent(text -> {
                                throw file.createValueError(source, text, encoder.describeIdentifierLoss(column));
                            });
                });
    }

    /** Reads the file again if all {@code sampledRows} have {@code text}. */
    private static boolean isConstant(SourceFile file, List<Row> sampledRows, int source, String text) {
        if (sampledRows.stream().anyMatch(row -> !row.getCell(source).equals(text))) {
            return false;
        }
        AtomicBoolean hasOtherNumber = new AtomicBoolean();
        file.scanRows(row -> hasOtherNumber.compareAndSet(false, isOtherNumber(row.getCell(source), text)));
        return !hasOtherNumber.get();
    }

    private static boolean isOtherNumber(String cell, String text) {
        return !cell.equals(text) && DecimalSeparator.isNumber(cell);
    }
}
