package io.arimadb.cli.load.text;

import com.google.common.base.Ascii;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The number of a period within its day, such as {@code 7}, {@code HE07} or {@code 02X}.
 *
 * @param isRepeat whether a suffix marks the second occurrence of the hour that repeats when clocks go back
 */
public record PeriodLabel(int number, boolean isRepeat) {
    private static final Pattern LABEL = Pattern.compile(
            "(\\p{L}[\\p{L}_ ]{0,20})?(?<number>\\d{1,4})\\h*(?<suffix>[abx*]|dst)?", Pattern.CASE_INSENSITIVE);

    public static Optional<PeriodLabel> find(String text) {
        Integer plainNumber = Ints.tryParse(text);
        if (plainNumber != null) {
            return Optional.of(new PeriodLabel(plainNumber, false));
        }
        // pandas and R write integers as 12.0 and 1.2e+01.
        Double number = DecimalSeparator.isNumber(text) ? Doubles.tryParse(text.replace(',', '.')) : null;
        if (number != null) {
            return number == number.intValue()
                    ? Optional.of(new PeriodLabel(number.intValue(), false))
                    : Optional.empty();
        }
        Matcher matcher = LABEL.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        String suffix = matcher.group("suffix");
        return Optional.of(new PeriodLabel(
                Integer.parseInt(matcher.group("number")), suffix != null && !Ascii.equalsIgnoreCase(suffix, "a")));
    }
}
