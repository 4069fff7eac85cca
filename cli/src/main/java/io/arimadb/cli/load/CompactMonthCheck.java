package io.arimadb.cli.load;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.text.DateFormats;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses times such as 202405, which may be weeks, unless they create a table and its files together pass from the period 12 to the next year's first. Not
 * thread-safe.
 */
final class CompactMonthCheck {
    private final Set<Integer> periods = new HashSet<>();

    /** The error and the notice for the first file that has such times. */
    private @Nullable InvalidInputException ambiguityError;

    private Runnable noticePrinter = () -> {};

    static void checkAppendedFile(SourceFile file, int column) {
        findAmbiguousTime(file, column).ifPresent(time -> {
            throw createError(file, column, time);
        });
    }

    /** Adds the time {@code column} of a new table's {@code file}, which must still have its samples. */
    void addFile(SourceFile file, int column) {
        findAmbiguousTime(file, column).ifPresent(time -> {
            if (ambiguityError == null) {
                ambiguityError = createError(file, column, time);
                noticePrinter = () ->
                        file.printNotice(column, "reading %s as a month; for weeks, pass --iso-weeks".formatted(time));
            }
            file.scanColumn(column, () -> !showsMonths(), value -> {
                if (DateFormats.isCompactWeek(value)) {
                    periods.add(Integer.valueOf(value));
                }
            });
        });
    }

    /** Call it after the last file. */
    void checkFiles() {
        if (ambiguityError != null && !showsMonths()) {
            throw ambiguityError;
        }
        noticePrinter.run();
    }

    private boolean showsMonths() {
        return periods.stream().anyMatch(period -> period % 100 == 12 && periods.contains(period - 11 + 100));
    }

    private static Optional<String> findAmbiguousTime(SourceFile file, int column) {
        List<String> forms = file.getForms(column);
        return file.options().isoWeeks
                        || file.options().compactMonths
                        || !forms.stream().allMatch(DateFormats::isCompactWeek)
                ? Optional.empty()
                : forms.stream().findFirst();
    }

    private static InvalidInputException createError(SourceFile file, int column, String time) {
        return file.createValueError(
                column,
                time,
                "the time column may hold years with their months or with their weeks; pass --compact-months or --iso-weeks");
    }
}
