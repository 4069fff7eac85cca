package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import io.arimadb.cli.load.text.DecimalSeparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses a fraction such as 1.10 in a floating-point column that may identify a file's series, since another load may store 1.1. */
final class FinalZeroCheck {
    /** Fewer readings are often equal by chance. */
    private static final int MIN_ROW_COUNT = 4;

    /** Equal numbers in such a column are the same position, however they are written. */
    private static final Pattern COORDINATE_NAME =
            Pattern.compile("lat|long?|lng|.*(latitude|longitude).*", Pattern.CASE_INSENSITIVE);

    /** Such a column holds identifiers if its values recur, as those of {@code feeder_id} or {@code meterNo} do. */
    private static final Pattern IDENTIFIER_NAME = Pattern.compile(
            "(?i:(.*[ _.-])?(id|code)|(feeder|circuit|meter|station|contract|account|device)[ _.-]?(id|no|nr|number)|feeder|circuit)|.*\\p{Ll}I[Dd]");

    /** Integers in such a column are identifiers. Those of {@code meter} or {@code contract} may be a register or a capacity. */
    private static final Pattern POSSIBLE_IDENTIFIER_NAME = Pattern.compile(
            "account|customer|device|station|site|mpan|serial([ _.-]?(no|nr|number))?", Pattern.CASE_INSENSITIVE);

    private FinalZeroCheck() {}

    /** Checks the only column that separates the series, and each that is named like an identifier. Another constant column may be a price. */
    static void checkFile(RowEncoder encoder, KeySample sample) {
        SampledSeries series = new SampledSeries(sample);
        List<Row> rows = series.getRows();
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
                    boolean hasIdentifierName = hasName(file, source, IDENTIFIER_NAME);
                    rows.stream()
                            .filter(row -> !row.numericCells().test(source)
                                    && CellForms.isFractionWithFinalZero(row.getCell(source)))
                            .filter(row -> encoder.findFraction(row, column).isPresent())
                            .map(row -> row.getCell(source))
                            .findFirst()
                            .filter(_ -> seriesSources.contains(source)
                                    || series.identifiesSeries(source)
                                    || (hasIdentifierName && series.hasRecurringValues(List.of(source))))
                            .filter(_ -> !hasName(file, source, COORDINATE_NAME))
                            .filter(_ -> hasIdentifierName || !hasOtherIdentifiers(encoder, series, source))
                            .ifPresent(text -> {
                                throw file.createValueError(source, text, encoder.describeIdentifierLoss(column));
                            });
                });
    }

    /**
     * Returns whether other columns separate the same series as {@code source}. Readings also differ among the rows of a time, but their
     * combinations do not recur. The candidates are the columns that are constant for each value of {@code source}, the recurring texts,
     * each recurring column, and each prefix of those, since labels usually precede readings.
     */
    private static boolean hasOtherIdentifiers(RowEncoder encoder, SampledSeries series, int source) {
        List<Integer> otherSources = IntStream.range(0, encoder.getFieldCount())
                .map(encoder::getSourceColumn)
                .filter(other ->
                        other != source && other != ColumnMapping.ABSENT && !series.isRedundant(other, List.of()))
                .boxed()
                .toList();
        List<Integer> dependentSources = otherSources.stream()
                .filter(other -> series.determinesColumn(source, other))
                .toList();
        List<Integer> recurringSources = otherSources.stream()
                .filter(other -> series.hasRecurringValues(List.of(other)))
                .toList();
        List<Integer> textSources = recurringSources.stream()
                .filter(other ->
                        series.getRows().stream().noneMatch(row -> DecimalSeparator.isNumber(row.getCell(other))))
                .toList();
        Stream<List<Integer>> candidates = IntStream.range(0, recurringSources.size())
                .boxed()
                .flatMap(index ->
                        Stream.of(List.of(recurringSources.get(index)), recurringSources.subList(0, index + 1)));
        return series.isRedundant(source, dependentSources)
                || Stream.concat(Stream.of(textSources), candidates)
                        .filter(labels -> labels.stream()
                                        .allMatch(label -> textSources.contains(label)
                                                || (label < source && isNamedNumber(encoder.getFile(), series, label)))
                                || series.hasLabelCardinality(labels, source))
                        .anyMatch(labels -> series.isRedundant(source, labels) && series.hasRecurringValues(labels));
    }

    /** Returns whether {@code source} holds integers and is named like an identifier. Its values may then change, as when a meter is exchanged. */
    private static boolean isNamedNumber(SourceFile file, SampledSeries series, int source) {
        return (hasName(file, source, IDENTIFIER_NAME) || hasName(file, source, POSSIBLE_IDENTIFIER_NAME))
                && series.getRows().stream().allMatch(row -> row.getCell(source).matches("\\d+"));
    }

    private static boolean hasName(SourceFile file, int source, Pattern pattern) {
        return pattern.matcher(file.columnNames().get(source)).matches();
    }
}
