package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.BudgetedCache;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ChunkLoaderTest {
    private static final int CHUNK_ROW_COUNT = 1 << 10;
    private static final int CAPACITY = 64;
    /** With room for the keys. */
    private static final long CHUNK_BYTES = Double.BYTES * CHUNK_ROW_COUNT + 64;

    private final ChunkStore store = new ChunkStore(CAPACITY * CHUNK_BYTES);
    private final AtomicInteger builtCount = new AtomicInteger();
    private final ChunkLoader loader = new ChunkLoader(store, this::buildChunks);

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void repeatedScanOfTooManyChunksRebuildsLittleMoreThanTheExcess() {
        int chunkCount = CAPACITY + 16;
        scanChunks(1, chunkCount);
        assertThat(builtCount).hasValue(chunkCount);

        for (int passIndex = 0; passIndex < 5; passIndex++) {
            builtCount.set(0);
            scanChunks(1, chunkCount);

            assertThat(builtCount).hasValueBetween(15, 16 + CAPACITY / 8);
            assertThat(store.getUsedBytes()).isLessThanOrEqualTo(store.getBudgetBytes());
        }
    }

    @Test
    void concurrentScansFinishWhenEachExceedsMemory() {
        TaskGroup.mapConcurrently(List.of(1, 2, 3, 4, 5, 6), tableId -> scanChunks(tableId, 3 * CAPACITY));

        assertThat(builtCount).hasValue(6 * 3 * CAPACITY);
        assertThat(store.getUsedBytes()).isLessThanOrEqualTo(store.getBudgetBytes());
    }

    @Test
    void concurrentScansOfOneSeriesBuildEachChunkOnce() {
        TaskGroup.mapConcurrently(Collections.nCopies(8, 1), tableId -> scanChunks(tableId, CAPACITY / 2));

        assertThat(builtCount).hasValue(CAPACITY / 2);
    }

    @Test
    void oneRequestScansMoreChunksThanFitInMemory() {
        int chunkCount = 3 * CAPACITY;
        ProcessChunksRequest.Builder request =
                ProcessChunksRequest.newBuilder().setBuild(createBuild(1, 0, chunkCount));
        for (int index = 0; index < chunkCount; index++) {
            request.addItemsBuilder()
                    .setIndex(index)
                    .setView(ChunkStore.toWholeView(
                            request.getBuild().getChunks(index).getId()))
                    .getReadBuilder()
                    .setCount(1);
        }
        MemoryBudget budget = new MemoryBudget(1 << 24);
        try (FairExecutor executor = new FairExecutor("compute", 2);
                RpcChannels channels = new RpcChannels(null);
                MemoryBudget.Reservation reservation = budget.openStepReservation("test", "a pass")) {
            var statistics = new BudgetedCache(budget, "statistics", 1 << 20);
            var writer = new BlockWriter(new WorkerDirectory(channels));

            ProcessChunksResponse response = new WindowedRequest(
                            window -> Optional.of(new ChunkProcessor(
                                    store,
                                    statistics,
                                    executor,
                                    new Preemptions(System::nanoTime)
                                            .startRequest(window.getPassId(), window.getItemsCount()),
                                    writer,
                                    window)),
                            reservation,
                            1 << 20)
                    .processWindows(loader, request.build());

            assertThat(response.getResultsList())
                    .hasSize(chunkCount)
                    .allSatisfy(result -> assertThat(
                                    ChunkMessages.decodeDoubles(result.getRows().getColumns(0)))
                            .containsExactly(Math.PI + result.getIndex()));
            assertThat(builtCount).hasValue(chunkCount);
            assertThat(store.getUsedBytes()).isLessThanOrEqualTo(store.getBudgetBytes());
        }
    }

    @Test
    void spareChunksDisplaceNothingAndAreEvictedFirst() {
        scanChunks(1, CAPACITY / 2);
        assertThatThrownBy(() -> loader.buildSpareChunks(createBuild(2, 0, CAPACITY / 2)))
                .hasMessageContaining("spare chunks need");
        loader.buildSpareChunks(createBuild(2, 0, CAPACITY / 4));
        assertThat(store.listChunks().getSpareChunksList()).hasSize(CAPACITY / 4);

        scanChunks(3, CAPACITY / 2);

        assertThat(store.listChunks().getBuiltChunksList()).hasSize(CAPACITY);
        assertThat(store.listChunks().getSpareChunksList()).isEmpty();
    }

    /** Repeats the request for the remaining chunks, as the coordinator does, and returns the number of requests. */
    private int scanChunks(int tableId, int chunkCount) {
        int requestCount = 0;
        for (int firstIndex = 0; firstIndex < chunkCount; requestCount++) {
            ProcessChunksRequest.Builder request =
                    ProcessChunksRequest.newBuilder().setBuild(createBuild(tableId, firstIndex, chunkCount));
            request.getBuild()
                    .getChunksList()
                    .forEach(chunk -> request.addItemsBuilder().setView(ChunkStore.toWholeView(chunk.getId())));
            firstIndex += loader.processWindow(request.build(), this::readItems).getResultsCount();
        }
        return requestCount;
    }

    private ProcessChunksResponse readItems(ProcessChunksRequest window) {
        assertThat(window.getItemsList()).isNotEmpty();
        ProcessChunksResponse.Builder response = ProcessChunksResponse.newBuilder();
        for (ChunkItem item : window.getItemsList()) {
            assertThat(store.readChunk(
                            item.getView(), chunk -> chunk.getValues().readValues(0, 1)[0]))
                    .contains(Math.PI + item.getView().getId().getVersion());
            response.addResultsBuilder();
        }
        return response.build();
    }

    /** A chunk's version is its index. Its values are that plus pi, which is not packed as a decimal. */
    private static BuildChunksRequest createBuild(int tableId, int firstIndex, int endIndex) {
        BuildChunksRequest.Builder request = BuildChunksRequest.newBuilder();
        for (int index = firstIndex; index < endIndex; index++) {
            request.addChunksBuilder()
                    .setStoredRowCount(CHUNK_ROW_COUNT)
                    .getIdBuilder()
                    .setTableId(tableId)
                    .setVersion(index);
        }
        return request.build();
    }

    private BuildChunksResponse buildChunks(BuildChunksRequest request) {
        BuildChunksResponse.Builder response = BuildChunksResponse.newBuilder();
        for (PlannedChunk chunk : request.getChunksList()) {
            if (!store.containsChunk(chunk.getId())) {
                double[] values = new double[CHUNK_ROW_COUNT];
                Arrays.fill(values, Math.PI + chunk.getId().getVersion());
                store.addChunk(
                        chunk.getId(),
                        new Readings(LongStream.range(0, CHUNK_ROW_COUNT).toArray(), values, CHUNK_ROW_COUNT));
                builtCount.incrementAndGet();
            }
            response.addFetchedByteCounts(0);
        }
        return response.build();
    }
}
