package io.arimadb.expression.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** Decodes the backslash escapes that {@code E'...'} strings and COPY's text format share. */
public final class BackslashEscapes {
    private static final String LETTERS = "bfnrtv";
    private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

    private BackslashEscapes() {}

    /** Returns the letter that follows the backslash in the escape of a control character, or -1 if it has none. */
    public static int getEscapeLetter(int character) {
        int index = CONTROL_CHARACTERS.indexOf(character);
        return index < 0 ? -1 : LETTERS.charAt(index);
    }

    /** Decodes {@code bytes[start, end)}. Only strings have Unicode escapes, which {@code allowUnicode} enables. */
    public static byte[] decodeEscapes(byte[] bytes, int start, int end, boolean allowUnicode) {
        ByteBuffer input = ByteBuffer.wrap(bytes, start, end - start);
        ByteArrayOutputStream output = new ByteArrayOutputStream(end - start);
        while (input.hasRemaining()) {
            byte current = input.get();
            if (current != '\\' || !input.hasRemaining()) {
                output.write(current);
            } else if (hasDigit(input, 8)) {
                output.write(readDigits(input, 8, 3));
            } else {
                byte letter = input.get();
                if (letter == 'x' && hasDigit(input, 16)) {
                    output.write(readDigits(input, 16, 2));
                } else if (allowUnicode && (letter == 'u' || letter == 'U')) {
                    output.writeBytes(encodeCodePoint(readDigits(input, 16, letter == 'u' ? 4 : 8)));
                } else {
                    int index = LETTERS.indexOf(letter);
                    output.write(index < 0 ? letter : CONTROL_CHARACTERS.charAt(index));
                }
            }
        }
        return output.toByteArray();
    }

    private static byte[] encodeCodePoint(int codePoint) {
        if (codePoint == 0
                || !Character.isValidCodePoint(codePoint)
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR, "invalid Unicode escape value " + Integer.toHexString(codePoint));
        }
        return Character.toString(codePoint).getBytes(UTF_8);
    }

    private static boolean hasDigit(ByteBuffer input, int radix) {
        return input.hasRemaining() && Character.digit(input.get(input.position()), radix) >= 0;
    }

    private static int readDigits(ByteBuffer input, int radix, int maxDigitCount) {
        int value = 0;
        for (int count = 0; count < maxDigitCount && hasDigit(input, radix); count++) {
            value = value * radix + Character.digit(input.get(), radix);
        }
        return value;
    }
}
