package io.arimadb.cli.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Matches the column names that users type and that files and tables hold. */
public final class ColumnNames {
    /** Includes variation selectors, such as U+FE0F after an emoji: these marks select only a glyph. */
    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]|\\p{InVariationSelectors}");

    private static final Pattern DIGIT_SEPARATOR = Pattern.compile("(?<=\\p{N})[^\\p{L}\\p{M}\\p{N}]+(?=\\p{N})");
    /** A plus, minus or right arrow that joins two words, as in day-ahead, and so need not be a sign. */
    private static final Pattern CONJUNCTION =
            Pattern.compile("(?<=[\\p{L}\\p{M}\\p{N}])[-+→](?=[\\p{L}\\p{M}\\p{N}])|[ _][-+→][ _]");

    private static final Pattern MINUS = Pattern.compile("[−\\p{Pd}]");
    private static final Pattern NON_SIGN = Pattern.compile("[^-+\\p{InArrows}]");
    private static final Pattern NON_SYMBOL = Pattern.compile("[=|~]|[^-%‰‱′″\\p{Sc}\\p{Sm}\\p{So}]");
    private static final ImmutableSet<String> HYPHEN = ImmutableSet.of("-");
    private static final ImmutableSet<String> PUNCTUATION_UNITS = ImmutableSet.of("‰", "‱", "′", "′′");
    private static final Pattern TIME_NAME = Pattern.compile("t|ts|.{0,12}(date|time|timestamp)(utc|gmt|local)?");
    private static final Pattern WORD_BOUNDARY = Pattern.compile("[^\\p{L}\\p{M}]+|(?<=\\p{Ll})(?=\\p{Lu})");

    private ColumnNames() {}

    /** Returns the index of {@code name}, else of the only name that differs in case and punctuation alone, else -1. */
    public static int findIndex(List<String> names, String name) {
        if (names.contains(name)) {
            return names.indexOf(name);
        }
        List<String> matches =
                names.stream().filter(other -> areEquivalent(name, other)).toList();
        return matches.size() == 1 ? names.indexOf(matches.getFirst()) : -1;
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

    /** Returns whether {@code name} may mean the column {@code columnName}, as meter, meter_no and id may mean meter_id. */
    public static boolean areRelated(String name, String columnName) {
        List<String> words = splitWords(name);
        List<String> columnWords = splitWords(columnName);
        return !words.isEmpty()
                && !columnWords.isEmpty()
                && (normalizeName(columnName).startsWith(normalizeName(name))
                        || words.getFirst().equals(columnWords.getFirst())
                        || columnWords.containsAll(words)
                        || words.containsAll(columnWords));
    }

    private static List<String> splitWords(String name) {
        return WORD_BOUNDARY
                .splitAsStream(name)
                .map(ColumnNames::normalizeName)
                .filter(word -> !word.isEmpty())
                .toList();
    }

    /** Punctuation distinguishes A+ from A- and A, $ from €, and 1.11 from 11.1. A name may omit a unit's symbol. */
    private static boolean areEquivalent(String first, String second) {
        return normalizeName(first).equals(normalizeName(second))
                && splitBetweenDigits(first).equals(splitBetweenDigits(second))
                && getSigns(first).equals(getSigns(second))
                && haveCompatibleSymbols(first, second);
    }

    /** A hyphen conflicts with other symbols, as in A-B and A×B, but not with a punctuation mark that is a unit, and it has no order. */
    private static boolean haveCompatibleSymbols(String first, String second) {
        Set<String> firstUnits = Sets.difference(getSymbols(first), HYPHEN);
        Set<String> secondUnits = Sets.difference(getSymbols(second), HYPHEN);
        return areNested(
                        Sets.difference(getSymbols(first), PUNCTUATION_UNITS),
                        Sets.difference(getSymbols(second), PUNCTUATION_UNITS))
                && areNested(firstUnits, secondUnits)
                && Iterables.elementsEqual(
                        Sets.intersection(firstUnits, secondUnits), Sets.intersection(secondUnits, firstUnits));
    }

    private static boolean areNested(Set<String> first, Set<String> second) {
        return first.containsAll(second) || second.containsAll(first);
    }

    private static List<String> splitBetweenDigits(String name) {
        return DIGIT_SEPARATOR
                .splitAsStream(name)
                .map(ColumnNames::normalizeName)
                .toList();
    }

    private static String getSigns(String name) {
        return NON_SIGN.matcher(CONJUNCTION.matcher(normalizeSymbols(name)).replaceAll(""))
                .replaceAll("");
    }

    /** Normalizes each symbol separately, because NFKC maps some, such as ℉, to letters. */
    private static Set<String> getSymbols(String name) {
        return name.codePoints()
                .mapToObj(Character::toString)
                .filter(character -> isSymbol(character) || isSymbol(normalizeSymbols(character)))
                .map(ColumnNames::normalizeSymbols)
                .collect(ImmutableSet.toImmutableSet());
    }

    private static boolean isSymbol(String character) {
        return !NON_SYMBOL.matcher(character).find();
    }

    /** Maps full-width, superscript and subscript symbols in {@code name} to their base forms, and dashes to the ASCII minus. */
    private static String normalizeSymbols(String name) {
        return MINUS.matcher(Normalizer.normalize(name, Normalizer.Form.NFKC)).replaceAll("-");
    }

    private static String normalizeName(String name) {
        return PUNCTUATION
                .matcher(Normalizer.normalize(name, Normalizer.Form.NFC))
                .replaceAll("")
                .toLowerCase(Locale.ROOT);
    }
}
