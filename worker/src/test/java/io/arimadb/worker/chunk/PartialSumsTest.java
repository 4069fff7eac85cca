package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SummaryTask;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.SumReduction;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.PassInput;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each worker holds two consecutive chunks of one series, whose partial sum has the worker's id as its own. */
class PartialSumsTest {
    private static final int WORKER_COUNT = 6;
    private static final int CHUNK_ROW_COUNT = 5000;
    private static final SummaryTask TASK = new SummaryTask(Differencing.NONE, 1000, 0.5, new FixedPoint(20));

    private final double[] values =
            new SplittableRandom(1).doubles(2L * WORKER_COUNT * CHUNK_ROW_COUNT).toArray();
    private final Closer closer = Closer.create();
    private final RpcChannels channels = new RpcChannels(null);
    private final WorkerDirectory workers = new WorkerDirectory(channels);
    private final ChunkClient client = new ChunkClient(workers);
    private final List<ChunkStore> stores = new ArrayList<>();
    private final List<MemoryBudget> budgets = new ArrayList<>();
    private final List<RpcServer> servers = new ArrayList<>();

    @BeforeEach
    void startWorkers() {
        FairExecutor executor = new FairExecutor("compute", 2);
        closer.register(executor::close);
        closer.register(channels::close);
        Map<Integer, NodeAddress> addresses = new HashMap<>();
        for (int workerId = 0; workerId < WORKER_COUNT; workerId++) {
            ChunkStore store = new ChunkStore(8 << 20);
            closer.register(store::close);
            for (int index = 2 * workerId; index < 2 * workerId + 2; index++) {
                double[] rows = Arrays.copyOfRange(values, index * CHUNK_ROW_COUNT, (index + 1) * CHUNK_ROW_COUNT);
                long[] keys = LongStream.range(0, CHUNK_ROW_COUNT).toArray();
                store.addChunk(createView(index).getId(), new Readings(keys, rows, CHUNK_ROW_COUNT));
            }
            budgets.add(new MemoryBudget(1 << 28));
            ChunkService service = new ChunkService(store, _ -> null, _ -> {}, workers, executor, budgets.getLast());
            RpcServer server = RpcServer.start("localhost", 0, null, List.of(service));
            closer.register(server::close);
            addresses.put(workerId, new NodeAddress("localhost", server.getPort()));
            stores.add(store);
            servers.add(server);
        }
        workers.update(addresses);
    }

    @AfterEach
    void stopWorkers() throws IOException {
        closer.close();
    }

    @Test
    void reductionHasTheBitsOfALocalPass() {
        IntStream.range(0, WORKER_COUNT).forEach(this::storeSum);

        assertReductionCovers(WORKER_COUNT);
    }

    @Test
    void reductionLeavesOutAStoppedWorkerAndASumThatIsNotStored() {
        IntStream.of(0, 1, 2, 3, 5).forEach(this::storeSum);
        servers.get(5).close();

        assertReductionCovers(4);
    }

    @Test
    void storedSumNeedsNeitherItsChunksNorItsHistory() {
        assertThat(storeSum(1).getIsCached()).isFalse();
        stores.get(1).dropChunks(List.of(createView(2).getId()));
        servers.getFirst().close();

        ProcessChunksResponse response = storeSum(1);

        assertThat(response.getIsCached()).isTrue();
        assertThat(response.getStoredSumIdsList()).containsExactly(createSumId(1));
    }

    @Test
    void sumWithAMissingChunkOrHistoryIsNotStored() {
        stores.get(1).dropChunks(List.of(createView(3).getId()));

        ProcessChunksResponse withoutChunk = storeSum(1);
        ProcessChunksResponse withoutHistory = storeSum(2);

        assertThat(withoutChunk.getStoredSumIdsList()).isEmpty();
        assertThat(withoutChunk.getMissingIndexesList()).containsExactly(3);
        assertThat(withoutHistory.getStoredSumIdsList()).isEmpty();
        assertThat(withoutHistory.getFailedSumIdsList()).containsExactly(createSumId(2));
    }

    @Test
    void droppingAChunkReleasesItsSummary() {
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder()
                .addTasks(TaskMessages.toMessage(new SummaryTask(Differencing.NONE, 1024, 0, null)))
                .setMaxChunkRowCount(CHUNK_ROW_COUNT);
        request.addItemsBuilder().setView(createView(0)).getPassBuilder();
        client.call(0, stub -> stub.processChunks(request.build()));

        dropChunk(1);
        assertThat(budgets.getFirst().getUserBytes("(caches)")).isPositive();
        dropChunk(0);
        assertThat(budgets.getFirst().getUserBytes("(caches)")).isZero();
    }

