package io.arimadb.expression.evaluator;

import com.google.common.base.CharMatcher;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TimeSlicer;

/** LIKE, with a backslash as the escape character. */
final class LikePatterns {
    private LikePatterns() {}

    /** A mismatch returns only to the last percent sign, so the time is at most the product of the lengths. */
    static boolean matchesPattern(String text, String pattern) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = -1;
        int retryPatternIndex = -1;
        while (textIndex < text.length()) {
            int codePoint = text.codePointAt(textIndex);
            int symbol = patternIndex < pattern.length() ? pattern.codePointAt(patternIndex) : -1;
            int literalIndex = symbol == '\\' ? patternIndex + 1 : patternIndex;
            if (symbol == '\\' && literalIndex == pattern.length()) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "a LIKE pattern that ends in its escape character is not supported");
            }
            if (symbol == '%') {
                retryTextIndex = textIndex;
                retryPatternIndex = ++patternIndex;
            } else if (symbol == '_' || (symbol >= 0 && pattern.codePointAt(literalIndex) == codePoint)) {
                textIndex += Character.charCount(codePoint);
                patternIndex = pattern.offsetByCodePoints(literalIndex, 1);
            } else if (retryPatternIndex >= 0) {
                TimeSlicer.checkInterruptedAndYield();
                retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            } else {
                return false;
            }
        }
        return CharMatcher.is('%').matchesAllOf(pattern.substring(patternIndex));
    }
}
