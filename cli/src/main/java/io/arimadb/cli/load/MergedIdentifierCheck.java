package io.arimadb.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses rows with the same time and labels in which a floating-point column would make 1.1 and 1.10 equal. */
final class MergedIdentifierCheck {
    /** Beyond this many cells with a final zero, those with the lowest hashes are compared. */
    private static final int MAX_CELL_COUNT = 1 << 18;

    private static final CharMatcher LETTERS = CharMatcher.forPredicate(Character::isLetter);
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    /** {@code number} is {@code text} with a decimal point and no group separators. */
    private record Cell(RowEncoder encoder, long rowNumber, String text, String number) {}

    private MergedIdentifierCheck() {}

    /** Reads the files two or three times more, but only for a column that has final zeros and fractions of different lengths. */
    static void checkFiles(List<RowEncoder> encoders, Function<RowEncoder, KeySample> sampleFunction) {
        // Files with the same columns share a sample.
        List<RowEncoder> distinctEncoders = encoders.stream()
                .collect(Collectors.toMap(sampleFunction, encoder -> encoder, (first, _) -> first))
                .values()
                .stream()
                .toList();
        distinctEncoders.forEach(encoder -> checkSeriesColumn(encoder, sampleFunction.apply(encoder)));
        List<Integer> recurringColumns = listRecurringColumns(distinctEncoders, sampleFunction);
        Supplier<List<Integer>> uniqueColumnSupplier = Suppliers.memoize(() -> listUniqueColumns(encoders));
        for (int index = 0; index < encoders.getFirst().getFieldCount(); index++) {
            int column = index;
            List<RowEncoder> candidates = encoders.stream()
                    .filter(encoder -> encoder.mayMergeIdentifiers(column))
                    .toList();
            if (hasFractionsOfDifferentLengths(candidates, column)
                    && candidates.stream()
                            .anyMatch(encoder ->
                                    encoder.getFile().forms().hasFinalZero(encoder.getSourceColumn(column)))) {
                checkColumn(
                        candidates,
                        column,
                        recurringColumns,
                        recurringColumns.contains(column) ? List.of() : uniqueColumnSupplier.get());
            }
        }
    }

    /** Returns the file's stored columns that each separate the series of {@code sample}. */
    static List<Integer> listSeriesSources(RowEncoder encoder, KeySample sample) {
        return RepeatedTimes.find(sample).stream()
                .flatMap(repeats -> IntStream.range(0, encoder.getFieldCount())
                        .map(encoder::getSourceColumn)
                        .filter(source -> source != ColumnMapping.ABSENT && repeats.identifiesSeries(source))
                        .boxed())
                .toList();
    }

    /** In the only column that separates the series, any two texts of one number are refused, such as 1 and 1.0. */
    private static void checkSeriesColumn(RowEncoder encoder, KeySample sample) {
        List<Integer> sources =
                encoder.getSeriesSources().isEmpty() ? listSeriesSources(encoder, sample) : encoder.getSeriesSources();
        for (int column = 0; column < encoder.getFieldCount(); column++) {
            int source = encoder.getSourceColumn(column);
            if (!encoder.mayMergeIdentifiers(column) || !sources.equals(List.of(source))) {
                continue;
            }
            for (List<Row> rows : sample.getGroups()) {
                Map<Double, String> textsByValue = new HashMap<>();
                for (Row row : rows) {
                    double value = encoder.parseNumber(row, column);
                    String text = row.getCell(source);
                    String firstText = textsByValue.computeIfAbsent(value, _ -> text);
                    if (!Double.isNaN(value) && !firstText.equals(text)) {
                        throw new InvalidInputException(
                                "column \"%s\" has the values \"%s\" and \"%s\" at one time: %s",
                                encoder.getFile().columnNames().get(source),
                                firstText,
                                text,
                                encoder.describeIdentifierLoss(column));
                    }
                }
            }
        }
    }

    /** Returns the table's columns that can be labels. A text that differs in each row, such as a record name, identifies no series. */
    private static List<Integer> listRecurringColumns(
            List<RowEncoder> encoders, Function<RowEncoder, KeySample> sampleFunction) {
        return IntStream.range(0, encoders.getFirst().getFieldCount())
                .filter(column -> encoders.stream()
                        .allMatch(encoder -> encoder.getSourceColumn(column) == ColumnMapping.ABSENT
                                || KeySample.hasRecurringValues(
                                        sampleFunction.apply(encoder).getGroups(), encoder.getSourceColumn(column))))
                .boxed()
                .toList();
    }

