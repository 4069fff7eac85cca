package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;

import com.google.common.base.CharMatcher;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.Quantities;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.storage.ColumnType;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses the type of a new column. It has the type of most of its sampled values, so that one invalid cell is reported
 * as an error and does not turn its column into text. Readings among missing-value markers, or with units, are numbers
 * for the same reason.
 */
final class TypeInference {
    /** Identifiers that a double would change: those with leading zeros or more than 15 digits. */
    private static final Pattern IDENTIFIER = Pattern.compile("0\\d+|\\d{16,}");

    private static final Pattern BOOLEAN = Pattern.compile("true|false", Pattern.CASE_INSENSITIVE);
    private static final Pattern MISSING_MARKER =
            Pattern.compile("[^\\p{L}\\p{N}]+|#.*|n[/.]?[ade]\\.?|none|nil|missing|no data", Pattern.CASE_INSENSITIVE);
    /** What spreadsheets and meters write around a number: (12), '12, ="12", <12, 12-, 12*. */
    private static final CharMatcher DECORATION = CharMatcher.anyOf("()'\"=<>~-* ");

    private TypeInference() {}

    static ColumnType inferType(SourceFile file, int column) {
        List<String> values =
                file.readSampleValues(column, MISSING_MARKER.asMatchPredicate().negate());
        if (values.isEmpty() && !file.readSampleValues(column).isEmpty()) {
            return ColumnType.TEXT;
        }
        if (isMajority(values, DecimalSeparator::isNumber)) {
            boolean identifiers = values.stream().anyMatch(IDENTIFIER.asMatchPredicate())
                    && values.stream().allMatch(CharMatcher.inRange('0', '9')::matchesAllOf);
            return identifiers ? ColumnType.TEXT : ColumnType.DOUBLE_PRECISION;
        }
        boolean isRange = TimeRanges.areRanges(values);
        List<ColumnType> temporalTypes = values.stream()
                .flatMap(value -> DateFormats.findType(isRange ? TimeRanges.removeEnd(value) : value).stream())
                .toList();
        if (2 * temporalTypes.size() >= values.size()) {
            return Stream.of(ColumnType.TIMESTAMPTZ, ColumnType.TIMESTAMP)
                    .filter(temporalTypes::contains)
                    .findFirst()
                    .orElse(ColumnType.DATE);
        }
        if (isMajority(values, BOOLEAN.asMatchPredicate())) {
            return ColumnType.BOOLEAN;
        }
        List<String> distinctValues = values.stream().distinct().toList();
        boolean hasReadings = distinctValues.size() > 2 && isMajority(distinctValues, TypeInference::isReading);
        boolean hasFormulas = isMajority(values, CellAdvice::isFormula);
        return hasReadings || hasFormulas ? ColumnType.DOUBLE_PRECISION : ColumnType.TEXT;
    }

    /** Says so if a column that was inferred to be text holds numbers. */
    static void reportNumbersInText(SourceFile file, int column) {
        file.readSampleValues(column).stream()
                .filter(TypeInference::isReading)
                .findFirst()
                .ifPresent(value -> file.printNotice(
                        column,
                        "storing text, although it holds values such as \"%s\"; for numbers, pass %s"
                                .formatted(
                                        value,
                                        formatOption(
                                                "--column-type",
                                                file.columnNames().get(column) + "=double precision"))));
    }

    static boolean isMajority(List<String> values, Predicate<String> condition) {
        return 2 * values.stream().filter(condition).count() >= values.size();
    }

    private static boolean isReading(String value) {
        return DecimalSeparator.isNumber(DECORATION.trimFrom(value))
                || Quantities.findUnit(value).isPresent();
    }
}
