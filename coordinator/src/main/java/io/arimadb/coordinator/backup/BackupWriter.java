package io.arimadb.coordinator.backup;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.BackupRecord;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Writes the backup format: big-endian magic number and version, then for each {@link BackupRecord} its length, a
 * checksum, its bytes and another checksum. A checksum is the CRC-32C of everything before it except the other
 * checksums, so it also detects a missing, repeated or moved record. The last record is the trailer.
 */
final class BackupWriter {
    /** "ADBK". */
    static final int MAGIC = 0x4144424B;

    /** Also covers the encodings of {@code RowBatchCodec} and {@code StoredFit}, which the records contain. A later format needs a new cluster version. */
    static final int FORMAT_VERSION = 9;

    /** The last format without identities. */
    private static final int SECOND_CLUSTER_FORMAT_VERSION = 8;

    /** The rows of a record come from one block, so they are well below this limit. */
    static final int MAX_RECORD_BYTES = 256 << 20;

    private final CRC32C checksum = new CRC32C();
    private final DataOutputStream uncheckedOutput;
    private final DataOutputStream output;

    BackupWriter(OutputStream target, int formatVersion) throws IOException {
        uncheckedOutput = new DataOutputStream(target);
        output = new DataOutputStream(new CheckedOutputStream(target, checksum));
        output.writeInt(MAGIC);
        output.writeInt(formatVersion);
    }

    /** Returns the latest format that all nodes of a cluster can read. */
    static int getFormatVersion(ClusterVersion version) {
        return version.isAtLeast(ClusterVersion.THIRD) ? FORMAT_VERSION : SECOND_CLUSTER_FORMAT_VERSION;
    }

    /** Returns the version that a cluster needs to restore {@code formatVersion}. */
    static ClusterVersion getClusterVersion(int formatVersion) {
        return formatVersion > SECOND_CLUSTER_FORMAT_VERSION ? ClusterVersion.THIRD : ClusterVersion.SECOND;
    }

    void writeRecord(BackupRecord.Builder builder) throws IOException {
        BackupRecord record = builder.build();
        if (record.getSerializedSize() > MAX_RECORD_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a backup record has %d bytes; the limit is %d"
                            .formatted(record.getSerializedSize(), MAX_RECORD_BYTES));
        }
        output.writeInt(record.getSerializedSize());
        uncheckedOutput.writeInt((int) checksum.getValue());
        record.writeTo(output);
        uncheckedOutput.writeInt((int) checksum.getValue());
    }
}
