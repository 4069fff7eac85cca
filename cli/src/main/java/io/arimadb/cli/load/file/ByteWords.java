package io.arimadb.cli.load.file;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Examines text eight bytes at a time. A <em>match</em> has the high bit of each byte of a word that passes a test. */
final class ByteWords {
    static final long LOW_BITS = 0x0101_0101_0101_0101L;
    static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private ByteWords() {}

    /** Returns the bytes from {@code offset}, the first in the lowest bits. Those from {@code end} on are 0. */
    static long readWord(byte[] bytes, int offset, int end) {
        if (offset + Long.BYTES > bytes.length) {
            return readLastWord(bytes, offset, end);
        }
        long word = (long) WORDS.get(bytes, offset);
        return end - offset >= Long.BYTES ? word : word & ((1L << Byte.SIZE * (end - offset)) - 1);
    }

    static long matchBytes(long word, int character) {
        long differences = word ^ (character * LOW_BITS);
        return ~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
    }

    static long matchDigits(long word) {
        long values = word ^ ('0' * LOW_BITS);
        return ~(((values & ~HIGH_BITS) + (0x80 - 10) * LOW_BITS) | values) & HIGH_BITS;
    }

    /** Returns the number of line feeds, or -1 unless the text is ASCII without quotes and zeros, in which a line feed follows each carriage return. */
    static int countPlainLines(byte[] bytes) {
        int lineCount = 0;
        long violations = 0;
        long precedingReturn = 0;
        for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
            long word = readWord(bytes, offset, bytes.length);
            long usedBits = bytes.length - offset >= Long.BYTES ? -1 : (1L << Byte.SIZE * (bytes.length - offset)) - 1;
            long lineFeeds = matchBytes(word, '\n');
            long returns = matchBytes(word, '\r');
            violations |= (word & HIGH_BITS)
                    | matchBytes(word, '"')
                    | (matchBytes(word, 0) & usedBits)
                    | ((returns << Byte.SIZE | precedingReturn) & ~lineFeeds);
            precedingReturn = returns >>> (Long.SIZE - Byte.SIZE);
            lineCount += Long.bitCount(lineFeeds);
        }
        return (violations | precedingReturn) == 0 ? lineCount : -1;
    }

    private static long readLastWord(byte[] bytes, int offset, int end) {
        long word = 0;
        for (int index = end - 1; index >= offset; index--) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
        }
        return word;
    }
}
