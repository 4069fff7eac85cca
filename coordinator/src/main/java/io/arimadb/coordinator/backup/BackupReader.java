package io.arimadb.coordinator.backup;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.storage.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Reads the format of {@link BackupWriter}. It returns a record only after verifying it. */
public final class BackupReader {
    private final InputStream input;
    private final CRC32C checksum = new CRC32C();
    private final BackupRecord.Header header;
    private final List<String> tableNames = new ArrayList<>();
    private final int formatVersion;
    private long offset;

    /** Reads the header, or throws if {@code input} is not a backup that this release can read. */
    public BackupReader(InputStream input) throws IOException {
        this.input = input;
        if (readCheckedInt() != BackupWriter.MAGIC) {
            throw new CorruptDataException("the file is not an arimadb backup: it has a wrong magic number");
        }
        int version = readCheckedInt();
        if (version < 1 || version > BackupWriter.FORMAT_VERSION) {
            throw new ArimadbException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "the backup has format version %d; this release reads up to version %d"
                            .formatted(version, BackupWriter.FORMAT_VERSION));
        }
        formatVersion = version;
        BackupRecord first = readRecord();
        checkIntact(first.hasHeader(), "the first record is not a header");
        header = first.getHeader();
    }

    int getFormatVersion() {
        return formatVersion;
    }

    public BackupRecord.Header getHeader() {
        return header;
    }

    /** Verifies all remaining records, and returns the trailer. */
    public BackupRecord.Trailer readToEnd() throws IOException {
        BackupRecord record;
        do {
            record = readRecord();
            if (record.hasTable()) {
                tableNames.add(record.getTable().getName());
            }
        } while (!record.hasTrailer());
        return record.getTrailer();
    }

    /** Returns the names of the tables that {@link #readToEnd} has passed. */
    public List<String> getTableNames() {
        return tableNames;
    }

    /** Returns the next record. The trailer is the last one, and proves that the backup is complete. */
    BackupRecord readRecord() throws IOException {
        int byteCount = readCheckedInt();
        verifyChecksum();
        checkIntact(byteCount >= 0 && byteCount <= BackupWriter.MAX_RECORD_BYTES, "a record has an invalid length");
        byte[] content = readBytes(byteCount);
        checksum.update(content);
        verifyChecksum();
        BackupRecord record = BackupRecord.parseFrom(content);
        checkIntact(!record.hasTrailer() || input.read() < 0, "data follows the last record");
        return record;
    }

    void checkIntact(boolean isIntact, String defect) {
        if (!isIntact) {
            throw new CorruptDataException("the backup is damaged near byte %d: %s".formatted(offset, defect));
        }
    }

    private void verifyChecksum() throws IOException {
        int storedChecksum = ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt();
        checkIntact(storedChecksum == (int) checksum.getValue(), "a checksum does not match");
    }

    private int readCheckedInt() throws IOException {
        byte[] bytes = readBytes(Integer.BYTES);
        checksum.update(bytes);
        return ByteBuffer.wrap(bytes).getInt();
    }

    private byte[] readBytes(int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        int readCount = input.readNBytes(bytes, 0, byteCount);
        offset += readCount;
        if (readCount < byteCount) {
            throw new CorruptDataException(
                    "the backup is incomplete: it ends after %d bytes, before its last record".formatted(offset));
        }
        return bytes;
    }
}
