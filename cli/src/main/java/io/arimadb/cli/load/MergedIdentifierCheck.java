package io.arimadb.cli.load;

import com.google.common.base.CharMatcher;
import io.arimadb.cli.load.file.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Refuses files with several series in which a floating-point column would make identifiers such as 1.1 and 1.10 equal. */
final class MergedIdentifierCheck {
    /** Bounds the memory, if the sampled times hide that a column holds readings. */
    private static final int MAX_NUMBER_COUNT = 1 << 18;

    private static final CharMatcher LETTERS = CharMatcher.forPredicate(Character::isLetter);
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    private record LabeledNumber(List<String> labels, double value) {}

    private MergedIdentifierCheck() {}

    /** Reads the files again only for a column that has final zeros, fractions of different lengths and few values. */
    static void checkFiles(List<RowEncoder> encoders, Function<RowEncoder, KeySample> sampleFunction) {
        for (int index = 0; index < encoders.getFirst().getFieldCount(); index++) {
            int column = index;
            List<RowEncoder> candidates = encoders.stream()
                    .filter(encoder -> encoder.mayMergeIdentifiers(column)
                            && sampleFunction.apply(encoder).hasFewValues(encoder.getSourceColumn(column)))
                    .toList();
            if (hasFractionsOfDifferentLengths(candidates, column)
                    && candidates.stream()
                            .anyMatch(encoder ->
                                    encoder.getFile().forms().hasFinalZero(encoder.getSourceColumn(column)))) {
                Map<LabeledNumber, String> textsByNumber = new HashMap<>();
                candidates.forEach(encoder -> checkFile(encoder, sampleFunction.apply(encoder), column, textsByNumber));
            }
        }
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

    private static void checkFile(
            RowEncoder encoder, KeySample sample, int column, Map<LabeledNumber, String> textsByNumber) {
        SourceFile file = encoder.getFile();
        List<Integer> labelColumns = IntStream.range(0, encoder.getFieldCount())
                .map(encoder::getSourceColumn)
                .filter(source -> source != ColumnMapping.ABSENT
                        && source != encoder.getTimeColumn()
                        && sample.hasFewValues(source))
                .boxed()
                .toList();
        file.scanRows(row -> encoder.findFraction(row, column).ifPresent(text -> {
            LabeledNumber number = new LabeledNumber(selectLabels(row, labelColumns), Double.parseDouble(text));
            if (!textsByNumber.getOrDefault(number, text).equals(text)) {
                throw file.createCellError(
                        row, encoder.getSourceColumn(column), encoder.describeIdentifierLoss(column));
            }
            if (textsByNumber.size() < MAX_NUMBER_COUNT) {
                textsByNumber.put(number, text);
            }
        }));
    }

    private static List<String> selectLabels(Row row, List<Integer> columns) {
        return columns.stream().map(row::getCell).filter(LETTERS::matchesAnyOf).toList();
    }
}
