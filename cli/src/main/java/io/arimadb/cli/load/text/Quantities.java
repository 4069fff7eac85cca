package io.arimadb.cli.load.text;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cells that hold a number with a unit, such as {@code 12.5 kWh}, {@code 40%} or {@code $3.20}. */
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile(
            "(?<prefix>\\p{Sc})?\\h*(?<number>[-+−]?\\d([\\d.,'’\\h]*\\d)?)\\h*(?<suffix>[\\p{L}\\p{Sc}%°][\\p{L}/²³]{0,9})?");

    private Quantities() {}

    /** Returns the unit of {@code text}, if it is a number with one. */
    public static Optional<String> findUnit(String text) {
        Matcher matcher = QUANTITY.matcher(text);
        if (!matcher.matches() || !DecimalSeparator.isNumber(matcher.group("number"))) {
            return Optional.empty();
        }
        return Optional.ofNullable(matcher.group("suffix")).or(() -> Optional.ofNullable(matcher.group("prefix")));
    }

    /** Returns the number in {@code text} if its unit is {@code unit}, and otherwise {@code text}. */
    public static String removeUnit(String text, String unit) {
        Matcher matcher = QUANTITY.matcher(text);
        return matcher.matches() && (unit.equals(matcher.group("suffix")) || unit.equals(matcher.group("prefix")))
                ? matcher.group("number")
                : text;
    }
}
