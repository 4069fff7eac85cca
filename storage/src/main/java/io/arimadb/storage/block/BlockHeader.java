package io.arimadb.storage.block;

import static io.arimadb.storage.codec.ByteReader.checkBounds;
import static io.arimadb.storage.codec.PageCodec.PAGE_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.storage.codec.LongCodec;
import io.arimadb.storage.codec.RowBatchCodec;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/**
 * The start of a block file. The pages follow it, column by column.
 *
 * <pre>
 * "ADBK", int32 format version, int32 metadata length, metadata, int32 CRC-32C of the preceding bytes
 * </pre>
 *
 * Only the metadata depends on the format version, so a damaged version field is reported as corruption.
 *
 * @param pageFirstKeys the key index: the first key of each page
 * @param pageStartRows the index of each page's first row, followed by the row count
 * @param pageOffsets the offset of each page from the end of the header, followed by the total size of the pages
 */
record BlockHeader(
        BlockId id,
        List<ColumnType> columnTypes,
        int keyColumnIndex,
        long lastKey,
        long[] pageFirstKeys,
        int[] pageStartRows,
        int[] pageOffsets) {
    private static final int MAGIC = 0x4b424441;
    private static final int FORMAT_VERSION = 2;

    /** In this version, all pages but the last are full. */
    private static final int FULL_PAGES_VERSION = 1;

    private static final int PREFIX_BYTES = 3 * Integer.BYTES;

    /** Decodes and verifies the header of {@code file}, and checks the file's size against it. */
    static BlockHeader decode(MemorySegment file) {
        int minFileSize = PREFIX_BYTES + Checksums.BYTES;
        int fileSize = checkBounds("file size", file.byteSize(), minFileSize, BlockEncoder.MAX_FILE_SIZE);
        ByteReader prefix = new ByteReader(file.asSlice(0, PREFIX_BYTES).toArray(JAVA_BYTE));
        int magic = prefix.readInt();
        if (magic != MAGIC) {
            throw new CorruptDataException("magic number is %08x, expected %08x".formatted(magic, MAGIC));
        }
        int version = prefix.readInt();
        int headerSize = minFileSize + checkBounds("metadata length", prefix.readInt(), 0, fileSize - minFileSize);
        ByteReader input = Checksums.verify(file.asSlice(0, headerSize).toArray(JAVA_BYTE), headerSize);
        if (version != FORMAT_VERSION && version != FULL_PAGES_VERSION) {
            throw new ArimadbException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "a block has format version %d; this release reads versions up to %d"
                            .formatted(version, FORMAT_VERSION));
        }
        input.readBytes(PREFIX_BYTES);
        return decodeMetadata(input, version, fileSize - headerSize);
    }

    byte[] encode() {
        ByteWriter metadata = new ByteWriter();
        metadata.writeLong(id.transactionId());
        metadata.writeInt(id.sequence());
        RowBatchCodec.writeColumnTypes(columnTypes, metadata);
        metadata.writeVarint(keyColumnIndex);
        metadata.writeVarint(getRowCount());
        metadata.writeSignedVarint(lastKey);
        LongCodec codec = new LongCodec();
        metadata.writeVarint(pageFirstKeys.length);
        encodeEnds(codec, pageStartRows, metadata);
        codec.encode(pageFirstKeys, 0, pageFirstKeys.length, metadata);
        encodeEnds(codec, pageOffsets, metadata);

        ByteWriter output = new ByteWriter();
        output.writeInt(MAGIC);
        output.writeInt(FORMAT_VERSION);
        output.writeInt(metadata.size());
        output.writeBytes(metadata.toByteArray());
        Checksums.append(output, 0);
        return output.toByteArray();
    }

    int getRowCount() {
        return pageStartRows[pageFirstKeys.length];
    }

    KeyRange getKeyRange() {
        return new KeyRange(pageFirstKeys[0], lastKey);
    }

    int getPagesByteCount() {
        return pageOffsets[pageOffsets.length - 1];
    }

    private static BlockHeader decodeMetadata(ByteReader input, int version, int pagesByteCount) {
        BlockId id = new BlockId(input.readLong(), input.readInt());
        List<ColumnType> columnTypes = RowBatchCodec.readColumnTypes(input);
        int keyColumnIndex = input.readBoundedVarint("key column index", columnTypes.size() - 1);
        int rowCount = checkBounds("row count", input.readVarint(), 1, BlockEncoder.MAX_ROW_COUNT);
        long lastKey = input.readSignedVarint();
        int[] pageStartRows = version == FULL_PAGES_VERSION
                ? listFullPages(rowCount)
                : decodeEnds(
                        input,
                        "row",
                        checkBounds("page count", input.readVarint(), 1, rowCount),
                        1,
                        PAGE_ROW_COUNT,
                        rowCount);
        long[] pageFirstKeys = new long[pageStartRows.length - 1];
        new LongCodec().decode(input, pageFirstKeys, 0, pageFirstKeys.length);
        if (pageFirstKeys[0] > lastKey) {
            throw new CorruptDataException("first key %d exceeds last key %d".formatted(pageFirstKeys[0], lastKey));
        }
        int pageCount = checkBounds(
                "page count", (long) columnTypes.size() * pageFirstKeys.length, 1, pagesByteCount / Checksums.BYTES);
        int[] pageOffsets = decodeEnds(input, "byte", pageCount, Checksums.BYTES, pagesByteCount, pagesByteCount);
        return new BlockHeader(id, columnTypes, keyColumnIndex, lastKey, pageFirstKeys, pageStartRows, pageOffsets);
    }

    /** Returns the {@code pageStartRows} of a block whose pages are full, except for the last. */
    static int[] listFullPages(int rowCount) {
        int[] startRows = new int[Math.ceilDiv(rowCount, PAGE_ROW_COUNT) + 1];
        Arrays.setAll(startRows, index -> Math.min(rowCount, index * PAGE_ROW_COUNT));
        return startRows;
    }

    /** Writes the end of each page, given the start of each followed by the total. */
    private static void encodeEnds(LongCodec codec, int[] starts, ByteWriter output) {
        long[] ends = new long[starts.length - 1];
        for (int index = 0; index < ends.length; index++) {
            ends[index] = starts[index + 1];
        }
        codec.encode(ends, 0, ends.length, output);
    }

    /** The inverse of {@link #encodeEnds}, for pages of {@code minSize} to {@code maxSize} of {@code unit}. */
    private static int[] decodeEnds(
            ByteReader input, String unit, int pageCount, int minSize, int maxSize, int totalSize) {
        long[] ends = new long[pageCount];
        new LongCodec().decode(input, ends, 0, pageCount);
        if (ends[pageCount - 1] != totalSize) {
            throw new CorruptDataException(
                    "the pages have %d %ss, expected %d".formatted(totalSize, unit, ends[pageCount - 1]));
        }
        String fieldName = "end " + unit + " of a page";
        int[] starts = new int[pageCount + 1];
        for (int index = 0; index < pageCount; index++) {
            starts[index + 1] = checkBounds(
                    fieldName, ends[index], starts[index] + minSize, Math.min(totalSize, starts[index] + maxSize));
        }
        return starts;
    }
}
