package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.io.Closer;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.common.WorkingMemory;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkLimits;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.worker.block.BlockStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All workers store the same block. Worker 0 builds its chunks, unless a test sets {@link #builderId}. */
class RedistributionTest {
    private static final int CHUNK_ROW_COUNT = 40_001;
    private static final int KEY_STEP = 60;
    private static final BlockId BLOCK_ID = new BlockId(1, 0);
    private static final KeyRange ALL_KEYS = new KeyRange(-KEY_STEP, 3L * CHUNK_ROW_COUNT * KEY_STEP);

    /** The memory budgets, by worker id. */
    private static final List<Integer> BUDGET_BYTES = List.of(1 << 28, 1 << 28, 16 << 20, 2 << 20, 6 << 20);

    private final double[] values =
            new SplittableRandom(1).doubles(3L * CHUNK_ROW_COUNT).toArray();
    private final Closer closer = Closer.create();
    private final RpcChannels channels = new RpcChannels(null);
    private final WorkerDirectory workers = new WorkerDirectory(channels);
    private final List<Path> dataDirectories = new ArrayList<>();
    private final List<BlockStore> blockStores = new ArrayList<>();
    private final List<ChunkStore> chunkStores = new ArrayList<>();
    private final AtomicInteger openCount = new AtomicInteger();
    private int builderId;
    private boolean readsRemoteReplica;

    @BeforeEach
    void startWorkers(@TempDir Path rootDirectory) {
        FairExecutor executor = new FairExecutor("compute", 2);
        closer.register(executor::close);
        closer.register(channels::close);
        Map<Integer, NodeAddress> addresses = new HashMap<>();
        for (int workerId = 0; workerId < BUDGET_BYTES.size(); workerId++) {
            Path directory = rootDirectory.resolve("worker-" + workerId);
            BlockStore blocks = new BlockStore(List.of(directory), 0, new MemoryBudget(1 << 30));
            closer.register(blocks::close);
            blocks.write(encodeBlock());
            ChunkStore chunks = new ChunkStore(8 << 20);
            closer.register(chunks::close);
            RpcServer server = RpcServer.start(
                    "localhost",
                    0,
                    null,
                    List.of(new ChunkService(
                            chunks,
                            id -> {
                                openCount.incrementAndGet();
                                return blocks.open(id);
                            },
                            blocks::write,
                            workers,
                            executor,
                            new MemoryBudget(BUDGET_BYTES.get(workerId)))));
            closer.register(server::close);
            addresses.put(workerId, new NodeAddress("localhost", server.getPort()));
            dataDirectories.add(directory);
            blockStores.add(blocks);
            chunkStores.add(chunks);
        }
        workers.update(addresses);
    }

    @AfterEach
    void stopWorkers() throws IOException {
        closer.close();
    }

    @Test
    void fetchesThroughRelay() {
        assertChunksAreExact(BlockSource.newBuilder().addWorkerIds(2).setRelayWorkerId(1));
    }

    @Test
    void skipsCorruptLocalAndRemoteReplicas() throws IOException {
        corruptBlock(0);
        corruptBlock(1);

        assertChunksAreExact(BlockSource.newBuilder().addAllWorkerIds(List.of(0, 1, 2)));

        assertThat(blockStores.getFirst().contains(BLOCK_ID)).isFalse();
    }

    /** The second source has none of the keys. Worker 1 lacks its blocks, so the call for both sources fails. */
    @Test
    void fetchesJoinedSourcesSeparatelyWhenTheirWorkerFails() {
        List<BlockId> otherIds = List.of(new BlockId(2, 0), new BlockId(2, 1));
        for (BlockId id : otherIds) {
            RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
            rows.appendLong(0, -1000);
            rows.appendDouble(1, 0);
            rows.endRow();
            blockStores.get(2).write(BlockEncoder.encode(id, rows.build(), 0).bytes());
        }
        BlockSource largerSource = BlockSource.newBuilder()
                .addAllWorkerIds(List.of(1, 2))
                .addBlocks(BlockRun.newBuilder().setTransactionId(2).addAllSequences(List.of(0, 1)))
                .build();

        assertChunksAreExact(BlockSource.newBuilder().addWorkerIds(1), largerSource);
    }

    @Test
    void leavesTheItemsThatExceedOneResponseToTheNextRequest() {
        assertChunksAreExact(BlockSource.newBuilder().addWorkerIds(0));
        ChunkView view =
                ChunkStore.toWholeView(chunkStores.getFirst().listChunks().getBuiltChunks(0));
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder();
        for (int index = 0; index < 300; index++) {
            request.addItemsBuilder()
                    .setIndex(index)
                    .setView(view)
                    .getReadBuilder()
                    .setCount(CHUNK_ROW_COUNT);
        }

        ProcessChunksResponse response = new ChunkClient(workers).call(0, stub -> stub.processChunks(request.build()));

        assertThat(response.getSerializedSize())
                .isBetween(ChunkLimits.TARGET_MESSAGE_BYTES, 2 * ChunkLimits.TARGET_MESSAGE_BYTES);
        assertThat(response.getMissingIndexesList()).isEmpty();
    }

    @Test
    void keepsAnOverlayUntilALaterVersionOfItsChunkHasNoUseForIt() {
        BlockSource lateBlock = writeLateBlock(5);
        assertThat(buildChunk(1, 5, Tombstones.EMPTY, 1, lateBlock)).isPositive();

        // Neither an older snapshot nor another table evicts it.
        buildChunk(1, 4, Tombstones.EMPTY, 0);
        buildChunk(2, 9, Tombstones.EMPTY, 0);
        assertThat(buildChunk(1, 6, Tombstones.EMPTY, 1, lateBlock)).isZero();

        buildChunk(1, 7, Tombstones.EMPTY, 0);
        assertThat(buildChunk(1, 8, Tombstones.EMPTY, 1, lateBlock)).isPositive();
    }

    /** The block remains a source while it has rows of other chunks. */
    @Test
    void releasesAnOverlayWhoseIntervalWasRewritten() {
        BlockSource lateBlock = writeLateBlock(2);
        assertThat(buildChunk(1, 5, Tombstones.EMPTY, 1, lateBlock)).isPositive();

        buildChunk(1, 7, Tombstones.of(List.of(new Tombstone(ALL_KEYS, new CommitOrder(3, 0)))), 0, lateBlock);

        assertThat(buildChunk(1, 6, Tombstones.EMPTY, 1, lateBlock)).isPositive();
    }

    /** An overlay includes its deleted rows, and an ordinary fetch does not. */
    @Test
    void fetchesNoOverlayBeyondItsMemoryLimit() {
        BlockSource lateBlock = writeLateBlock(5, 300_000);
        Tombstones tombstones = Tombstones.of(
                List.of(new Tombstone(new KeyRange(-KEY_STEP + 1, -KEY_STEP + 1), new CommitOrder(6, 0))));
        assertThat(buildChunk(1, 6, tombstones, 1, lateBlock)).isGreaterThan(1 << 20);

        builderId = 2;

        assertThat(buildChunk(1, 6, tombstones, 1, lateBlock)).isBetween(1L, 1000L);
    }

    @Test
    void releasesTheOverlaysOfADroppedTable() {
        BlockSource lateBlock = writeLateBlock(5);
        buildChunk(1, 5, Tombstones.EMPTY, 1, lateBlock);
        buildChunk(1, 6, Tombstones.EMPTY, 1, lateBlock);
        dropChunks(id -> id.getVersion() == 5);
        assertThat(buildChunk(1, 7, Tombstones.EMPTY, 1, lateBlock)).isZero();

        dropChunks(_ -> true);
        assertThat(buildChunk(1, 8, Tombstones.EMPTY, 1, lateBlock)).isZero();
        long tableId = chunkStores.getFirst().listChunks().getSpareChunks(0).getTableId();
        dropChunks(_ -> true, tableId + 1);
        assertThat(buildChunk(1, 9, Tombstones.EMPTY, 1, lateBlock)).isZero();

        dropChunks(_ -> true, tableId);

        assertThat(buildChunk(1, 10, Tombstones.EMPTY, 1, lateBlock)).isPositive();
    }

    @Test
    void refusesAChunkThatExceedsTheHeap() {
        builderId = 3;

        assertThatThrownBy(() -> buildChunk(1, 4, Tombstones.EMPTY, 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                .hasMessageContainingAll("120003 rows", "heap of 4 MiB", "--chunk-rows");
    }

    /** This is the ratio of a full chunk of the default size to a heap of 105 MiB. */
    @Test
    void buildsAChunkWithADuplicateInAHeapOf105BytesARow() {
        builderId = 4;
        BlockSource lateBlock = writeLateBlock(5, 2);

        assertThat(buildChunk(1, 5, Tombstones.EMPTY, 3, lateBlock)).isPositive();
    }

    /** Each such build reserves only a sixth of the heap, so the budget alone would admit several. */
    @Test
    void onlyABuildBeyondItsReservationWaitsForWorkingMemory() {
        FutureTask<Long> build = new FutureTask<>(() -> buildChunk(1, 4, Tombstones.EMPTY, 0));

        // The runs of keys take 5 MiB of the remainder, and the build exceeds worker 4's reservation by 4 MiB.
        long heldBytes = Runtime.getRuntime().maxMemory() / 6 - (7 << 20);

        boolean wasBuilt = WorkingMemory.PROCESS.callWithBytes(heldBytes, () -> {
            assertTimeoutPreemptively(Duration.ofMinutes(1), () -> buildChunk(1, 4, Tombstones.EMPTY, 0));
            builderId = 4;
            Thread.startVirtualThread(build);
            return Blocking.waitUntilDone(build, Duration.ofSeconds(2));
        });

        assertThat(wasBuilt).isFalse();
        assertThat(Blocking.await(build)).isZero();
    }

    @Test
    void buildOfOverAThirdOfTheHeapFetchesNoRowsBesideAnother() {
        builderId = 4;
        readsRemoteReplica = true;
        buildChunk(1, 4, Tombstones.EMPTY, 0);
        int openCountPerBuild = openCount.getAndSet(0);
        FutureTask<List<Long>> builds = new FutureTask<>(
                () -> TaskGroup.mapConcurrently(List.of(2, 3), tableId -> buildChunk(tableId, 4, Tombstones.EMPTY, 0)));

        int concurrentOpenCount = WorkingMemory.PROCESS.callWithBytes(Long.MAX_VALUE, () -> {
            Thread.startVirtualThread(builds);
            await().atMost(Duration.ofMinutes(1)).until(() -> openCount.get() >= openCountPerBuild);
            Blocking.sleep(Duration.ofSeconds(1));
            return openCount.get();
        });

        assertThat(Blocking.await(builds)).hasSize(2);
        assertThat(concurrentOpenCount).isEqualTo(openCountPerBuild).isPositive();
    }

    @Test
    void batchOfSeveralChunksFitsItsReservation() {
        List<PlannedChunk> chunks = Collections.nCopies(
                8, PlannedChunk.newBuilder().setStoredRowCount(1 << 20).build());

        assertThat(ChunkBuilder.splitIntoBatches(chunks, 64, 32, 1 << 30))
                .map(List::size)
                .containsExactly(4, 4);
        assertThat(ChunkBuilder.splitIntoBatches(chunks, 64, 32, 120 << 20))
                .map(List::size)
                .containsExactly(2, 2, 2, 2);
        assertThat(ChunkBuilder.splitIntoBatches(chunks, 64, 32, 1 << 20)).hasSize(8);
    }

    private void dropChunks(Predicate<ChunkId> filter, Long... droppedTableIds) {
        DropChunksRequest request = DropChunksRequest.newBuilder()
                .addAllDroppedTableIds(List.of(droppedTableIds))
                .addAllIds(chunkStores.getFirst().listChunks().getSpareChunksList().stream()
                        .filter(filter)
                        .toList())
                .build();
        new ChunkClient(workers).call(0, stub -> stub.dropChunks(request));
    }

    private BlockSource writeLateBlock(long version) {
        return writeLateBlock(version, 0);
    }

    /** Stores a block on worker 1 only: one row, and {@code extraRowCount} rows at the next key. */
    private BlockSource writeLateBlock(long version, int extraRowCount) {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        rows.appendLong(0, -KEY_STEP);
        rows.appendDouble(1, 0);
        rows.endRow();
        for (int row = 0; row < extraRowCount; row++) {
            rows.appendLong(0, -KEY_STEP + 1);
            rows.appendDouble(1, values[row % values.length]);
            rows.endRow();
        }
        BlockId id = new BlockId(2, 0);
        blockStores.get(1).write(BlockEncoder.encode(id, rows.build(), 0).bytes());
        return createSource(1, id, version);
    }

    private static BlockSource createSource(int workerId, BlockId id, long version) {
        return BlockSource.newBuilder()
                .addWorkerIds(workerId)
                .addBlocks(BlockRun.newBuilder()
                        .setTransactionId(id.transactionId())
                        .addSequences(id.sequence())
                        .setCommitOrder(BlockMessages.toMessage(new CommitOrder(version, 0))))
                .build();
    }

    /** Builds one chunk from the local block, which has version 4, and {@code lateBlocks}. Returns the fetched bytes. */
    private long buildChunk(
            long tableId, long version, Tombstones tombstones, int lateRowCount, BlockSource... lateBlocks) {
        ChunkId id = ChunkId.newBuilder()
                .setTableId(tableId)
                .setColumnIndex(1)
                .setInterval(BlockMessages.toMessage(ALL_KEYS))
                .setVersion(version)
                .build();
        BuildChunksRequest request = BuildChunksRequest.newBuilder()
                .setWorkerId(builderId)
                .addSources(createSource(readsRemoteReplica ? 0 : builderId, BLOCK_ID, 4))
                .addAllSources(List.of(lateBlocks))
                .setTombstones(BlockMessages.toMessage(tombstones))
                .addChunks(PlannedChunk.newBuilder().setId(id).setStoredRowCount(values.length + lateRowCount))
                .build();
        return new ChunkClient(workers)
                .call(builderId, stub -> stub.buildChunks(request))
                .getFetchedByteCounts(0);
    }

    private void assertChunksAreExact(BlockSource.Builder source, BlockSource... otherSources) {
        source.addBlocks(
                BlockRun.newBuilder().setTransactionId(BLOCK_ID.transactionId()).addSequences(BLOCK_ID.sequence()));
        for (int firstRow = 0; firstRow < values.length; firstRow += CHUNK_ROW_COUNT) {
            long[] keys = LongStream.range(firstRow, (long) firstRow + CHUNK_ROW_COUNT)
                    .map(row -> row * KEY_STEP)
                    .toArray();
            ChunkId id = ChunkId.newBuilder()
                    .setColumnIndex(1)
                    .setInterval(BlockMessages.toMessage(new KeyRange(keys[0] - 7, keys[keys.length - 1])))
                    .build();
            BuildChunksRequest request = BuildChunksRequest.newBuilder()
                    .addSources(source)
                    .addAllSources(List.of(otherSources))
                    .addChunks(PlannedChunk.newBuilder().setId(id).setStoredRowCount(CHUNK_ROW_COUNT))
                    .build();

            new ChunkClient(workers).call(0, stub -> stub.buildChunks(request));

            ChunkView view = ChunkStore.toWholeView(id);
            Readings readings = chunkStores
                    .getFirst()
                    .readChunk(view, ChunkContents::toReadings)
                    .orElseThrow();
            assertThat(readings.keys()).isEqualTo(keys);
            assertThat(readings.values()).isEqualTo(Arrays.copyOfRange(values, firstRow, firstRow + CHUNK_ROW_COUNT));
            assertThat(chunkStores
                            .getFirst()
                            .readChunk(view, ChunkContents::getDescription)
                            .map(ChunkMessages::toStatistics))
                    .contains(readings.describe(OnDuplicate.ERROR));
        }
    }

    private byte[] encodeBlock() {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        for (int row = 0; row < values.length; row++) {
            rows.appendLong(0, (long) row * KEY_STEP);
            rows.appendDouble(1, values[row]);
            rows.endRow();
        }
        return BlockEncoder.encode(BLOCK_ID, rows.build(), 0).bytes();
    }

    private void corruptBlock(int workerId) throws IOException {
        try (Stream<Path> files = Files.list(dataDirectories.get(workerId).resolve("blocks"))) {
            Path file = files.findFirst().orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes, StandardOpenOption.WRITE);
        }
    }
}
