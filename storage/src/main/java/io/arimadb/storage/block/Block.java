package io.arimadb.storage.block;

import static io.arimadb.storage.codec.PageCodec.PADDING_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.Ints;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.codec.ByteReader;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable block file in memory, usually memory-mapped; {@link BlockReader} decodes its rows. Thread-safe.
 *
 * <p>The header is decoded to the heap once, and each page is copied before it is verified, so a change to the file under
 * the mapping cannot give wrong rows.
 */
public final class Block {
    private final ByteSource source;
    private final int byteCount;
    private final BlockHeader header;
    private final int headerSize;

    /**
     * For each page, the keys without a row that a reader last found after one of its rows. An exchange asks every block about every
     * range, and a block that is shuffled in runs, or has a few series, has no row in most. Races only lose entries.
     */
    private final @Nullable KeyRange[] gapsByPage;

    private final Consumer<CorruptDataException> corruptionListener;

    /** The bytes of a block file. */
    @FunctionalInterface
    public interface ByteSource {
        /** Throws {@link CorruptDataException} if the bytes are gone or unreadable. */
        void copyBytes(int offset, byte[] target, int count);

        /** Announces that these bytes will be copied, and that their neighbours need not be read. */
        default void prefetchBytes(int offset, int count) {}
    }

    /**
     * Verifies the header of {@code file}, and keeps no reference to that segment.
     *
     * @param source supplies the same bytes to all later reads
     * @param corruptionListener called by a reader that finds a corrupt page, before it throws
     */
    public Block(MemorySegment file, ByteSource source, Consumer<CorruptDataException> corruptionListener) {
        this.source = source;
        this.header = BlockHeader.decode(file);
        this.byteCount = (int) file.byteSize();
        this.headerSize = byteCount - header.getPagesByteCount();
        this.corruptionListener = corruptionListener;
        gapsByPage = new KeyRange[header.pageFirstKeys().length];
    }

    public static Block wrap(byte[] bytes) {
        return wrap(MemorySegment.ofArray(bytes), _ -> {});
    }

    /** Returns a block that reads its pages from {@code file}. */
    public static Block wrap(MemorySegment file, Consumer<CorruptDataException> corruptionListener) {
        return new Block(
                file,
                (offset, target, count) -> MemorySegment.copy(file, JAVA_BYTE, offset, target, 0, count),
                corruptionListener);
    }

    public BlockId getId() {
        return header.id();
    }

    public int getRowCount() {
        return header.getRowCount();
    }

    public int getByteCount() {
        return byteCount;
    }

    public KeyRange getKeyRange() {
        return header.getKeyRange();
    }

    public List<ColumnType> getColumnTypes() {
        return header.columnTypes();
    }

    public int getKeyColumnIndex() {
        return header.keyColumnIndex();
    }

    /** Returns a copy of the file, without verifying its pages. */
    public byte[] toByteArray() {
        byte[] bytes = new byte[getByteCount()];
        try {
            source.copyBytes(0, bytes, bytes.length);
        } catch (CorruptDataException | InternalError e) {
            throw reportCorruption(0, e);
        }
        return bytes;
    }

    /** Verifies the checksum of every page. */
    public void verifyPages() {
        byte[] buffer = {};
        for (int columnIndex = 0; columnIndex < getColumnTypes().size(); columnIndex++) {
            for (int pageIndex = 0; pageIndex < getPageFirstKeys().length; pageIndex++) {
                buffer = ensurePageCapacity(columnIndex, pageIndex, buffer);
                loadPage(columnIndex, pageIndex, buffer);
            }
        }
    }

    /** Has the pages that can hold {@code keys} read from disk for the key column and the given ones, in one request each. */
    public void prefetchPages(KeyRange keys, int... columnIndexes) {
        visitPageRuns(keys, columnIndexes, source::prefetchBytes);
    }

