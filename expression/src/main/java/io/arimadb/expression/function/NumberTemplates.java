package io.arimadb.expression.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.TextValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of a number. */
final class NumberTemplates {
    private static final Pattern TEMPLATE = Pattern.compile(
            "(?<fill>FM|)(?<sign>S?)(?<integer>[90][90,G]*+|)(?:[.D](?<fraction>[90]++))?(?<suffix>[ %]*+(?:\"[^\"\\\\]*+\")?)",
            Pattern.CASE_INSENSITIVE);

    private static final CharMatcher DIGIT_POSITION = CharMatcher.anyOf("90");

    private NumberTemplates() {}

    /** Formats the decimal number that {@code text} holds, rounding ties away from zero. */
    public static String formatDecimal(String text, String template) {
        return formatNumber(new BigDecimal(text), Integer.MAX_VALUE, template);
    }

    /** Rounds the binary value to at most {@code maxDigitCount} digits, and keeps the sign of a result that rounds to zero. */
    public static String formatDouble(double value, int maxDigitCount, String template) {
        return formatNumber(
                Double.isFinite(value) ? new BigDecimal(value) : NumericFunctions.toDecimal(value),
                maxDigitCount,
                template);
    }

    private static String formatNumber(BigDecimal value, int maxDigitCount, String template) {
        boolean isBinary = maxDigitCount < Integer.MAX_VALUE;
        Matcher parts = TEMPLATE.matcher(template);
        if (!parts.matches() || DIGIT_POSITION.matchesNoneOf(template)) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the number template %s is not supported; use FM, S, 9, 0, a comma and a point, as in FM9,990.00"
                            .formatted(TextValues.quoteForMessage(template)));
        }
        boolean isCompact = !parts.group("fill").isEmpty();
        String integerPattern = parts.group("integer");
        int maxFractionLength = Math.max(
                0, maxDigitCount - value.setScale(0, RoundingMode.HALF_EVEN).precision());
        String fractionPattern = Ascii.truncate(Strings.nullToEmpty(parts.group("fraction")), maxFractionLength, "");
        BigDecimal rounded =
                value.setScale(fractionPattern.length(), isBinary ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP);
        String digits =
                Strings.padStart(rounded.unscaledValue().abs().toString(), Math.max(1, fractionPattern.length()), '0');
        String integer = digits.substring(0, digits.length() - fractionPattern.length());
        String fraction = digits.substring(integer.length());
        int positionCount = DIGIT_POSITION.countIn(integerPattern);
        if (integer.length() > positionCount) {
            integer = "#".repeat(positionCount);
            fraction = "#".repeat(fraction.length());
        } else if (isCompact) {
            fraction = Strings.padEnd(
                    CharMatcher.is('0').trimTrailingFrom(fraction), fractionPattern.lastIndexOf('0') + 1, '0');
            integer = integer.isEmpty() && fraction.isEmpty() && positionCount > 0 ? "0" : integer;
        }
        boolean isNegative = (isBinary ? value : rounded).signum() < 0;
        String signed =
                (isNegative ? "-" : parts.group("sign").isEmpty() ? "" : "+") + fillPositions(integerPattern, integer);
        return Strings.padStart(signed, isCompact ? 0 : integerPattern.length() + 1, ' ')
                + (fractionPattern.isEmpty() ? "" : "." + fraction)
                + parts.group("suffix").replace("\"", "");
    }

    /** Fills the pattern from its right end, and with zeros back to its first 0. */
    private static String fillPositions(String pattern, String digits) {
        int firstZeroIndex = pattern.contains("0") ? pattern.indexOf('0') : pattern.length();
        StringBuilder reversed = new StringBuilder();
        int remaining = digits.length();
        for (int index = pattern.length() - 1; remaining > 0 || index >= firstZeroIndex; index--) {
            reversed.append(
                    !DIGIT_POSITION.matches(pattern.charAt(index))
                            ? ','
                            : remaining > 0 ? digits.charAt(--remaining) : '0');
        }
        return reversed.reverse().toString();
    }
}
