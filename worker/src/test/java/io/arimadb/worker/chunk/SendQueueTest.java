package io.arimadb.worker.chunk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.RpcServer;
import io.arimadb.rpc.WorkerDirectory;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockEncoder;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    private static final int ROW_COUNT = 200_000;
    private static final int REQUEST_COUNT = 6;

    private final MemoryBudget budget = new MemoryBudget(32 << 20);
    private final AtomicInteger readerCount = new AtomicInteger();
    private final AtomicInteger maxReaderCount = new AtomicInteger();

    @Test
    void responsesThatDoNotFitTogetherAreBuiltOneAtATime() {
        Block block = createSlowBlock();
        FetchRowsRequest request = FetchRowsRequest.newBuilder()
                .addColumnIndexes(1)
                .addRanges(BlockMessages.toMessage(KeyRange.ALL))
                .addBlocks(BlockRun.newBuilder().addSequences(0))
                .build();
        try (FairExecutor executor = new FairExecutor("compute", REQUEST_COUNT);
                RpcChannels channels = new RpcChannels(null);
                ChunkStore chunks = new ChunkStore(1 << 20)) {
            WorkerDirectory workers = new WorkerDirectory(channels);
            ChunkService service = new ChunkService(chunks, _ -> block, _ -> {}, workers, executor, budget);
            try (RpcServer server = RpcServer.start("localhost", 0, null, List.of(service))) {
                workers.update(Map.of(0, new NodeAddress("localhost", server.getPort())));

                List<FetchRowsResponse> responses = TaskGroup.mapConcurrently(
                        Collections.nCopies(REQUEST_COUNT, request),
                        copy -> new ChunkClient(workers).call(0, stub -> stub.fetchRows(copy)));

                assertThat(responses).containsOnly(responses.getFirst());
                assertThat(responses.getFirst().getSerializedSize()).isGreaterThan(6 * ROW_COUNT);
                assertThat(maxReaderCount).hasValue(1);
            }
        }
    }

    @Test
    void receiverThatDoesNotReadBlocksNoOtherResponse() {
        SendQueue queue = new SendQueue(budget, Duration.ofMillis(10));
        SendQueue.Slot stalled = queue.openSlot("sort", "paused");
        stalled.reserveBytes(40 << 20);
        stalled.startSending(40 << 20);

        try (SendQueue.Slot next = queue.openSlot("sort", "running")) {
            next.reserveBytes(40 << 20);

            assertThat(stalled.getByteCount()).isZero();
        }
    }

    @Test
    void pausedReceiverGetsNoFurtherResponseUntilItReads() {
        SendQueue queue = new SendQueue(budget, Duration.ofMillis(10));
        SendQueue.Slot overdue = startResponse(queue, "paused");
        Future<SendQueue.Slot> next = Futures.submit(() -> startResponse(queue, "paused"), Thread::startVirtualThread);

        for (int index = 0; index < 3; index++) {
            startResponse(queue, "running").close();
        }

        assertThat(Blocking.waitUntilDone(next, Duration.ofMillis(500))).isFalse();
        overdue.close();
        Blocking.await(next).close();
    }

    @Test
    void overdueResponsesBeyondTheSecondPoolStayInTheQueue() {
        SendQueue queue = new SendQueue(budget, Duration.ofMillis(10));
        SendQueue.Slot moved = startResponse(queue, "first");
        startResponse(queue, "second");
        Future<SendQueue.Slot> next = Futures.submit(() -> startResponse(queue, "third"), Thread::startVirtualThread);

        assertThat(Blocking.waitUntilDone(next, Duration.ofMillis(500))).isFalse();
        moved.close();
        Blocking.await(next).close();
    }

    @Test
    void responseBeyondTheQueueIsChargedInFullOrRefused() {
        try (SendQueue.Slot slot = new SendQueue(budget, Duration.ofMinutes(1)).openSlot("sort", "receiver")) {
            slot.reserveBytes(20 << 20);

            assertThat(slot.getByteCount()).isEqualTo(20 << 20);
            assertThatThrownBy(() -> slot.reserveBytes(49 << 20))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
        }
    }

    /** The queue and the second pool each have room for one such response. */
    private static SendQueue.Slot startResponse(SendQueue queue, String receiver) {
        SendQueue.Slot slot = queue.openSlot("sort", receiver);
        slot.reserveBytes(5 << 20);
        slot.startSending(5 << 20);
        return slot;
    }

    /** Returns a block of incompressible values that counts its concurrent readers. */
    private Block createSlowBlock() {
        RowBatch.Builder rows = RowBatch.builder(List.of(ColumnType.BIGINT, ColumnType.DOUBLE_PRECISION));
        SplittableRandom random = new SplittableRandom(1);
        for (int key = 0; key < ROW_COUNT; key++) {
            rows.appendLong(0, key);
            rows.appendDouble(1, random.nextGaussian());
            rows.endRow();
        }
        byte[] bytes = BlockEncoder.encode(new BlockId(0, 0), rows.build(), 0).bytes();
        return new Block(
                MemorySegment.ofArray(bytes),
                (offset, target, count) -> {
                    maxReaderCount.accumulateAndGet(readerCount.incrementAndGet(), Math::max);
                    Blocking.sleep(Duration.ofMillis(offset % 16 == 0 ? 1 : 0));
                    System.arraycopy(bytes, offset, target, 0, count);
                    readerCount.decrementAndGet();
                },
                _ -> {});
    }
}
