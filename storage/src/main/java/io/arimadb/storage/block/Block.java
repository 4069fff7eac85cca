package io.arimadb.storage.block;

import static io.arimadb.storage.codec.PageCodec.PADDING_BYTES;
import static io.arimadb.storage.codec.PageCodec.PAGE_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.codec.ByteReader;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;

/**
 * An immutable block file in memory, usually memory-mapped; {@link BlockReader} decodes its rows. A block is thread-safe
 * and unaffected by interruption. After {@link #revokeAccess}, reads fail with {@link ErrorCode#UNAVAILABLE}.
 *
 * <p>The header is decoded to the heap once, and each page is copied before it is verified, so a change to the file under
 * the mapping cannot give wrong rows.
 */
public final class Block {
    private final MemorySegment file;
    private final BlockHeader header;
    private final int headerSize;
    private final Consumer<CorruptDataException> corruptionListener;
    private final StampedLock accessLock = new StampedLock();
    private boolean isRevoked;

    /**
     * Verifies the header of {@code file}.
     *
     * @param corruptionListener called by a reader that finds a corrupt page, before it throws
     */
    public Block(MemorySegment file, Consumer<CorruptDataException> corruptionListener) {
        this.file = file;
        this.header = BlockHeader.decode(file);
        this.headerSize = (int) file.byteSize() - header.getPagesByteCount();
        this.corruptionListener = corruptionListener;
    }

    public static Block wrap(byte[] bytes) {
        return new Block(MemorySegment.ofArray(bytes), _ -> {});
    }

    public BlockId getId() {
        return header.id();
    }

    public int getRowCount() {
        return header.rowCount();
    }

    public int getByteCount() {
        return (int) file.byteSize();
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
            copyBytes(0, bytes, bytes.length);
        } catch (InternalError e) {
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

    /**
     * Waits for running accesses to the file and fails later ones. The owner calls this before it unmaps the file, because
     * closing a shared arena sets the interrupt flag of each thread that is accessing it.
     */
    public void revokeAccess() {
        long stamp = accessLock.writeLock();
        isRevoked = true;
        accessLock.unlockWrite(stamp);
    }

    long[] getPageFirstKeys() {
        return header.pageFirstKeys();
    }

    int getPageRowCount(int pageIndex) {
        return Math.min(PAGE_ROW_COUNT, getRowCount() - pageIndex * PAGE_ROW_COUNT);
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
            copyBytes(offset, buffer, size);
            return Checksums.verify(buffer, size);
        } catch (CorruptDataException | InternalError e) {
            // The JVM throws InternalError for a mapped page that is truncated or unreadable.
            throw reportCorruption(offset, e);
        }
    }

    private int getPageOffset(int columnIndex, int pageIndex) {
        return headerSize + header.pageOffsets()[columnIndex * getPageFirstKeys().length + pageIndex];
    }

    private void copyBytes(int offset, byte[] target, int count) {
        Lock lock = accessLock.asReadLock();
        lock.lock();
        try {
            if (isRevoked) {
                throw new ArimadbException(ErrorCode.UNAVAILABLE, "block " + getId() + " was closed during a read");
            }
            MemorySegment.copy(file, JAVA_BYTE, offset, target, 0, count);
        } finally {
            lock.unlock();
            // The owner may unmap the file as soon as this object is unreachable.
            Reference.reachabilityFence(this);
        }
    }

    private CorruptDataException reportCorruption(int offset, Throwable cause) {
        var exception = new CorruptDataException(
                "block %s is corrupt at offset %d: %s".formatted(getId(), offset, cause.getMessage()), cause);
        corruptionListener.accept(exception);
        return exception;
    }
}
