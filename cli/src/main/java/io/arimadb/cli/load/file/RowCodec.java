package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serializes a {@link Row}: its number, its cell count, and for each cell a byte of flags, its text and any padded text. */
public final class RowCodec {
    private static final int NUMERIC_FLAG = 1;
    private static final int PADDED_FLAG = 2;
    /** The higher bits of the flags are 0, or 1 more than the ordinal of the cell's defect. */
    private static final int DEFECT_SHIFT = 2;
    /** A shorter text has its length in one byte. Any other has this byte, and then an int. */
    private static final int LONG_TEXT_LENGTH = Byte.MAX_VALUE;

    private static final List<Row.Defect> DEFECTS = List.of(Row.Defect.values());

    private RowCodec() {}

    public static void writeRow(Row row, ByteArrayDataOutput output) {
        output.writeLong(row.number());
        output.writeInt(row.cells().size());
        for (int index = 0; index < row.cells().size(); index++) {
            Row.Defect defect = row.defects().get(index);
            boolean isPadded = row.hasPadding(index);
            output.writeByte((row.numericCells().test(index) ? NUMERIC_FLAG : 0)
                    | (isPadded ? PADDED_FLAG : 0)
                    | (defect == null ? 0 : (DEFECTS.indexOf(defect) + 1) << DEFECT_SHIFT));
            writeText(row.getCell(index), output);
            if (isPadded) {
                writeText(row.getPaddedCell(index), output);
            }
        }
    }

    public static Row readRow(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        long number = input.getLong();
        int cellCount = input.getInt();
        List<String> cells = new ArrayList<>(cellCount);
        List<String> paddedCells = new ArrayList<>(cellCount);
        BitSet numericCells = new BitSet();
        Map<Integer, Row.Defect> defects = new HashMap<>();
        for (int index = 0; index < cellCount; index++) {
            int flags = input.get();
            cells.add(readText(input));
            paddedCells.add((flags & PADDED_FLAG) == 0 ? cells.getLast() : readText(input));
            numericCells.set(index, (flags & NUMERIC_FLAG) != 0);
            if (flags >> DEFECT_SHIFT != 0) {
                defects.put(index, DEFECTS.get((flags >> DEFECT_SHIFT) - 1));
            }
        }
        return new Row(
                number,
                cells,
                numericCells.isEmpty() ? _ -> false : numericCells::get,
                paddedCells.equals(cells) ? null : paddedCells,
                defects.isEmpty() ? Map.of() : defects);
    }

    private static void writeText(String text, ByteArrayDataOutput output) {
        byte[] bytes = text.getBytes(UTF_8);
        output.writeByte(Math.min(bytes.length, LONG_TEXT_LENGTH));
        if (bytes.length >= LONG_TEXT_LENGTH) {
            output.writeInt(bytes.length);
        }
        output.write(bytes);
    }

    private static String readText(ByteBuffer input) {
        int firstByte = input.get();
        int length = firstByte < LONG_TEXT_LENGTH ? firstByte : input.getInt();
        int start = input.position();
        input.position(start + length);
        return new String(input.array(), start, length, UTF_8);
    }
}
