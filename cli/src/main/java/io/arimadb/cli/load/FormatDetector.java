package io.arimadb.cli.load;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DateFormat;
import io.arimadb.cli.load.text.DateFormats;
import io.arimadb.cli.load.text.DateOrder;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.cli.load.text.TimeRanges;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Detects the formats of a file's dates and numbers, and refuses ambiguous ones. */
final class FormatDetector {
    private FormatDetector() {}

    static DateFormat detectDateFormat(SourceFile file, int column, boolean isKey) {
        TimeRanges.Kind ranges = detectRanges(file, column);
        if (ranges != TimeRanges.Kind.NONE) {
            file.printNotice(column, "storing the start of each interval");
        }
        if (isKey && !file.isNewTable()) {
            CompactMonthCheck.checkAppendedFile(file, column);
        }
        DateOrder order = file.options().dateOrder;
        return new DateFormat(
                order != null ? order : detectDateOrder(file, column, ranges),
                ranges,
                detectRangeConvention(file, column),
                isKey && file.options().serialDates ? file.input().getSerialEpoch() : null,
                isKey && file.options().isoWeeks);
    }

    static TimeRanges.Convention detectRangeConvention(SourceFile file, int column) {
        return TimeRanges.findConvention(
                Stream.concat(file.sample().stream().map(row -> row.getCell(column)), file.getForms(column).stream())
                        .toList());
    }

    static TimeRanges.Kind detectRanges(SourceFile file, int column) {
        return findRanges(file, column)
                .orElseThrow(
                        () -> file.createValueError(
                                column,
                                file.getForms(column).stream()
                                        .filter(TimeRanges::hasClockPair)
                                        .findFirst()
                                        .orElseThrow(),
                                "the end may be that of an interval or a UTC offset; pass --time-suffix end or --time-suffix offset"));
    }

    /** Returns nothing if the column is ambiguous. */
    static Optional<TimeRanges.Kind> findRanges(SourceFile file, int column) {
        List<String> values = file.getForms(column);
        LoadOptions.TimeSuffix suffix = file.options().timeSuffix;
        if (suffix == LoadOptions.TimeSuffix.END && values.stream().anyMatch(TimeRanges::mayBeClockRange)) {
            return Optional.of(TimeRanges.Kind.CLOCK);
        }
        if (suffix == LoadOptions.TimeSuffix.OFFSET && TimeRanges.mayEndWithOffsets(values)) {
            return Optional.of(TimeRanges.findSeparatedKind(values));
        }
        return TimeRanges.findKind(values);
    }

    /** Reads the file until only one order fits all dates of the column. */
    private static DateOrder detectDateOrder(SourceFile file, int column, TimeRanges.Kind ranges) {
        Function<String, Set<DateOrder>> orderFinder = value -> DateFormats.findPossibleOrders(ranges.removeEnd(value));
        Optional<String> example = Stream.concat(file.readSampleValues(column).stream(), file.getForms(column).stream())
                .filter(value -> !orderFinder.apply(value).isEmpty())
                .findFirst();
        if (example.isEmpty()) {
            // Only a date such as 31-Jan-24 then depends on the order.
            return DateOrder.DMY;
        }
        Set<DateOrder> candidates = EnumSet.allOf(DateOrder.class);
        file.scanColumn(column, () -> candidates.size() > 1, value -> {
            Set<DateOrder> validOrders = orderFinder.apply(value);
            // An invalid date is reported when its row is encoded.
            if (!Collections.disjoint(candidates, validOrders)) {
                candidates.retainAll(validOrders);
            }
        });
        if (candidates.size() > 1) {
            throw file.createValueError(
                    column,
                    example.get(),
                    "the order of %s is ambiguous; pass ".formatted(DateOrder.describeAmbiguousFields(candidates))
                            + candidates.stream()
                                    .map(order -> "--date-order " + Ascii.toLowerCase(order.name()))
                                    .collect(joining(" or ")));
        }
        return candidates.iterator().next();
    }

    /** Returns the separator that most forms of numbers require, or the dialect's if none requires one. */
    static DecimalSeparator detectDecimalSeparator(SourceFile file, List<Integer> numericColumns) {
        if (file.options().decimalSeparator != null) {
            return file.options().decimalSeparator;
        }
        DecimalSeparator conventional = file.input().findConventionalSeparator().orElse(DecimalSeparator.POINT);
        DecimalSeparator opposite = conventional.getOpposite();
        int conventionalCount = 0;
        int oppositeCount = 0;
        for (int column : numericColumns) {
            for (String value : file.getTextForms(column)) {
                boolean fitsConventional = conventional.accepts(value);
                boolean fitsOpposite = opposite.accepts(value);
                conventionalCount += fitsConventional && !fitsOpposite ? 1 : 0;
                oppositeCount += fitsOpposite && !fitsConventional ? 1 : 0;
            }
        }
        if (conventionalCount + oppositeCount == 0) {
            numericColumns.forEach(column -> checkHasNoSeparator(file, column));
        }
        if (oppositeCount > conventionalCount) {
            checkShowsGrouping(file, numericColumns, opposite);
            return opposite;
        }
        return conventional;
    }

    /** One 1.5 must not turn every 1,234 of a file with semicolons into thousands. Only a number such as 1,234.5 does. */
    private static void checkShowsGrouping(SourceFile file, List<Integer> numericColumns, DecimalSeparator separator) {
        DecimalSeparator conventional = separator.getOpposite();
        Function<Integer, Stream<String>> groupedValues = column -> file.getTextForms(column).stream()
                .filter(value -> separator.accepts(value) && value.indexOf(conventional.getCharacter()) >= 0);
        if (numericColumns.stream().flatMap(groupedValues).allMatch(conventional::accepts)) {
            for (int column : numericColumns) {
                groupedValues.apply(column).findFirst().ifPresent(value -> {
                    throw createSeparatorError(file, column, value);
                });
            }
        }
    }

    private static InvalidInputException createSeparatorError(SourceFile file, int column, String value) {
        return file.createValueError(
                column,
                value,
                "the separator may mark decimals or thousands; pass --decimal-separator point or --decimal-separator comma");
    }

    /** Refuses a number such as 1.234 in a file in which no number shows the convention. Between commas, a point is decimal. */
    private static void checkHasNoSeparator(SourceFile file, int column) {
        CharMatcher separators = CharMatcher.anyOf(file.input().isCommaDelimited() ? "," : ",.");
        file.getTextForms(column).stream()
                .filter(value -> DecimalSeparator.isNumber(value) && separators.matchesAnyOf(value))
                .findFirst()
                .ifPresent(value -> {
                    throw createSeparatorError(file, column, value);
                });
    }
}
