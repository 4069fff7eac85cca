package io.arimadb.worker.block;

import static io.arimadb.worker.block.BlockServers.createTarget;
import static io.arimadb.worker.block.TestBlocks.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockPart;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.WriteStatus;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Worker 0 has a pool of three and a half blocks, and a disk that writes one block for each permit. */
class BlockReceiverTest {
    private static final BlockId ID = new BlockId(1, 0);
    private static final EncodedBlock BLOCK = BlockEncoder.encode(ID, createRows(200_000, Math::sqrt), 0);
    private static final int BLOCK_BYTES = BLOCK.bytes().length;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final BlockServers servers = new BlockServers();
    private final MemoryBudget budget = new MemoryBudget(14L * BLOCK_BYTES);
    private final List<byte[]> receivedBlocks = new CopyOnWriteArrayList<>();
    private final Semaphore diskPermits = new Semaphore(0);
    private BlockReceiver receiver;
    private volatile Duration leaseTimeout = TIMEOUT;

    @AfterEach
    void stopWorkers() {
        diskPermits.release(100);
        servers.close();
    }

    @Test
    void blocksOfManySendersFillButNeverExceedThePool(@TempDir Path directory) {
        startReceiver(TIMEOUT);
        servers.startWorker(directory.resolve("replica"), 0);
        servers.startWorker(directory.resolve("spare"), 0);
        FutureTask<List<WrittenBlock>> writes = new FutureTask<>(() -> TaskGroup.mapConcurrently(
                Collections.nCopies(10, createTarget(ID, List.of(0))),
                target -> servers.createSeparateWriter().write(BLOCK, target)));

        Thread.startVirtualThread(writes);

        await().atMost(TIMEOUT).until(() -> receivedBlocks.size() >= 3);
        // A small block bypasses the full pool, and a spare takes a large one.
        servers.createWriter().write(createRows(4, Math::sqrt), 0, createTarget(ID, List.of(0)));
        assertThat(servers.createWriter()
                        .write(BLOCK, createTarget(ID, List.of(1, 0), 2))
                        .getReplicaWorkerIdsList())
                .containsExactly(1, 2);
        assertThat(receivedBlocks).hasSize(3);
        assertThat(budget.getReservedBytes()).isEqualTo(3L * BLOCK_BYTES);
        diskPermits.release(11);
        assertThat(Blocking.await(writes)).hasSize(10);
        assertThat(receivedBlocks).allSatisfy(bytes -> assertThat(bytes).isEqualTo(BLOCK.bytes()));
    }

    @Test
    void reservationOfAPausedSenderExpires() throws Exception {
        startReceiver(Duration.ofSeconds(1));
        diskPermits.release();
        var pausedCall = requestReservation(4 * BLOCK_BYTES);
        assertThat(pausedCall.read().getState()).isEqualTo(WriteStatus.State.RESERVED);
        // Applies only to later reservations.
        leaseTimeout = TIMEOUT;
        pausedCall.write(BlockPart.newBuilder()
                .setData(ByteString.copyFrom(BLOCK.bytes()))
                .build());

        servers.createWriter().write(BLOCK, createTarget(ID, List.of(0)));

        assertThat(pausedCall.read().getState()).isEqualTo(WriteStatus.State.EXPIRED);
        assertThat(receivedBlocks).containsExactly(BLOCK.bytes());
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void canceledCallReleasesItsReservationAtOnce() throws Exception {
        startReceiver(Duration.ofHours(1));
        diskPermits.release();
        var canceledCall = requestReservation(4 * BLOCK_BYTES);
        assertThat(canceledCall.read().getState()).isEqualTo(WriteStatus.State.RESERVED);

        canceledCall.cancel("the sender has exited", null);

        servers.createWriter().write(BLOCK, createTarget(ID, List.of(0)));
        assertThat(receivedBlocks).containsExactly(BLOCK.bytes());
    }

    @Test
    void queuedCallIsToldOfAnEarlierWrite() throws Exception {
        startReceiver(TIMEOUT);
        Thread.startVirtualThread(new FutureTask<>(
                () -> servers.createWriter().write(BLOCK, createTarget(ID, List.of(0)))));
        await().atMost(TIMEOUT).until(() -> receivedBlocks.size() == 1);
        var queuedCall = requestReservation(4 * BLOCK_BYTES);
        await().atMost(TIMEOUT).until(() -> receiver.getQueuedCount() == 1);

        diskPermits.release();

        assertThat(queuedCall.read().getState()).isEqualTo(WriteStatus.State.QUEUE_ADVANCED);
        assertThat(queuedCall.read().getState()).isEqualTo(WriteStatus.State.RESERVED);
    }

    private BlockingClientCall<BlockPart, WriteStatus> requestReservation(int byteCount) throws Exception {
        var call = BlockServiceGrpc.newBlockingV2Stub(servers.createStub(0).getChannel())
                .withDeadlineAfter(TIMEOUT.multipliedBy(2))
                .streamBlock();
        call.write(BlockPart.newBuilder().setByteCount(byteCount).build());
        return call;
    }

    private void startReceiver(Duration initialLeaseTimeout) {
        leaseTimeout = initialLeaseTimeout;
        receiver = new BlockReceiver(budget, () -> leaseTimeout, (bytes, _) -> {
            receivedBlocks.add(bytes);
            diskPermits.acquireUninterruptibly();
        });
        servers.startServer(new BlockServiceGrpc.BlockServiceImplBase() {
            @Override
            public void writeBlock(BlockData request, StreamObserver<Acknowledgement> observer) {
                RpcCalls.respond(observer, Acknowledgement::getDefaultInstance);
            }

            @Override
            public StreamObserver<BlockPart> streamBlock(StreamObserver<WriteStatus> observer) {
                return receiver.startCall(observer);
            }
        });
    }
}
