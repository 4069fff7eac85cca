package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.KeyGrid;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the redistribution code compiled before a search needs it, by building chunks of synthetic blocks. It has its own
 * store and loopback server, so coordinators never see those chunks.
 */
public record RedistributionWarmUp(@Nullable TlsFiles tls, FairExecutor executor, MemoryBudget budget) {
    private static final int ROUND_COUNT = 250;
    private static final int BLOCK_COUNT = 128;
    private static final int BLOCKS_PER_SOURCE = 32;
    private static final int CHUNK_COUNT = 4;
    private static final int CHUNK_ROWS_LOG2 = 16;
    private static final long MEMORY_BUDGET_BYTES = 4 << 20;

    /** Takes several seconds of processor time, and pauses while {@code workerStore} is in use. */
    public void runRounds(ChunkStore workerStore) throws InterruptedException {
        BufferLease.fillPool();
        List<Block> blocks = createShuffledBlocks();
        BuildChunksRequest request = createRequest();
        String host = InetAddress.getLoopbackAddress().getHostAddress();
        try (ChunkStore store = new ChunkStore(MEMORY_BUDGET_BYTES);
                RpcChannels channels = new RpcChannels(tls)) {
            WorkerDirectory directory = new WorkerDirectory(channels);
            ChunkService service =
                    new ChunkService(store, id -> blocks.get(id.sequence()), _ -> {}, directory, executor, budget);
            ChunkClient client = new ChunkClient(directory);
            try (RpcServer server = RpcServer.start(host, 0, tls, List.of(service))) {
                directory.update(Map.of(0, new NodeAddress(host, server.getPort())));
                for (int round = 0; round < ROUND_COUNT; round++) {
                    workerStore.waitUntilIdle();
                    client.call(0, stub -> stub.buildChunks(request));
                    store.dropChunks(Lists.transform(request.getChunksList(), PlannedChunk::getId));
                }
            }
        }
    }

    private static List<Block> createShuffledBlocks() {
        List<RowBatch.Builder> builders = Stream.generate(
                        () -> RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION)))
                .limit(BLOCK_COUNT)
                .toList();
        SplittableRandom random = new SplittableRandom(0);
        double value = 0;
        for (int key = 0; key < CHUNK_COUNT << CHUNK_ROWS_LOG2; key++) {
            value += random.nextGaussian();
            RowBatch.Builder builder = builders.get(random.nextInt(BLOCK_COUNT));
            builder.appendLong(0, key);
            builder.appendDouble(1, value);
            builder.endRow();
        }
        return IntStream.range(0, BLOCK_COUNT)
                .mapToObj(index -> BlockEncoder.encode(
                        new BlockId(0, index), builders.get(index).build(), 0))
                .map(encoded -> Block.wrap(encoded.bytes()))
                .toList();
    }

    /** The receiver's id differs from that of the sources, so that it fetches them. */
    private static BuildChunksRequest createRequest() {
        BuildChunksRequest.Builder request = BuildChunksRequest.newBuilder().setWorkerId(1);
        for (List<Integer> sequences :
                Lists.partition(IntStream.range(0, BLOCK_COUNT).boxed().toList(), BLOCKS_PER_SOURCE)) {
            request.addSources(BlockSource.newBuilder()
                    .addWorkerIds(0)
                    .addBlocks(BlockRun.newBuilder().addAllSequences(sequences)));
        }
        KeyGrid grid = KeyGrid.newBuilder()
                .setWidthLog2(CHUNK_ROWS_LOG2)
                .setIntervalCount(CHUNK_COUNT)
                .build();
        for (KeyRange interval : ChunkMessages.listIntervals(List.of(grid))) {
            request.addChunks(PlannedChunk.newBuilder()
                    .setId(ChunkId.newBuilder().setColumnIndex(1).setInterval(BlockMessages.toMessage(interval)))
                    .setStoredRowCount(1 << CHUNK_ROWS_LOG2));
        }
        return request.build();
    }
}
