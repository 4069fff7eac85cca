package io.arimadb.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.proto.BackupRecord;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BackupFormatTest {
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final int[] recordOffsets = new int[3];
    private final byte[] backup;

    BackupFormatTest() throws IOException {
        BackupWriter writer = new BackupWriter(output, BackupWriter.FORMAT_VERSION);
        writer.writeRecord(BackupRecord.newBuilder()
                .setHeader(BackupRecord.Header.newBuilder().setSnapshotMicros(5)));
        recordOffsets[0] = output.size();
        for (int index = 1; index < recordOffsets.length; index++) {
            writer.writeRecord(BackupRecord.newBuilder().setRows(ByteString.copyFromUtf8("rows " + index)));
            recordOffsets[index] = output.size();
        }
        writer.writeRecord(BackupRecord.newBuilder()
                .setTrailer(BackupRecord.Trailer.newBuilder().setRowCount(7)));
        backup = output.toByteArray();
    }

    @Test
    void onlyTheWholeFileIsAccepted() throws IOException {
        assertThat(readBackup(backup).getRowCount()).isEqualTo(7);
        for (int length = 0; length < backup.length; length++) {
            assertRefused(Arrays.copyOf(backup, length), "incomplete");
        }
        assertRefused(Arrays.copyOf(backup, backup.length + 1), "data follows");
    }

    @Test
    void everyFlippedBitIsDetected() {
        for (int bitIndex = 0; bitIndex < backup.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = backup.clone();
            int byteIndex = bitIndex / Byte.SIZE;
            damaged[byteIndex] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            int version = ByteBuffer.wrap(damaged).getInt(4);
            boolean isUnknownVersion = version < 1 || version > BackupWriter.FORMAT_VERSION;
            assertRefused(damaged, byteIndex < 4 ? "magic number" : isUnknownVersion ? "format version" : "checksum");
        }
    }

    @Test
    void missingRepeatedAndSwappedRecordsAreDetected() {
        byte[] header = Arrays.copyOf(backup, recordOffsets[0]);
        byte[] first = Arrays.copyOfRange(backup, recordOffsets[0], recordOffsets[1]);
        byte[] second = Arrays.copyOfRange(backup, recordOffsets[1], recordOffsets[2]);
        byte[] trailer = Arrays.copyOfRange(backup, recordOffsets[2], backup.length);
        assertRefused(Bytes.concat(header, first, trailer), "checksum");
        assertRefused(Bytes.concat(header, first, first, second, trailer), "checksum");
        assertRefused(Bytes.concat(header, second, first, trailer), "checksum");
    }

    /** {@code arimadb backup} wrote the resource on a temporary cluster. Later releases must read it too. */
    @Test
    void readsFormatVersion1() throws IOException {
        BackupReader reader = new BackupReader(new ByteArrayInputStream(
                Resources.toByteArray(Resources.getResource(BackupFormatTest.class, "version-1.backup"))));
        assertThat(reader.getHeader().getCatalog().getUsersList())
                .extracting("name")
                .containsExactly("arimadb", "job");
        assertThat(reader.readRecord().getSearch().getOutcomesCount()).isEqualTo(2);
        assertThat(reader.readRecord().getTable().getGrants(0).getGrantee()).isEqualTo("job");
        RowBatch rows = RowBatchCodec.decode(reader.readRecord().getRows().toByteArray());
        assertThat(rows.getColumn(0).getLongs()[0]).isEqualTo(1_704_067_200_000_000L);
        assertThat(rows.getColumn(1).getDouble(0)).isEqualTo(1.5);
        assertThat(reader.readToEnd().getRowCount()).isEqualTo(203);
    }

    private static BackupRecord.Trailer readBackup(byte[] content) throws IOException {
        return new BackupReader(new ByteArrayInputStream(content)).readToEnd();
    }

    private static void assertRefused(byte[] content, String expectedText) {
        assertThatThrownBy(() -> readBackup(content))
                .isInstanceOf(ArimadbException.class)
                .hasMessageContaining(expectedText);
    }
}
