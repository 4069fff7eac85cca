package io.arimadb.cli.load;

import static io.arimadb.cli.load.LoadOptions.formatOption;

import com.google.common.base.CharMatcher;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.Quantities;
import io.arimadb.cli.load.text.TimeRanges;
import io.arimadb.storage.ColumnType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses the type of a new column. It has the type of most of its sampled values, so that one invalid cell is reported
 * as an error and does not turn its column into text. Readings among missing-value markers, or with units, are numbers
 * for the same reason.
 */
final class TypeInference {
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
            return findIdentifier(file, column, ColumnType.DOUBLE_PRECISION).isPresent()
                    ? ColumnType.TEXT
                    : ColumnType.DOUBLE_PRECISION;
        }
        TimeRanges.Kind ranges = FormatDetector.findRanges(file, column).orElse(TimeRanges.Kind.SEPARATED);
        Function<String, Optional<ColumnType>> typeFinder = value -> DateFormats.findType(ranges.removeEnd(value));
        if (isMajority(values, value -> typeFinder.apply(value).isPresent() && !DateFormats.isImpossibleDate(value))) {
            List<ColumnType> temporalTypes = file.getForms(column).stream()
                    .flatMap(value -> typeFinder.apply(value).stream())
                    .toList();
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

    /** Returns a value that the floating-point {@code type} would change, if most of the column's values are only digits. */
    static Optional<String> findIdentifier(SourceFile file, int column, ColumnType type) {
        Predicate<String> isDigits = CharMatcher.inRange('0', '9')::matchesAllOf;
        int exactDigitCount = type == ColumnType.REAL ? 7 : 15;
        return file.getForms(column).stream()
                .filter(isDigits)
                .filter(value -> value.length() > exactDigitCount || (value.length() > 1 && value.startsWith("0")))
                .findFirst()
                .filter(_ -> isMajority(
                        file.readSampleValues(
                                column, MISSING_MARKER.asMatchPredicate().negate()),
                        isDigits));
    }

    /** Says so if a column that was inferred to be text holds numbers. */
    static void reportNumbersInText(SourceFile file, int column) {
        file.getForms(column).stream()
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
