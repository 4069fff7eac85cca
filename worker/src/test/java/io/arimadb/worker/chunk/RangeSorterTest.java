package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Worker 0 sorts ranges whose rows are far larger than the request's estimate, with a budget of 32 MiB. */
class RangeSorterTest {
    private static final List<ColumnType> TEXT_TYPES = List.of(ColumnType.BIGINT, ColumnType.TEXT);

    private final Closer closer = Closer.create();
    private final RpcChannels channels = new RpcChannels(null);
    private final WorkerDirectory workers = new WorkerDirectory(channels);
    private final MemoryBudget budget = new MemoryBudget(32 << 20);
    private final Map<BlockId, Block> sources = new HashMap<>();
    private final List<Block> sortedBlocks = new CopyOnWriteArrayList<>();
    private final AtomicInteger openCount = new AtomicInteger();
    private double sliceRowBytes = 8;

    @BeforeEach
    void startWorkers() {
        FairExecutor executor = new FairExecutor("compute", 2);
        closer.register(executor::close);
        closer.register(channels::close);
        Map<Integer, NodeAddress> addresses = new HashMap<>();
        for (MemoryBudget workerBudget : List.of(budget, new MemoryBudget(1 << 30))) {
            ChunkStore chunks = new ChunkStore(1 << 20);
            closer.register(chunks::close);
            RpcServer server = RpcServer.start(
                    "localhost",
                    0,
                    null,
                    List.of(new ChunkService(
                            chunks,
                            this::openSource,
                            bytes -> sortedBlocks.add(Block.wrap(bytes)),
                            workers,
                            executor,
                            workerBudget)));
            closer.register(server::close);
            addresses.put(addresses.size(), new NodeAddress("localhost", server.getPort()));
        }
        workers.update(addresses);
    }

    @AfterEach
    void stopWorkers() throws IOException {
        closer.close();
    }

    @Test
    void rangeWhoseTextsInterleaveIsRefused() {
        for (int meter = 0; meter < 128; meter++) {
            String name = Strings.padEnd("meter " + meter, 1000, 'x');
            addTextBlock(256, _ -> name);
        }

        assertRefusedForSize(() -> sortRanges(0, 1, 256));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rangeWithLongTextsIsRefused(int sourceWorkerId) {
        addTextBlock(20_000, key -> Strings.padEnd("row " + key, 1000, 'x'));

        assertRefusedForSize(() -> sortRanges(sourceWorkerId, 1, 20_000));
    }

    @Test
    void rangeWithManyColumnsIsRefused() {
        for (int blockIndex = 0; blockIndex < 2; blockIndex++) {
            RowBatch.Builder rows = RowBatch.builder(Collections.nCopies(400, ColumnType.BIGINT));
            for (int key = 0; key < 4096; key++) {
                rows.appendLong(0, key);
                IntStream.range(1, 400).forEach(rows::appendNull);
                rows.endRow();
            }
            addBlock(rows.build());
        }

        assertRefusedForSize(() -> sortRanges(0, 1, 4096));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void batchThatIsTooLargeIsSortedOneRangeAtATime(int sourceWorkerId) {
        addTextBlock(20_000, key -> Strings.padEnd("row " + key, 1000, 'x'));

        SortRangesResponse response = sortRanges(sourceWorkerId, 20, 1000);

        assertThat(response.getBlocksList())
                .map(block -> block.getKeyRange().getFirstKey())
                .isEqualTo(LongStream.range(0, 20)
                        .map(index -> 1000 * index)
                        .boxed()
                        .toList());
        assertThat(sortedBlocks).hasSize(20).allMatch(block -> block.getRowCount() == 1000);
        assertThat(budget.getUserBytes("sort")).isZero();
    }

    @Test
    void batchThatIsKnownToBeTooLargeIsFetchedInPartsThatFit() {
        addTextBlock(20_000, key -> Strings.padEnd("row " + key, 1000, 'x'));
        sliceRowBytes = 1024;

        SortRangesResponse response = sortRanges(1, 20, 1000);

        assertThat(response.getBlocksList()).hasSize(20);
        assertThat(sortedBlocks).hasSize(20).allMatch(block -> block.getRowCount() == 1000);
        // Each of four fetches opens the source to select it and to slice it.
        assertThat(openCount).hasValue(8);
    }

    @Test
    void sortThatOutgrowsItsReservationEvictsCaches() {
        addTextBlock(4500, key -> Strings.padEnd("row " + key, 1000, 'x'));
        MemoryBudget.Reservation index = budget.chargeBytes("(blocks)", "the index of stored blocks", 5 << 20);
        try (index;
                BudgetedCache cache = new BudgetedCache(budget, "summaries", 1 << 30)) {
            IntStream.range(0, 100).forEach(key -> cache.putValue(key, 1 << 18, key));

            assertThat(sortRanges(1, 1, 4500).getBlocksList()).hasSize(1);
        }
    }

    private Block openSource(BlockId id) {
        openCount.incrementAndGet();
        return requireNonNull(sources.get(id));
    }

    private void assertRefusedForSize(ThrowingCallable sort) {
        assertThatThrownBy(sort)
                .isInstanceOfSatisfying(
                        ArimadbException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED))
                .hasMessageContaining("of a worker's heap");
        assertThat(sortedBlocks).isEmpty();
        assertThat(budget.getUserBytes("sort")).isZero();
    }

    private void addTextBlock(int rowCount, IntFunction<String> textByKey) {
        RowBatch.Builder rows = RowBatch.builder(TEXT_TYPES);
        for (int key = 0; key < rowCount; key++) {
            rows.appendLong(0, key);
            rows.appendText(1, textByKey.apply(key));
            rows.endRow();
        }
        addBlock(rows.build());
    }

    private void addBlock(RowBatch rows) {
        BlockId id = new BlockId(1, sources.size());
        sources.put(id, Block.wrap(BlockEncoder.encode(id, rows, 0).bytes()));
    }

    /** Every source has one row for each key. */
    private SortRangesResponse sortRanges(int sourceWorkerId, int rangeCount, int keysPerRange) {
        SortRangesRequest.Builder request = SortRangesRequest.newBuilder()
                .setQueueKey("sort")
                .setRowBytes(16)
                .setSliceRowBytes(sliceRowBytes)
                .addAllColumnTypeCodes(
                        Lists.transform(sources.values().iterator().next().getColumnTypes(), ColumnType::getCode));
        request.addSourcesBuilder()
                .addWorkerIds(sourceWorkerId)
                .addBlocksBuilder()
                .setTransactionId(1)
                .addAllSequences(IntStream.range(0, sources.size()).boxed().toList());
        for (int index = 0; index < rangeCount; index++) {
            request.addRangesBuilder()
                    .setKeys(BlockMessages.toMessage(
                            new KeyRange((long) index * keysPerRange, (index + 1L) * keysPerRange - 1)))
                    .setRowCount(keysPerRange * sources.size())
                    .setBlockId(BlockMessages.toMessage(new BlockId(2, index)));
        }
        return new ChunkClient(workers).call(0, stub -> stub.sortRanges(request.build()));
    }
}
