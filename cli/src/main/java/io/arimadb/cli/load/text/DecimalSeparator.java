package io.arimadb.cli.load.text;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import io.arimadb.cli.client.InvalidInputException;
import java.util.regex.Pattern;

/** The two conventions for numbers. Each allows the other's character, spaces and apostrophes between thousands. */
public enum DecimalSeparator {
    POINT('.', ','),
    COMMA(',', '.');

    private static final String SPACES_AND_APOSTROPHES = " \u00a0\u202f'’";

    private final char character;
    private final String groupSeparators;
    private final Pattern pattern;

    DecimalSeparator(char character, char groupSeparator) {
        this.character = character;
        groupSeparators = groupSeparator + SPACES_AND_APOSTROPHES;
        String integerPart = "(\\d+|[1-9]\\d{0,2}([" + groupSeparators + "]\\d{3}){1,6})";
        pattern = Pattern.compile(
                "[-+−]?((%1$s([%2$s]\\d*)?|[%2$s]\\d+)(e[-+]?\\d+)?|nan|inf|infinity)"
                        .formatted(integerPart, character),
                Pattern.CASE_INSENSITIVE);
    }

    public static boolean isNumber(String text) {
        return POINT.accepts(text) || COMMA.accepts(text);
    }

    public boolean accepts(String text) {
        return pattern.matcher(text).matches();
    }

    public char getCharacter() {
        return character;
    }

    public DecimalSeparator getOpposite() {
        return this == POINT ? COMMA : POINT;
    }

    /** Rewrites a number with a decimal point and no group separators. */
    public String normalizeNumber(String text) {
        if (hasOnlyPlainCharacters(text)) {
            return text.replace(character, '.');
        }
        if (accepts(text)) {
            return CharMatcher.anyOf(groupSeparators)
                    .removeFrom(text)
                    .replace(character, '.')
                    .replace('−', '-');
        }
        if (isNumber(text)) {
            throw new InvalidInputException(
                    "expected a number with the decimal separator '%s' (see --decimal-separator)", character);
        }
        throw new InvalidInputException("expected a number");
    }

    /** Returns NaN if {@code text} is not a number in this convention. */
    public double parseOrNaN(String text) {
        Double value = accepts(text) ? Doubles.tryParse(normalizeNumber(text)) : null;
        return value == null ? Double.NaN : value;
    }

    private boolean hasOnlyPlainCharacters(String text) {
        for (int index = text.length() > 1 && text.charAt(0) == '-' ? 1 : 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if ((next < '0' || next > '9') && next != character) {
                return false;
            }
        }
        return true;
    }
}
