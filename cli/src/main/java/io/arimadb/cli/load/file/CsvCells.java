package io.arimadb.cli.load.file;

import static io.arimadb.cli.load.file.ByteWords.readWord;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.arimadb.cli.load.text.DecimalSeparator;
import io.arimadb.common.ArimadbException;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.DateTimeParser;
import io.arimadb.expression.type.TextValues;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The cells that {@link CsvTokenizer} has found. */
final class CsvCells implements CellTable {
    private static final long HASH_FACTOR = 0x9E3779B97F4A7C15L;

    /** An integer of this many digits and a power of ten up to it are exact doubles, so their quotient is correctly rounded. */
    private static final int MAX_EXACT_DIGIT_COUNT = 15;

    private static final double[] POWERS_OF_TEN = IntStream.rangeClosed(0, MAX_EXACT_DIGIT_COUNT)
            .mapToDouble(exponent -> (double) LongMath.pow(10, exponent))
            .toArray();

    private static final long[] DATE_SHAPES = hashShapes("2024-01-31");
    private static final long[] TIMESTAMP_SHAPES =
            hashShapes("2024-01-31 13:30:00", "2024-01-31T13:30:00", "2024-01-31 13:30", "2024-01-31T13:30");
    private static final long[] INSTANT_SHAPES = hashShapes(
            "2024-01-31T13:30:00Z",
            "2024-01-31 13:30:00+01",
            "2024-01-31 13:30:00+01:00",
            "2024-01-31 13:30:00-05:00",
            "2024-01-31T13:30:00+01:00",
            "2024-01-31T13:30:00-05:00",
            "2024-01-31T13:30Z");

    private final byte[] bytes;

    /** By row, and then by column. */
    private final int[] starts;

    private final int[] ends;
    private final int columnCount;
    private final long firstRowNumber;
    private final Optional<CellTable> paddedCells;

    /** By column, the text that was last returned and its cell. An equal cell shares the string. */
    private final String[] lastTexts;

    private final int[] lastCells;

    CsvCells(
            byte[] bytes,
            int[] starts,
            int[] ends,
            int columnCount,
            long firstRowNumber,
            Optional<CellTable> paddedCells) {
        this.paddedCells = paddedCells;
        this.bytes = bytes;
        this.starts = starts;
        this.ends = ends;
        this.columnCount = columnCount;
        this.firstRowNumber = firstRowNumber;
        lastTexts = new String[columnCount];
        lastCells = new int[columnCount];
    }

    @Override
    public int getRowCount() {
        return starts.length / columnCount;
    }

    @Override
    public long getFirstRowNumber() {
        return firstRowNumber;
    }

    @Override
    public int getColumnCount() {
        return columnCount;
    }

    @Override
    public IntPredicate getNumericColumns() {
        return _ -> false;
    }

    @Override
    public String getText(int column, int row) {
        int cell = row * columnCount + column;
        if (lastTexts[column] == null || !areEqual(cell, lastCells[column])) {
            lastTexts[column] = new String(bytes, starts[cell], ends[cell] - starts[cell], UTF_8);
            lastCells[column] = cell;
        }
        return lastTexts[column];
    }

    @Override
    public long hashShape(int column, int row) {
        return hashShape(bytes, starts[row * columnCount + column], ends[row * columnCount + column]);
    }

    @Override
    public Optional<ColumnVector> findValues(int column, ColumnType type, DecimalSeparator separator) {
        if (!type.isNumeric() && !type.isTemporal()) {
            return Optional.empty();
        }
        ColumnVector values = new ColumnVector(type);
        values.reserveLongs(getRowCount());
        try {
            for (int cell = column; cell < starts.length; cell += columnCount) {
                if (starts[cell] == ends[cell]) {
                    values.appendNull();
                } else if (!(type.isNumeric() ? appendNumber(cell, separator, values) : appendTime(cell, values))) {
                    return Optional.empty();
                }
            }
        } catch (ArimadbException _) {
            return Optional.empty();
        }
        return Optional.of(values);
    }

    @Override
    public boolean hasOnlyShortNumbers(int column) {
        for (int cell = column; cell < starts.length; cell += columnCount) {
            if (ends[cell] - starts[cell] > Casts.DOUBLE_DIGIT_COUNT) {
                return false;
            }
        }
        return true;
    }

    @Override
    public Optional<CellTable> findPaddedCells() {
        return paddedCells;
    }

