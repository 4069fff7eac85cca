package io.arimadb.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import io.arimadb.cli.client.ColumnNames;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DateSpellings;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the schema of a new table. A column has the type of most of its sampled values, so that one invalid cell is
 * reported as an error and does not turn its column into text.
 */
final class SchemaInference {
    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");
    /** Identifiers that a double would change: those with leading zeros or more than 15 digits. */
    private static final Pattern IDENTIFIER = Pattern.compile("0\\d+|\\d{16,}");

    private static final Pattern BOOLEAN = Pattern.compile("true|false", Pattern.CASE_INSENSITIVE);

    private SchemaInference() {}

    static TableSchema inferSchema(SourceFile file) {
        List<String> names = file.columnNames();
        List<List<String>> samples = IntStream.range(0, names.size())
                .mapToObj(file::readSampleValues)
                .toList();
        List<ColumnType> types =
                new ArrayList<>(samples.stream().map(SchemaInference::inferType).toList());
        LoadOptions options = file.options();
        int timeIndex = options.timeColumn != null
                ? file.getColumnIndex(options.timeColumn)
                : chooseTimeColumn(file, types, samples);
        if (options.getSecondTimeColumn() != null) {
            types.set(timeIndex, ColumnType.TIMESTAMP);
        } else if (!types.get(timeIndex).isTemporal()) {
            types.set(
                    timeIndex,
                    isMajority(samples.get(timeIndex), DecimalSeparator::isNumber)
                            ? ColumnType.BIGINT
                            : ColumnType.TIMESTAMP);
        }
        if (options.periodColumn != null) {
            types.set(file.getColumnIndex(options.periodColumn), ColumnType.INTEGER);
        }
        if (options.timeZone != null) {
            Collections.replaceAll(types, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ);
        }
        return new TableSchema(
                IntStream.range(0, names.size())
                        .mapToObj(index -> new Column(names.get(index), types.get(index)))
                        .toList(),
                timeIndex);
    }

    private static ColumnType inferType(List<String> values) {
        if (isMajority(values, DecimalSeparator::isNumber)) {
            boolean identifiers = values.stream().anyMatch(IDENTIFIER.asMatchPredicate())
                    && values.stream().allMatch(CharMatcher.inRange('0', '9')::matchesAllOf);
            return identifiers ? ColumnType.TEXT : ColumnType.DOUBLE_PRECISION;
        }
        List<ColumnType> temporalTypes = values.stream()
                .flatMap(value -> DateSpellings.findType(value).stream())
                .toList();
        if (2 * temporalTypes.size() >= values.size()) {
            return Stream.of(ColumnType.TIMESTAMPTZ, ColumnType.TIMESTAMP)
                    .filter(temporalTypes::contains)
                    .findFirst()
                    .orElse(ColumnType.DATE);
        }
        return isMajority(values, BOOLEAN.asMatchPredicate()) ? ColumnType.BOOLEAN : ColumnType.TEXT;
    }

    /** Readings can be integers too, so an integer column needs its name, its position or its order as evidence. */
    private static int chooseTimeColumn(SourceFile file, List<ColumnType> types, List<List<String>> samples) {
        IntPredicate isInteger =
                index -> !samples.get(index).isEmpty() && isMajority(samples.get(index), INTEGER.asMatchPredicate());
        return Stream.<IntPredicate>of(
                        index -> types.get(index).isTemporal()
                                && types.get(index) != ColumnType.DATE
                                && file.options().getSecondTimeColumn() == null,
                        index -> types.get(index) == ColumnType.DATE,
                        index -> ColumnNames.isTimeName(file.columnNames().get(index)),
                        isInteger.and(index -> index == 0 || isIncreasing(samples.get(index))))
                .flatMapToInt(rule -> IntStream.range(0, types.size()).filter(rule))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "%s: found no column of timestamps, dates or integer times among %s; name it with --time-column",
                        file.input().getPath(), file.columnNames()));
    }

    private static boolean isIncreasing(List<String> integers) {
        return Comparators.isInStrictOrder(
                integers, Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    }

    private static boolean isMajority(List<String> values, Predicate<String> condition) {
        return 2 * values.stream().filter(condition).count() >= values.size();
    }
}
