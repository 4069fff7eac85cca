package io.arimadb.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefetchTest {
    private static final int ROW_COUNT = 5000;

    /** Each key has 100 rows, so it can span two pages. */
    @ParameterizedTest
    @CsvSource({"0,0", "2,2", "5,23", "49,49", "-7,1", "40,9223372036854775807", "50,60"})
    void prefetchesExactlyTheBytesThatASliceReads(long firstKey, long lastKey) {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        for (int row = 0; row < ROW_COUNT; row++) {
            rows.appendLong(0, row / 100);
            rows.appendDouble(1, Math.sqrt(row));
            rows.endRow();
        }
        byte[] file = BlockEncoder.encode(new BlockId(1, 0), rows.build(), 0).bytes();
        BitSet prefetched = new BitSet();
        BitSet copied = new BitSet();
        Block.ByteSource source = new Block.ByteSource() {
            @Override
            public void copyBytes(int offset, byte[] target, int count) {
                copied.set(offset, offset + count);
                System.arraycopy(file, offset, target, 0, count);
            }

            @Override
            public void prefetchBytes(int offset, int count) {
                prefetched.set(offset, offset + count);
            }
        };
        Block block = new Block(MemorySegment.ofArray(file), source, _ -> {});
        KeyRange keys = new KeyRange(firstKey, lastKey);

        block.prefetchPages(keys, 1);
        new BlockReader().writeSlices(block, new int[] {1}, keys, KeyRangeSet.EMPTY, new ByteWriter());

        assertThat(prefetched).isEqualTo(copied);
    }
}