    /** Returns the size of the pages that {@link #prefetchPages} reads. */
    public long sumPageBytes(KeyRange keys, int... columnIndexes) {
        long[] totalBytes = {0};
        visitPageRuns(keys, columnIndexes, (_, count) -> totalBytes[0] += count);
        return totalBytes[0];
    }

    private interface PageRunVisitor {
        void visitRun(int offset, int count);
    }

    private void visitPageRuns(KeyRange keys, int[] columnIndexes, PageRunVisitor visitor) {
        if (keys.overlaps(getKeyRange())) {
            long[] firstKeys = getPageFirstKeys();
            int startPage = Math.max(0, BlockReader.countKeysBelow(firstKeys, firstKeys.length, keys.firstKey()) - 1);

            int endPage = keys.lastKey() == Long.MAX_VALUE
                    ? firstKeys.length
                    : BlockReader.countKeysBelow(firstKeys, firstKeys.length, keys.lastKey() + 1);

            for (int columnIndex : Ints.concat(new int[] {getKeyColumnIndex()}, columnIndexes)) {
                int offset = getPageOffset(columnIndex, startPage);
                visitor.visitRun(offset, getPageOffset(columnIndex, endPage) - offset);
            }
        }
    }

    /** Returns the size of the largest page of a column. Its decoded texts take at most twice that, besides their headers. */
    public int getMaxPageBytes(int columnIndex) {
        int byteCount = 0;
        for (int pageIndex = 0; pageIndex < getPageFirstKeys().length; pageIndex++) {
            byteCount = Math.max(
                    byteCount, getPageOffset(columnIndex, pageIndex + 1) - getPageOffset(columnIndex, pageIndex));
        }
        return byteCount;
    }

    long[] getPageFirstKeys() {
        return header.pageFirstKeys();
    }

    @Nullable
    KeyRange findGap(int pageIndex) {
        return gapsByPage[pageIndex];
    }

    void setGap(int pageIndex, KeyRange gap) {
        gapsByPage[pageIndex] = gap;
    }

    int getPageRowCount(int pageIndex) {
        return getPageStartRow(pageIndex + 1) - getPageStartRow(pageIndex);
    }

    int getPageStartRow(int pageIndex) {
        return header.pageStartRows()[pageIndex];
    }

    /** Returns the index of the page that holds {@code row}. */
    int findPage(int row) {
        int index = Arrays.binarySearch(header.pageStartRows(), row);
        return index >= 0 ? index : -index - 2;
    }

    /** Returns {@code buffer} if a page and its padding fit in it, or else a larger array. */
    byte[] ensurePageCapacity(int columnIndex, int pageIndex, byte[] buffer) {
        int size = getPageOffset(columnIndex, pageIndex + 1) - getPageOffset(columnIndex, pageIndex) + PADDING_BYTES;
        return size <= buffer.length ? buffer : new byte[size + size / 2];
    }

    /** Copies a page to {@code buffer}, verifies it and returns a reader of its payload. */
    ByteReader loadPage(int columnIndex, int pageIndex, byte[] buffer) {
        int offset = getPageOffset(columnIndex, pageIndex);
        int size = getPageOffset(columnIndex, pageIndex + 1) - offset;
        try {
            source.copyBytes(offset, buffer, size);
            return Checksums.verify(buffer, size);
        } catch (CorruptDataException | InternalError e) {
            // The JVM throws InternalError for a mapped page that is truncated or unreadable.
            throw reportCorruption(offset, e);
        }
    }

    private int getPageOffset(int columnIndex, int pageIndex) {
        return headerSize + header.pageOffsets()[columnIndex * getPageFirstKeys().length + pageIndex];
    }

    private CorruptDataException reportCorruption(int offset, Throwable cause) {
        var exception = new CorruptDataException(
                "block %s is corrupt at offset %d: %s".formatted(getId(), offset, cause.getMessage()), cause);
        corruptionListener.accept(exception);
        return exception;
    }
}
