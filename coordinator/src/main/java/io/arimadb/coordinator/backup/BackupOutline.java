package io.arimadb.coordinator.backup;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.BackupBase;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.storage.CorruptDataException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads what an increment needs of its base, without reading the rows. */
public final class BackupOutline {
    private BackupOutline() {}

    /** Omits the tables that failed in {@code file}, so that the increment has all their rows. */
    public static BackupBase readBase(Path file) throws IOException {
        BackupRecord.Header header;
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            header = new BackupReader(input).getHeader();
        }
        if (!header.hasIdentity()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s is a backup of release 0.5.2 or earlier, which cannot be a base; take a full backup"
                            .formatted(file));
        }
        BackupBase.Builder base = header.getIdentity().toBuilder();
        readTrailer(file).getFailuresList().forEach(failure -> base.removeVersionsByTableId(failure.getTableId()));
        return base.build();
    }

    /** Follows the records' lengths. The checksums are cumulative, so they cannot be verified; a restore does that. */
    private static BackupRecord.Trailer readTrailer(Path file) throws IOException {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            long fileBytes = input.length();
            for (long offset = 2L * Integer.BYTES; offset + Integer.BYTES <= fileBytes; ) {
                input.seek(offset);
                int byteCount = input.readInt();
                if (byteCount < 0 || byteCount > BackupWriter.MAX_RECORD_BYTES) {
                    break;
                }
                offset += byteCount + 3L * Integer.BYTES;
                if (offset == fileBytes) {
                    byte[] content = new byte[byteCount];
                    input.seek(offset - Integer.BYTES - byteCount);
                    input.readFully(content);
                    BackupRecord last = BackupRecord.parseFrom(content);
                    if (last.hasTrailer()) {
                        return last.getTrailer();
                    }
                }
            }
        }
        throw new CorruptDataException("the base backup %s is incomplete or damaged".formatted(file));
    }
}
