package io.arimadb.worker.block;

import static io.arimadb.worker.block.TestBlocks.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.AggregateBlocksRequest;
import io.arimadb.rpc.proto.BlockAggregate;
import io.arimadb.rpc.proto.ColumnAggregate;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.rpc.proto.VisibleBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.codec.RowBatchCodec;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockQueriesTest {
    private static final BlockId ID = new BlockId(1, 0);
    private static final int ROW_COUNT = 300_000;
    private static final long NULL_KEY = 3;
    private static final long NAN_KEY = 100;
    private static final VisibleBlock BLOCK = BlockMessages.toVisibleBlock(ID, CommitOrder.FIRST);
    private static final TombstonesMessage TOMBSTONES = TestBlocks.createTombstones(new KeyRange(5, 9));

    @AutoClose
    private final BlockServers servers = new BlockServers();

    private BlockStore store;

    @BeforeEach
    void writeBlock(@TempDir Path directory) {
        RowBatch.Builder rows =
                RowBatch.builder(List.of(ColumnType.DOUBLE_PRECISION, ColumnType.BIGINT, ColumnType.BIGINT));
        for (long key = 0; key < ROW_COUNT; key++) {
            if (key == NULL_KEY) {
                rows.appendNull(0);
            } else {
                rows.appendDouble(0, key == NAN_KEY ? Double.NaN : key / 2.0);
            }
            rows.appendLong(1, key);
            rows.appendLong(2, Long.MIN_VALUE + key);
            rows.endRow();
        }
        store = servers.startWorker(directory, 0);
        store.write(BlockEncoder.encode(ID, rows.build(), 1).bytes());
    }

    @Test
    void scanContinuesByOffsetInBoundedResponses() {
        var request = ScanBlockRequest.newBuilder()
                .setBlock(BLOCK)
                .setTombstones(TOMBSTONES)
                .addColumnIndexes(1)
                .addColumnIndexes(0);
        List<long[]> responses = new ArrayList<>();
        ScanBlockResponse response;
        do {
            response = servers.createStub(0).scanBlock(request.build());
            responses.add(decodeFirstColumn(response));
            request.setOffset(request.getOffset() + responses.getLast().length);
        } while (response.getRemainingRowCount() > 0);

        assertThat(responses).hasSize(3);
        assertThat(responses.stream().flatMapToLong(Arrays::stream).toArray())
                .isEqualTo(LongStream.range(0, ROW_COUNT)
                        .filter(key -> key < 5 || key > 9)
                        .toArray());
    }

    @Test
    void pagesOfRepeatedTextsStayWithinTheRequestedBytes() {
        BlockId id = new BlockId(2, 0);
        int maxByteCount = 20_000;
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.TEXT, ColumnType.BIGINT));
        for (long key = 0; key < 3000; key++) {
            rows.appendLong(0, key);
            rows.appendText(1, "x".repeat(key % 1000 == 502 ? maxByteCount : 200));
            rows.appendLong(2, key % 3);
            rows.endRow();
        }
        store.write(BlockEncoder.encode(id, rows.build(), 0).bytes());
        var request = ScanBlockRequest.newBuilder()
                .setBlock(BlockMessages.toVisibleBlock(id, CommitOrder.FIRST))
                .addAllColumnIndexes(List.of(0, 1))
                .addFilters(BlockMessages.toMessage(new ColumnFilter(2, List.of(new RankRange(1, 2)), false)))
                .setMaxByteCount(maxByteCount);

        LongStream.Builder keys = LongStream.builder();
        ScanBlockResponse response;
        do {
            response = servers.createStub(0).scanBlock(request.build());
            RowBatch page = RowBatchCodec.decode(response.getRows().toByteArray());
            if (page.getRowCount() != 1) {
                assertThat(page.getByteSize()).isBetween(1L, (long) maxByteCount);
            }
            Arrays.stream(page.getColumn(0).copyLongs()).forEach(keys);
            request.setOffset(response.getNextOffset());
        } while (response.getRemainingRowCount() > 0);

        assertThat(keys.build().toArray())
                .isEqualTo(LongStream.range(0, 3000).filter(key -> key % 3 != 0).toArray());
    }

    @Test
    void filteredScanLimitsTheMatchesAndReturnsTheOffsetAfterTheLast() {
        var filter = new ColumnFilter(0, List.of(new RankRange(ColumnFilter.getRank(149_999), Long.MAX_VALUE)), true);
        var request = ScanBlockRequest.newBuilder()
                .setBlock(BLOCK)
                .setTombstones(TOMBSTONES)
                .addColumnIndexes(1)
                .addFilters(BlockMessages.toMessage(filter))
                .setDescending(true)
                .setSkippedMatchCount(1)
                .setLimit(2);

        ScanBlockResponse first = servers.createStub(0).scanBlock(request.build());
        ScanBlockResponse second = servers.createStub(0)
                .scanBlock(request.clearSkippedMatchCount()
                        .setOffset(first.getNextOffset())
                        .build());

        assertThat(decodeFirstColumn(first)).containsExactly(ROW_COUNT - 2, NAN_KEY);
        assertThat(decodeFirstColumn(second)).containsExactly(NULL_KEY);
        assertThat(second.getRemainingRowCount()).isZero();
    }

    @Test
    void scanAppliesRangeOrderOffsetAndLimit() {
        ScanBlockResponse response = servers.createStub(0)
                .scanBlock(ScanBlockRequest.newBuilder()
                        .setBlock(BLOCK)
                        .setTombstones(TOMBSTONES)
                        .addColumnIndexes(1)
                        .setRange(BlockMessages.toMessage(new KeyRange(2, 12)))
                        .setDescending(true)
                        .setOffset(1)
                        .setLimit(3)
                        .build());

        assertThat(decodeFirstColumn(response)).containsExactly(11, 10, 4);
        assertThat(response.getRemainingRowCount()).isEqualTo(2);
    }

    @Test
    void aggregateSkipsNullsAndSumsIntegersExactly() {
        BlockAggregate aggregate = aggregateRange(new KeyRange(2, 10));

        assertThat(aggregate.getRowCount()).isEqualTo(4);
        assertThat(aggregate.getColumns(0))
                .isEqualTo(ColumnAggregate.newBuilder()
                        .setValueCount(3)
                        .setDoubleSum(8)
                        .setDoubleMagnitudeSum(8)
                        .setDoubleMin(1)
                        .setDoubleMax(5)
                        .build());
        ColumnAggregate integers = aggregate.getColumns(1);
        assertThat(new BigInteger(integers.getLongSum().toByteArray()))
                .isEqualTo(BigInteger.valueOf(Long.MIN_VALUE).shiftLeft(2).add(BigInteger.valueOf(2 + 3 + 4 + 10)));
        assertThat(integers.getLongMin()).isEqualTo(Long.MIN_VALUE + 2);
        assertThat(integers.getLongMax()).isEqualTo(Long.MIN_VALUE + 10);
    }

    @Test
    void aggregateOrdersNanLast() {
        ColumnAggregate values =
                aggregateRange(new KeyRange(NAN_KEY, Long.MAX_VALUE)).getColumns(0);

        assertThat(values.getValueCount()).isEqualTo(ROW_COUNT - NAN_KEY);
        assertThat(values.getDoubleMin()).isEqualTo(50.5);
        assertThat(values.getDoubleMax()).isNaN();
    }

    @Test
    void absentBlockIsUnavailable() {
        store.delete(ID);

        assertFailsWith(ErrorCode.UNAVAILABLE, () -> aggregateRange(KeyRange.ALL));
    }

    private BlockAggregate aggregateRange(KeyRange range) {
        var request = AggregateBlocksRequest.newBuilder()
                .addBlocks(BLOCK)
                .setTombstones(TOMBSTONES)
                .addColumnIndexes(0)
                .addColumnIndexes(2)
                .setRange(BlockMessages.toMessage(range));
        return servers.createStub(0).aggregateBlocks(request.build()).getBlocks(0);
    }

    private static long[] decodeFirstColumn(ScanBlockResponse response) {
        RowBatch rows = RowBatchCodec.decode(response.getRows().toByteArray());
        return Arrays.copyOf(rows.getColumn(0).getLongs(), rows.getRowCount());
    }
}