    @Test
    void droppingAChunkReleasesItsPartialSum() {
        assertThat(storeSum(0).getStoredSumIdsList()).containsExactly(createSumId(0));
        dropChunk(2);
        assertThat(budgets.getFirst().getUserBytes("(caches)")).isPositive();

        dropChunk(1);

        assertThat(budgets.getFirst().getUserBytes("(caches)")).isZero();
    }

    @Test
    void cachedHistoryServesShorterHistoriesWithoutItsPeer() {
        assertThat(summarizeWithPeerHistory(500).getNodesList()).hasSize(1);
        ProcessChunksResponse expected = summarizeWithPeerHistory(200);
        assertThat(summarizeWithPeerHistory(1000).getNodesList()).hasSize(1);
        servers.getFirst().close();

        assertThat(summarizeWithPeerHistory(200)).isEqualTo(expected);
        assertThat(summarizeWithPeerHistory(700).getNodesList()).hasSize(1);
        assertThat(summarizeWithPeerHistory(2000).getNodesList()).isEmpty();
    }

    /** Runs an ordinary pass on the first chunk of worker 1, which reads {@code historyLength} rows from worker 0. */
    private ProcessChunksResponse summarizeWithPeerHistory(int historyLength) {
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder()
                .addTasks(TaskMessages.toMessage(new SummaryTask(Differencing.NONE, historyLength, 0, null)))
                .setMaxChunkRowCount(CHUNK_ROW_COUNT);
        addHistoryRead(
                request.addItemsBuilder()
                        .setIndex(2)
                        .setView(createView(2))
                        .getPassBuilder()
                        .setFirstRowIndex(2L * CHUNK_ROW_COUNT),
                0,
                historyLength);
        return client.call(1, stub -> stub.processChunks(request.build()));
    }

    private static void addHistoryRead(PassInput.Builder pass, int holderId, int rowCount) {
        pass.addHistoryReadsBuilder()
                .setWorkerId(holderId)
                .getItemBuilder()
                .setView(createView(2 * holderId + 1))
                .getReadBuilder()
                .setFirstIndex(CHUNK_ROW_COUNT - rowCount)
                .setCount(rowCount);
    }

    private void dropChunk(int index) {
        client.call(
                0,
                stub -> stub.dropChunks(DropChunksRequest.newBuilder()
                        .addIds(createView(index).getId())
                        .build()));
    }

    /** Asks all workers, and expects the sums of the first {@code workerCount}. */
    private void assertReductionCovers(int workerCount) {
        ReduceSumsRequest.Builder request = ReduceSumsRequest.newBuilder().setValueCount(TASK.lagCount());
        IntStream.range(0, WORKER_COUNT)
                .forEach(id -> request.addHoldersBuilder().setWorkerId(id).addSumIds(createSumId(id)));

        ReduceSumsResponse response = Futures.getUnchecked(SumReduction.startReduction(client, request.build()));

        LocalSeries series = LocalSeries.of(Arrays.copyOf(values, 2 * workerCount * CHUNK_ROW_COUNT), 2 * workerCount);
        assertThat(response.getSumIdsList())
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, workerCount)
                        .mapToObj(PartialSumsTest::createSumId)
                        .toList());
        assertThat(ChunkMessages.decodeDoubles(response.getSums()))
                .isEqualTo(series.runTask(TASK, List.of()).sums());
    }

    private ProcessChunksResponse storeSum(int workerId) {
        ProcessChunksRequest.Builder request = ProcessChunksRequest.newBuilder()
                .addTasks(TaskMessages.toMessage(TASK))
                .setMaxChunkRowCount(CHUNK_ROW_COUNT);
        request.addPartialSumsBuilder().setId(createSumId(workerId)).setItemCount(2);
        for (int index = 2 * workerId; index < 2 * workerId + 2; index++) {
            PassInput.Builder pass = request.addItemsBuilder()
                    .setIndex(index)
                    .setView(createView(index))
                    .getPassBuilder()
                    .setFirstRowIndex((long) index * CHUNK_ROW_COUNT);
            if (workerId > 0 && index == 2 * workerId) {
                addHistoryRead(pass, workerId - 1, TASK.historyLength());
            }
        }
        return client.call(workerId, stub -> stub.processChunks(request.build()));
    }

    private static ByteString createSumId(int workerId) {
        return ByteString.copyFromUtf8(Integer.toString(workerId));
    }

    private static ChunkView createView(int index) {
        return ChunkStore.toWholeView(ChunkId.newBuilder().setVersion(index).build());
    }
}
