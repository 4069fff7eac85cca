package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.arimadb.common.Blocking;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.chunk.TaskMessages;
import io.arimadb.rpc.proto.ChunkItem;
import io.arimadb.rpc.proto.ChunkItemResult;
import io.arimadb.rpc.proto.ChunkServiceGrpc;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Worker 0 relays requests to workers 1 and 2, which return the keys that a request asks for. */
class RequestRelayTest {
    private static final int ROW_COUNT = 16_384;
    private static final ChunkTask TASK = RecurrenceTask.of(
                    new Recurrence(
                            Order.parse("(1,0,0)(0,0,1)[288]"), new double[] {0.5, 0.3}, DerivativeOrder.HESSIAN),
                    1000,
                    RecurrenceTask.Seeding.LANES)
            .withOutput(RecurrenceTask.Output.END_STATE);
    private static final long RESULT_BYTES = TASK.estimateSize(1, ROW_COUNT).outputBytes();

    private final MemoryBudget budget = new MemoryBudget(1000 * RESULT_BYTES);
    private final List<Long> reservedBytesAtCalls = new CopyOnWriteArrayList<>();
    private final FairExecutor executor = new FairExecutor("compute", 1);
    private final RpcChannels channels = new RpcChannels(null);
    private final ChunkStore chunks = new ChunkStore(1 << 20);
    private final WorkerDirectory workers = new WorkerDirectory(channels);
    private final RpcServer relay = RpcServer.start(
            "127.0.0.1", 0, null, List.of(new ChunkService(chunks, _ -> null, _ -> {}, workers, executor, budget)));
    private final RpcServer member =
            RpcServer.start("127.0.0.1", 0, null, List.of(new ChunkServiceGrpc.ChunkServiceImplBase() {
                @Override
                public void processChunks(
                        ProcessChunksRequest request, StreamObserver<ProcessChunksResponse> observer) {
                    reservedBytesAtCalls.add(budget.getReservedBytes());
                    List<Long> keys = Collections.nCopies(
                            request.getItems(0).getReadKeys().getCount(), Long.MAX_VALUE);
                    RpcCalls.respond(
                            observer,
                            ProcessChunksResponse.newBuilder()
                                    .addResults(ChunkItemResult.newBuilder().addAllKeys(keys))::build);
                }
            }));

    @BeforeEach
    void registerWorkers() {
        workers.update(Maps.transformValues(
                Map.of(0, relay, 1, member, 2, member), server -> new NodeAddress("127.0.0.1", server.getPort())));
    }

    @AfterEach
    void stopWorkers() {
        channels.close();
        relay.close();
        member.close();
        chunks.close();
        executor.close();
    }

    @Test
    void resultsAreReservedBeforeTheCallsStartAndReleasedAfterTheResponse() {
        assertThat(relayRequests(createPass(10))).containsExactlyInAnyOrder(1, 2);

        assertThat(reservedBytesAtCalls).hasSize(2).allMatch(byteCount -> byteCount >= 2 * 10 * RESULT_BYTES);
        await().atMost(Duration.ofMinutes(1)).until(() -> budget.getReservedBytes() == 0);
    }

    @Test
    void groupWhoseResultsDoNotFitIsRefusedWithoutACall() {
        assertThatThrownBy(() -> relayRequests(createPass(100))).hasMessageContaining("a relay has no memory");

        assertThat(reservedBytesAtCalls).isEmpty();
    }

    @Test
    void responseThatExceedsItsEstimateAndTheMemoryIsLeftToADirectCall() {
        RelayRequest.Builder request = RelayRequest.newBuilder();
        Map.of(1, 1, 2, (int) budget.getMaxStepBytes() / Long.BYTES).forEach((workerId, keyCount) -> {
            ProcessChunksRequest.Builder read = ProcessChunksRequest.newBuilder();
            read.addItemsBuilder().getReadKeysBuilder().setCount(keyCount);
            request.putRequests(workerId, read.build());
        });

        assertThat(relayRequests(request.build())).containsExactly(1);
    }

    private static RelayRequest createPass(int chunkCount) {
        ProcessChunksRequest request = ProcessChunksRequest.newBuilder()
                .setMaxChunkRowCount(ROW_COUNT)
                .addAllItems(Collections.nCopies(chunkCount, ChunkItem.getDefaultInstance()))
                .build();
        return RelayRequest.newBuilder()
                .addTasks(TaskMessages.toMessage(TASK))
                .putAllRequests(Map.of(1, request, 2, request))
                .build();
    }

    /** Returns the workers whose responses arrived. */
    private Set<Integer> relayRequests(RelayRequest request) {
        Set<Integer> workerIds = ConcurrentHashMap.newKeySet();
        Blocking.await(new ChunkClient(workers)
                .startRelay(
                        0,
                        request,
                        response -> workerIds.addAll(response.getResponsesMap().keySet())));
        return workerIds;
    }
}
