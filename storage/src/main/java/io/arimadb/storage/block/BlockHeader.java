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
 * @param pageOffsets the offset of each page from the end of the header, followed by the total size of the pages
 */
record BlockHeader(
        BlockId id,
        List<ColumnType> columnTypes,
        int keyColumnIndex,
        int rowCount,
        long lastKey,
        long[] pageFirstKeys,
        int[] pageOffsets) {
    private static final int MAGIC = 0x4b424441;
    private static final int FORMAT_VERSION = 1;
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
        if (version != FORMAT_VERSION) {
            throw new ArimadbException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "a block has format version %d; this release reads version %d".formatted(version, FORMAT_VERSION));
        }
        input.readBytes(PREFIX_BYTES);
        return decodeMetadata(input, fileSize - headerSize);
    }

    byte[] encode() {
        ByteWriter metadata = new ByteWriter();
        metadata.writeLong(id.transactionId());
        metadata.writeInt(id.sequence());
        RowBatchCodec.writeColumnTypes(columnTypes, metadata);
        metadata.writeVarint(keyColumnIndex);
        metadata.writeVarint(rowCount);
        metadata.writeSignedVarint(lastKey);
        LongCodec codec = new LongCodec();
        codec.encode(pageFirstKeys, 0, pageFirstKeys.length, metadata);
        codec.encode(Arrays.stream(pageOffsets).asLongStream().toArray(), 1, pageOffsets.length - 1, metadata);

        ByteWriter output = new ByteWriter();
        output.writeInt(MAGIC);
        output.writeInt(FORMAT_VERSION);
        output.writeInt(metadata.size());
        output.writeBytes(metadata.toByteArray());
        Checksums.append(output, 0);
        return output.toByteArray();
    }

    KeyRange getKeyRange() {
        return new KeyRange(pageFirstKeys[0], lastKey);
    }

    int getPagesByteCount() {
        return pageOffsets[pageOffsets.length - 1];
    }

    private static BlockHeader decodeMetadata(ByteReader input, int pagesByteCount) {
        BlockId id = new BlockId(input.readLong(), input.readInt());
        List<ColumnType> columnTypes = RowBatchCodec.readColumnTypes(input);
        int keyColumnIndex = input.readBoundedVarint("key column index", columnTypes.size() - 1);
        int rowCount = checkBounds("row count", input.readVarint(), 1, BlockEncoder.MAX_ROW_COUNT);
        long lastKey = input.readSignedVarint();
        long[] pageFirstKeys = new long[Math.ceilDiv(rowCount, PAGE_ROW_COUNT)];
        new LongCodec().decode(input, pageFirstKeys, 0, pageFirstKeys.length);
        if (pageFirstKeys[0] > lastKey) {
            throw new CorruptDataException("first key %d exceeds last key %d".formatted(pageFirstKeys[0], lastKey));
        }
        int[] pageOffsets = decodePageOffsets(input, columnTypes.size() * pageFirstKeys.length, pagesByteCount);
        return new BlockHeader(id, columnTypes, keyColumnIndex, rowCount, lastKey, pageFirstKeys, pageOffsets);
    }

    private static int[] decodePageOffsets(ByteReader input, int pageCount, int pagesByteCount) {
        long[] endOffsets = new long[checkBounds("page count", pageCount, 1, pagesByteCount / Checksums.BYTES)];
        new LongCodec().decode(input, endOffsets, 0, pageCount);
        if (endOffsets[pageCount - 1] != pagesByteCount) {
            throw new CorruptDataException(
                    "the pages have %d bytes, expected %d".formatted(pagesByteCount, endOffsets[pageCount - 1]));
        }
        int[] offsets = new int[pageCount + 1];
        for (int index = 0; index < pageCount; index++) {
            offsets[index + 1] =
                    checkBounds("page offset", endOffsets[index], offsets[index] + Checksums.BYTES, pagesByteCount);
        }
        return offsets;
    }
}