    private static boolean hasFractionsOfDifferentLengths(List<RowEncoder> encoders, int column) {
        return encoders.stream()
                        .flatMap(encoder -> encoder.getFile().getForms(encoder.getSourceColumn(column)).stream())
                        .filter(text -> DIGITS.negate().lastIndexIn(text) > 0)
                        .map(text -> text.length() - DIGITS.negate().lastIndexIn(text))
                        .distinct()
                        .count()
                > 1;
    }

    private static void checkColumn(
            List<RowEncoder> encoders, int column, List<Integer> recurringColumns, List<Integer> uniqueColumns) {
        TreeMap<Long, Cell> cellsByHash = new TreeMap<>();
        scanFractions(encoders, column, recurringColumns, uniqueColumns, (hash, cell) -> {
            if (cell.number.endsWith("0")) {
                cellsByHash.putIfAbsent(hash, cell);
            }
            if (cellsByHash.size() > MAX_CELL_COUNT) {
                cellsByHash.pollLastEntry();
            }
        });
        scanFractions(encoders, column, recurringColumns, uniqueColumns, (hash, cell) -> {
            Cell other = cellsByHash.getOrDefault(hash, cell);
            if (!other.number.equals(cell.number)) {
                SourceFile file = other.encoder.getFile();
                throw file.createCellError(
                        new Row(other.rowNumber, List.of()),
                        file.columnNames().get(other.encoder.getSourceColumn(column)),
                        other.text,
                        other.encoder.describeIdentifierLoss(column));
            }
        });
    }

    /** Reads the files, and returns the table's columns whose sampled texts each occur in one row, such as record names. */
    private static List<Integer> listUniqueColumns(List<RowEncoder> encoders) {
        List<KeySample> samples = Stream.generate(KeySample::new)
                .limit(encoders.getFirst().getFieldCount())
                .toList();
        // Only the row counts are used, so the samples retain no cells.
        Row emptyRow = new Row(0, List.of());
        for (RowEncoder encoder : encoders) {
            encoder.getFile().scanRows(row -> {
                for (int column = 0; column < samples.size(); column++) {
                    int source = encoder.getSourceColumn(column);
                    if (source != ColumnMapping.ABSENT) {
                        samples.get(column)
                                .addRow(
                                        Hashing.sipHash24()
                                                .hashUnencodedChars(row.getCell(source))
                                                .asLong(),
                                        emptyRow);
                    }
                }
            });
        }
        return IntStream.range(0, samples.size())
                .filter(column -> RepeatedTimes.find(samples.get(column)).isEmpty())
                .boxed()
                .toList();
    }

    /** Passes on each cell that is no integer, with a hash of its value and of its row's time and labels. */
    private static void scanFractions(
            List<RowEncoder> encoders,
            int column,
            List<Integer> recurringColumns,
            List<Integer> uniqueColumns,
            BiConsumer<Long, Cell> consumer) {
        for (RowEncoder encoder : encoders) {
            SourceFile file = encoder.getFile();
            int source = encoder.getSourceColumn(column);
            KeyParser parser = encoder.getKeyParser();
            int clockColumn = parser == null ? encoder.getTimeColumn() : parser.getClockColumn();
            // Beside readings, the labels are recurring numbers and all texts but record names.
            // Beside a possible identifier, they are the recurring texts.
            boolean hasReadings = !recurringColumns.contains(column) || encoder.countReadingColumns() < 2;
            Set<Integer> recurringSources =
                    recurringColumns.stream().map(encoder::getSourceColumn).collect(Collectors.toSet());
            Set<Integer> recordNameSources = encoder.countReadingColumns() < 2
                    ? Set.of()
                    : uniqueColumns.stream().map(encoder::getSourceColumn).collect(Collectors.toSet());
            file.scanRows(row -> encoder.findFraction(row, column).ifPresent(number -> {
                Hasher hasher = Hashing.sipHash24()
                        .newHasher()
                        .putDouble(Double.parseDouble(number))
                        .putUnencodedChars(row.getCell(clockColumn));
                IntStream.range(0, encoder.getFieldCount())
                        .map(encoder::getSourceColumn)
                        .filter(other -> other != source && other != ColumnMapping.ABSENT)
                        .filter(other -> other == encoder.getTimeColumn()
                                || encoder.getSeriesSources().contains(other)
                                || (LETTERS.matchesAnyOf(row.getCell(other))
                                        ? (hasReadings && !recordNameSources.contains(other))
                                                || recurringSources.contains(other)
                                        : hasReadings && recurringSources.contains(other)))
                        .forEach(other ->
                                hasher.putUnencodedChars(row.getCell(other)).putChar('\0'));
                consumer.accept(hasher.hash().asLong(), new Cell(encoder, row.number(), row.getCell(source), number));
            }));
        }
    }
}