    boolean hasText(int column, String text) {
        byte[] expected = text.getBytes(UTF_8);
        for (int cell = column; cell < starts.length; cell += columnCount) {
            if (ends[cell] - starts[cell] == expected.length
                    && (expected.length == 0 || bytes[starts[cell]] == expected[0])
                    && Arrays.equals(bytes, starts[cell], ends[cell], expected, 0, expected.length)) {
                return true;
            }
        }
        return false;
    }

    /** Accepts digits with an optional minus sign and, for a floating-point type, an optional separator. */
    private boolean appendNumber(int cell, DecimalSeparator separator, ColumnVector values) {
        int start = starts[cell];
        int end = ends[cell];
        boolean isNegative = bytes[start] == '-';
        int separatorIndex = -1;
        int digitCount = 0;
        long digits = 0;
        for (int index = isNegative ? start + 1 : start; index < end; index++) {
            int digit = bytes[index] - '0';
            if (digit >= 0 && digit <= 9) {
                digits = 10 * digits + digit;
                digitCount++;
            } else if (bytes[index] == separator.getCharacter() && separatorIndex < 0) {
                separatorIndex = index;
            } else {
                return false;
            }
        }
        ColumnType type = values.getType();
        if (digitCount == 0 || (type.isInteger() && separatorIndex >= 0)) {
            return false;
        }
        if (type.isInteger()) {
            values.appendLong(TextValues.parseInteger(bytes, start, end, ColumnTypes.toPgType(type)));
        } else if (type == ColumnType.DOUBLE_PRECISION && digitCount <= MAX_EXACT_DIGIT_COUNT) {
            double magnitude = (double) digits / POWERS_OF_TEN[separatorIndex < 0 ? 0 : end - separatorIndex - 1];
            values.appendDouble(isNegative ? -magnitude : magnitude);
        } else {
            byte[] number = Arrays.copyOfRange(bytes, start, end);
            if (separatorIndex >= 0) {
                number[separatorIndex - start] = '.';
            }
            values.appendDouble(TextValues.parseFloatingPoint(number, 0, number.length, ColumnTypes.toPgType(type)));
        }
        return true;
    }

    private boolean appendTime(int cell, ColumnVector values) {
        if (cell >= columnCount && areEqual(cell, cell - columnCount)) {
            values.appendLong(values.getLongs()[values.size() - 1]);
            return true;
        }
        ColumnType type = values.getType();
        int start = starts[cell];
        int end = ends[cell];
        if (!Longs.contains(
                type == ColumnType.DATE
                        ? DATE_SHAPES
                        : type == ColumnType.TIMESTAMP ? TIMESTAMP_SHAPES : INSTANT_SHAPES,
                hashShape(bytes, start, end))) {
            return false;
        }
        values.appendLong(
                switch (type) {
                    case DATE -> DateTimeParser.parseDate(bytes, start, end);
                    case TIMESTAMP -> DateTimeParser.parseTimestamp(bytes, start, end);
                    default -> DateTimeParser.parseTimestampWithZone(bytes, start, end, ZoneOffset.UTC);
                });
        return true;
    }

    /** {@link Arrays#equals} takes longer to start than these few words take to compare. */
    private boolean areEqual(int cell, int otherCell) {
        int length = ends[cell] - starts[cell];
        boolean areEqual = length == ends[otherCell] - starts[otherCell];
        for (int offset = 0; areEqual && offset < length; offset += Long.BYTES) {
            areEqual = readWord(bytes, starts[cell] + offset, ends[cell])
                    == readWord(bytes, starts[otherCell] + offset, ends[otherCell]);
        }
        return areEqual;
    }

    /** Also serves for the texts of other formats. */
    static long hashShape(byte[] text, int start, int end) {
        long hash = end - start;
        boolean hasDigit = false;
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long word = readWord(text, offset, end);
            long digits = ByteWords.matchDigits(word);
            long leadingZero = hasDigit ? 0 : Long.lowestOneBit(digits) & ByteWords.matchBytes(word, '0');
            hasDigit |= digits != 0;
            // Every digit becomes 0, and a leading zero 1.
            long shape = (word & ~((digits >>> 7) * 0xF)) | leadingZero >>> 7;
            hash = (hash ^ shape) * HASH_FACTOR;
            hash ^= hash >>> Integer.SIZE;
        }
        return hash;
    }

    private static long[] hashShapes(String... examples) {
        return Arrays.stream(examples)
                .mapToLong(text -> hashShape(text.getBytes(UTF_8), 0, text.length()))
                .toArray();
    }
}
