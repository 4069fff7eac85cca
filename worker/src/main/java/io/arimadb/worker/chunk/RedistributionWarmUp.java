package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.kernel.KernelWarmUp.IdleWait;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SeriesSummary;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.bulk.BulkClient;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.ValueSlice;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstone;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the code of clustering and of chunk builds compiled before a search waits for it, by counting, sorting and decoding synthetic blocks. It has its
 * own loopback server, and stores nothing.
 */
public record RedistributionWarmUp(
        @Nullable TlsFiles tls, FairExecutor executor, MemoryBudget budget, IntPredicate peerConnector) {
    private static final int ROUND_COUNT = 24;

    /** Above the calls after which C1 compiles a method. A sort on 100 workers would make a quarter of them. */
    private static final int BULK_FETCH_COUNT = 1000;

    private static final int BULK_FETCH_ROW_COUNT = 2048;
    private static final int BLOCK_COUNT = 64;
    private static final int BLOCKS_PER_SOURCE = 8;
    private static final int RANGE_COUNT = 4;
    private static final int RANGE_ROWS_LOG2 = 16;
    private static final int RUN_ROW_COUNT = 4096;
    private static final int DELETED_ROW_COUNT = 48;
    private static final long CHUNK_MEMORY_BYTES = 8 << 20;
    private static final Duration BUFFER_IDLE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration DIRECTORY_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CONNECTION_INTERVAL = Duration.ofMillis(50);

    private static final List<ColumnType> COLUMN_TYPES = List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION);
    private static final KeyGrid GRID = KeyGrid.newBuilder()
            .setWidthLog2(RANGE_ROWS_LOG2)
            .setIntervalCount(RANGE_COUNT)
            .build();

    /** Takes about three seconds of processor time, and calls {@code idleWait} before each step. */
    public void runRounds(IdleWait idleWait) throws InterruptedException {
        Map<BlockId, Block> blocks = new ConcurrentHashMap<>();
        createShuffledBlocks().forEach(block -> blocks.put(block.getId(), block));
        SortRangesRequest request = createRequest();
        BuildChunksRequest buildRequest = createBuildRequest(request);
        List<ProcessChunksRequest> chunkRequests = createChunkRequests(buildRequest);
        CountKeysRequest countRequest = CountKeysRequest.newBuilder()
                .addGrids(GRID)
                .addAllBlocks(request.getSources(0).getBlocksList())
                .build();
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        try (ChunkStore store = new ChunkStore(CHUNK_MEMORY_BYTES);
                RpcChannels channels = new RpcChannels(tls)) {
            WorkerDirectory directory = new WorkerDirectory(channels);
            ChunkService service = new ChunkService(
                    store,
                    id -> requireNonNull(blocks.get(id)),
                    bytes -> {
                        Block block = Block.wrap(bytes);
                        block.verifyPages();
                        blocks.put(block.getId(), block);
                    },
                    directory,
                    executor,
                    budget);
            ChunkClient client = new ChunkClient(directory);
            try (RpcServer server = RpcServer.start(host, 0, tls, List.of(service))) {
                directory.update(Map.of(0, new NodeAddress(host, server.getPort())));
                for (int round = 0; round < ROUND_COUNT; round++) {
                    idleWait.waitUntilIdle();
                    client.call(0, stub -> stub.countKeys(countRequest));
                    client.call(0, stub -> stub.sortRanges(request));
                    client.call(0, stub -> stub.buildChunks(buildRequest));
                    chunkRequests.forEach(chunkRequest -> client.call(0, stub -> stub.processChunks(chunkRequest)));
                    store.dropChunks(Lists.transform(buildRequest.getChunksList(), PlannedChunk::getId));
                }
                if (tls != null) {
                    runBulkFetches(tls, blocks, client, request.getSources(0), idleWait);
                }
            }
        }
    }

    /** Fetches short ranges, since the code of a call runs once whatever its size. */
    private void runBulkFetches(
            TlsFiles files, Map<BlockId, Block> blocks, ChunkClient client, BlockSource source, IdleWait idleWait)
            throws InterruptedException {
        NodeAddress bindAddress =
                new NodeAddress(InetAddress.getLoopbackAddress().getHostAddress(), 0);
        AtomicInteger port = new AtomicInteger();
        BufferPool buffers = new BufferPool(budget, BUFFER_IDLE_TIMEOUT);
        try (BulkRows bulk = new BulkRows(
                new BulkRows.Config(bindAddress, files, () -> 0),
                _ -> new NodeAddress(bindAddress.host(), port.get()),
                () -> {},
                new BlockSliceReader(id -> requireNonNull(blocks.get(id)), executor, budget),
                buffers,
                budget)) {
            port.set(bulk.getPort());
            RowFetcher fetcher = new RowFetcher(client, bulk);
            for (int index = 0; index < BULK_FETCH_COUNT; index++) {
                idleWait.waitUntilIdle();
                long firstKey = (long) index * BULK_FETCH_ROW_COUNT % (RANGE_COUNT << RANGE_ROWS_LOG2);
                FetchRowsRequest template = FetchRowsRequest.newBuilder()
                        .addColumnIndexes(1)
                        .addRanges(BlockMessages.toMessage(new KeyRange(firstKey, firstKey + BULK_FETCH_ROW_COUNT - 1)))
                        .setIsBulk(true)
                        .build();
                BufferLease lease = buffers.openLease();
                fetcher.fetchResponses(template, List.of(source), lease);
                lease.releaseBuffers();
            }
        }
    }

    /**
     * Connects to each peer that {@code peerConnector} accepts as it appears, until the thread is interrupted. The TLS handshakes of a first exchange take seconds on
     * one core.
     */
    public void connectToPeers(IdleWait idleWait, WorkerDirectory peers) throws InterruptedException {
        Set<Integer> connectedIds = new HashSet<>();
        Set<Integer> previousIds = Set.of();
        while (true) {
            Set<Integer> workerIds = peers.getAddresses().keySet();
            // The relays of a large cluster depend on its size, so they change while workers are joining.
            if (workerIds.size() <= BulkClient.MAX_PEER_COUNT || workerIds.equals(previousIds)) {
                for (int workerId : Sets.difference(workerIds, connectedIds).immutableCopy()) {
                    idleWait.waitUntilIdle();
                    if (peerConnector.test(workerId)) {
                        connectedIds.add(workerId);
                        Thread.sleep(CONNECTION_INTERVAL);
                    }
                }
            }
            previousIds = workerIds;
            Thread.sleep(DIRECTORY_POLL_INTERVAL);
        }
    }

    /**
     * Half of the ranges have full precision and half have decimals, which are encoded differently. One of each is shuffled by
     * row and must be sorted; the other is shuffled in runs, which are concatenated.
     */
    private static List<Block> createShuffledBlocks() {
        List<RowBatch.Builder> builders = Stream.generate(() -> RowBatch.builder(COLUMN_TYPES))
                .limit(BLOCK_COUNT)
                .toList();
        SplittableRandom random = new SplittableRandom(0);
        double value = 0;
        int blockIndex = 0;
        for (int key = 0; key < RANGE_COUNT << RANGE_ROWS_LOG2; key++) {
            value += random.nextGaussian();
            if ((key >> RANGE_ROWS_LOG2) % 2 == 0 || key % RUN_ROW_COUNT == 0) {
                blockIndex = random.nextInt(BLOCK_COUNT);
            }
            RowBatch.Builder builder = builders.get(blockIndex);
            builder.appendLong(0, key);
            builder.appendDouble(
                    1, (key >> RANGE_ROWS_LOG2) < RANGE_COUNT / 2 ? value : Math.rint(value * 1000) / 1000);
            builder.endRow();
        }
        return IntStream.range(0, BLOCK_COUNT)
                .mapToObj(index -> BlockEncoder.encode(
                        new BlockId(0, index), builders.get(index).build(), 0))
                .map(encoded -> Block.wrap(encoded.bytes()))
                .toList();
    }

    /** Builds a chunk from each sorted block. The first has a gap. */
    private static BuildChunksRequest createBuildRequest(SortRangesRequest sortRequest) {
        Tombstone gap = new Tombstone(
                new KeyRange(RUN_ROW_COUNT, RUN_ROW_COUNT + DELETED_ROW_COUNT - 1), new CommitOrder(1, 0));
        BuildChunksRequest.Builder request =
                BuildChunksRequest.newBuilder().setTombstones(BlockMessages.toMessage(Tombstones.of(List.of(gap))));
        BlockRun.Builder sortedBlocks =
                request.addSourcesBuilder().addWorkerIds(0).addBlocksBuilder();
        for (int index = 0; index < RANGE_COUNT; index++) {
            SortRangesRequest.Range range = sortRequest.getRanges(index);
            sortedBlocks.addSequences(BLOCK_COUNT + index);
            request.addChunksBuilder()
                    .setStoredRowCount(range.getRowCount() - (index == 0 ? DELETED_ROW_COUNT : 0))
                    .getIdBuilder()
                    .setColumnIndex(1)
                    .setInterval(range.getKeys());
        }
        return request.build();
    }

    /** Returns the requests with which a search begins: descriptions, reads and the first level of a summary. */
    private static List<ProcessChunksRequest> createChunkRequests(BuildChunksRequest buildRequest) {
        ProcessChunksRequest.Builder descriptions = ProcessChunksRequest.newBuilder();
        ProcessChunksRequest.Builder reads = ProcessChunksRequest.newBuilder();
        ProcessChunksRequest.Builder summary = ProcessChunksRequest.newBuilder()
                .addTasks(TaskMessages.toMessage(
                        new SummaryTask(new Differencing(List.of(1)), SeriesSummary.LEVELS.getFirst(), 0, null)))
                .setMaxChunkRowCount(1 << RANGE_ROWS_LOG2);
        long firstRowIndex = 0;
        for (PlannedChunk chunk : buildRequest.getChunksList()) {
            ChunkItem item = ChunkItem.newBuilder()
                    .setIndex(descriptions.getItemsCount())
                    .setView(ChunkStore.toWholeView(chunk.getId()))
                    .build();
            descriptions.addItems(item.toBuilder().setDescribe(true));
            reads.addItems(item.toBuilder().setRead(ValueSlice.newBuilder().setCount(RUN_ROW_COUNT)));
            summary.addItems(item.toBuilder().setPass(PassInput.newBuilder().setFirstRowIndex(firstRowIndex)));
            firstRowIndex += chunk.getStoredRowCount();
        }
        return List.of(descriptions.build(), reads.build(), summary.build());
    }

    /** The receiver's id differs from that of the sources, so that it fetches them. */
    private static SortRangesRequest createRequest() {
        SortRangesRequest.Builder request = SortRangesRequest.newBuilder()
                .setWorkerId(1)
                .addAllColumnTypeCodes(Lists.transform(COLUMN_TYPES, ColumnType::getCode))
                .setRowBytes((long) COLUMN_TYPES.size() * Long.BYTES);
        for (List<Integer> sequences :
                Lists.partition(IntStream.range(0, BLOCK_COUNT).boxed().toList(), BLOCKS_PER_SOURCE)) {
            request.addSources(BlockSource.newBuilder()
                    .addWorkerIds(0)
                    .addBlocks(BlockRun.newBuilder().addAllSequences(sequences)));
        }
        for (KeyRange interval : ChunkMessages.listIntervals(List.of(GRID))) {
            BlockId sortedId = new BlockId(0, BLOCK_COUNT + request.getRangesCount());
            request.addRangesBuilder()
                    .setBlockId(BlockMessages.toMessage(sortedId))
                    .setKeys(BlockMessages.toMessage(interval))
                    .setRowCount(1 << RANGE_ROWS_LOG2);
        }
        return request.build();
    }
}
