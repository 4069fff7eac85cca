package io.arimadb.cli.client;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Matches the column names that users type and that files and tables hold. */
public final class ColumnNames {
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Pattern TIME_NAME = Pattern.compile("t|ts|.{0,12}(date|time|timestamp)(utc|gmt|local)?");

    private ColumnNames() {}

    /** Returns the index of {@code name}, else of the only name that differs in case and punctuation alone, else -1. */
    public static int findIndex(List<String> names, String name) {
        if (names.contains(name)) {
            return names.indexOf(name);
        }
        List<String> normalizedNames =
                names.stream().map(ColumnNames::normalizeName).toList();
        String normalizedName = normalizeName(name);
        return Collections.frequency(normalizedNames, normalizedName) == 1
                ? normalizedNames.indexOf(normalizedName)
                : -1;
    }

    /** Like {@link #findIndex}, but throws an exception that names {@code owner}, a file or a table. */
    public static int getIndex(List<String> names, String name, Object owner) {
        int index = findIndex(names, name);
        if (index < 0) {
            throw new InvalidInputException("%s has no column \"%s\"; its columns are %s", owner, name, names);
        }
        return index;
    }

    /** Returns whether {@code name} is a common name for a time column. */
    public static boolean isTimeName(String name) {
        return TIME_NAME.matcher(normalizeName(name)).matches();
    }

    private static String normalizeName(String name) {
        return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }
}
