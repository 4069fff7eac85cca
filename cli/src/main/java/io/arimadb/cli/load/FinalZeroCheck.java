package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import java.util.List;
import java.util.stream.IntStream;

/** Refuses a fraction such as 1.10 in a floating-point column that may identify a file's series, since another load may store 1.1. */
final class FinalZeroCheck {
    /** Fewer readings are often equal by chance. */
    private static final int MIN_ROW_COUNT = 4;

    private FinalZeroCheck() {}

    /** Checks the only column that separates the series. A constant column may as well be a price. */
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
                .filter(column -> encoder.mayMergeIdentifiers(column)
                        && seriesSources.equals(List.of(encoder.getSourceColumn(column))))
                .forEach(column -> {
                    int source = encoder.getSourceColumn(column);
                    rows.stream()
                            .filter(row -> !row.numericCells().test(source)
                                    && CellForms.isFractionWithFinalZero(row.getCell(source)))
                            .filter(row -> encoder.findFraction(row, column).isPresent())
                            .map(row -> row.getCell(source))
                            .findFirst()
                            .filter(_ -> !hasOtherIdentifiers(encoder, sample, source))
                            .ifPresent(text -> {
                                throw file.createValueError(source, text, encoder.describeIdentifierLoss(column));
                            });
                });
    }

    /** Returns whether the recurring columns other than {@code source} together separate the rows of each sampled time. */
    private static boolean hasOtherIdentifiers(RowEncoder encoder, KeySample sample, int source) {
        List<Integer> labelSources = IntStream.range(0, encoder.getFieldCount())
                .map(encoder::getSourceColumn)
                .filter(other -> other != source
                        && other != ColumnMapping.ABSENT
                        && KeySample.hasRecurringValues(sample.getGroups(), other))
                .boxed()
                .toList();
        return sample.getGroups().stream()
                .allMatch(rows -> rows.size()
                        == rows.stream()
                                .map(row ->
                                        labelSources.stream().map(row::getCell).toList())
                                .distinct()
                                .count());
    }
}
