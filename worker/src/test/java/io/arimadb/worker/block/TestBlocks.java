package io.arimadb.worker.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.block.SliceDecoder;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Creates, reads and damages blocks of (bigint, double precision) rows. */
final class TestBlocks {
    /** Enough rows for a block file to be memory-mapped. */
    static final int MAPPED_ROW_COUNT = 50_000;

    private TestBlocks() {}

    static RowBatch createRows(int rowCount, LongToDoubleFunction valueByKey) {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        for (long key = 0; key < rowCount; key++) {
            rows.appendLong(0, key);
            rows.appendDouble(1, valueByKey.applyAsDouble(key));
            rows.endRow();
        }
        return rows.build();
    }

    static byte[] encodeBlock(BlockId id, int rowCount) {
        return BlockEncoder.encode(id, createRows(rowCount, key -> Math.sqrt((double) key)), 0)
                .bytes();
    }

    static KeyValueBuffer readPairs(Block block) {
        ByteWriter slices = new ByteWriter();
        new BlockReader().writeSlices(block, new int[] {1}, KeyRange.ALL, KeyRangeSet.EMPTY, slices);
        KeyValueBuffer pairs = new KeyValueBuffer();
        SliceDecoder decoder = new SliceDecoder();
        for (ByteReader input = new ByteReader(slices.toByteArray()); input.hasRemaining(); ) {
            pairs.appendAll(decoder.decodeSlice(input));
        }
        return pairs;
    }

    static double[] readValues(Block block) {
        KeyValueBuffer pairs = readPairs(block);
        return Arrays.copyOf(pairs.getValues(), pairs.size());
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    /** Inverts a byte of the last page in place. */
    static void corruptFile(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(file.length() - 5);
            int original = file.read();
            file.seek(file.length() - 5);
            file.write(~original);
        }
    }

    static void assertFailsWith(ErrorCode expectedCode, ThrowingCallable action) {
        assertThatThrownBy(action)
                .satisfies(failure ->
                        assertThat(RpcCalls.toException(failure).getCode()).isEqualTo(expectedCode));
    }

    static TombstonesMessage createTombstones(KeyRange range) {
        return BlockMessages.toMessage(Tombstones.of(List.of(new Tombstone(range, new CommitOrder(1, 0)))));
    }
}
