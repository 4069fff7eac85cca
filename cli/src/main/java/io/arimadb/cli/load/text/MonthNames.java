package io.arimadb.cli.load.text;

import com.google.common.base.Ascii;
import io.arimadb.cli.client.InvalidInputException;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The names of months that start with an English abbreviation. */
final class MonthNames {
    static final List<String> ABBREVIATIONS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

    private static final Map<String, Month> MONTHS_BY_NAME = new ConcurrentHashMap<>();

    private MonthNames() {}

    /** Refuses a {@code name} that only starts like a month, as the Finnish marraskuu (November) does. */
    static Month parseMonth(String name) {
        return MONTHS_BY_NAME.computeIfAbsent(Ascii.toLowerCase(name), MonthNames::lookUpMonth);
    }

    private static Month lookUpMonth(String name) {
        Month month = Month.of(ABBREVIATIONS.indexOf(name.substring(0, 3)) + 1);
        if (isNameOf(month, name, Locale.US)
                || Locale.availableLocales().anyMatch(locale -> isNameOf(month, name, locale))) {
            return month;
        }
        throw new InvalidInputException("unknown month \"%s\"; write its number or its English name", name);
    }

    private static boolean isNameOf(Month month, String name, Locale locale) {
        return Stream.of(TextStyle.FULL, TextStyle.FULL_STANDALONE)
                .anyMatch(style ->
                        Ascii.toLowerCase(month.getDisplayName(style, locale)).startsWith(name));
    }
}
