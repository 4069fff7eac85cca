package io.arimadb.storage.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.CorruptDataException;
import io.arimadb.storage.RowBatch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockFormatTest {
    private static final int VERSION_OFFSET = 4;

    private final RowBatch rows = SampleRows.createRows(270, new Random(1));
    private final byte[] file = SampleRows.encodeBlock(rows);
    private final int[] pageOffsets =
            BlockHeader.decode(MemorySegment.ofArray(file)).pageOffsets();
    private final int headerSize = file.length - pageOffsets[pageOffsets.length - 1];

    @ParameterizedTest
    @ValueSource(strings = {"version-1.block", "version-2.block"})
    void readsFixture(String fileName) throws IOException {
        byte[] fixture = Resources.toByteArray(Resources.getResource(BlockFormatTest.class, fileName));

        assertThat(Block.wrap(fixture).getId()).isEqualTo(SampleRows.BLOCK_ID);
        assertThat(SampleRows.readAllRows(fixture)).isEqualTo(SampleRows.toSortedLists(rows));
    }

    @Test
    void rejectsNewerVersion() {
        file[VERSION_OFFSET] = 3;
        updateChecksum(file, 0, headerSize);

        assertThatThrownBy(() -> Block.wrap(file))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_FORMAT_VERSION)
                .hasMessageContaining("format version 3");
    }

    @Test
    void detectsBitFlipInEveryByte() {
        for (int offset = 0; offset < file.length; offset++) {
            byte[] corrupted = file.clone();
            corrupted[offset] ^= (byte) (1 << (offset % Byte.SIZE));

            assertThatThrownBy(() -> Block.wrap(corrupted).verifyPages()).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> SampleRows.readAllRows(corrupted)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void detectsEveryWrongFileSize() {
        for (int size = 0; size < file.length + 10; size++) {
            byte[] resized = Arrays.copyOf(file, size);
            if (size != file.length) {
                assertThatThrownBy(() -> Block.wrap(resized)).isInstanceOf(CorruptDataException.class);
            }
        }
    }

    /** Recomputes the checksums after each mutation, so that the malformed bytes reach the decoders. */
    @Test
    void fuzzedFilesDecodeOrReportCorruption() {
        Random random = new Random(2);
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 10_000; iteration++) {
            try {
                SampleRows.readAllRows(mutateFile(random));
            } catch (CorruptDataException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1000, 9000);
    }

    private byte[] mutateFile(Random random) {
        boolean mutatesHeader = random.nextInt(4) == 0;
        int pageIndex = random.nextInt(pageOffsets.length - 1);
        int start = mutatesHeader ? 0 : headerSize + pageOffsets[pageIndex];
        int end = mutatesHeader ? headerSize : headerSize + pageOffsets[pageIndex + 1];
        byte[] mutated = file.clone();
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            // The fields that control decoding are mostly at the start of a page.
            mutated[random.nextInt(start, random.nextBoolean() ? end : Math.min(end, start + 40))] =
                    (byte) random.nextInt();
        }
        System.arraycopy(file, VERSION_OFFSET, mutated, VERSION_OFFSET, Integer.BYTES);
        updateChecksum(mutated, start, end);
        return mutated;
    }

    private static void updateChecksum(byte[] bytes, int start, int end) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start, end - Checksums.BYTES - start);
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(end - Checksums.BYTES, (int) checksum.getValue());
    }
}
