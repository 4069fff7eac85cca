package io.arimadb.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockPart;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.WriteStatus;
import io.arimadb.rpc.proto.WriteStatus.State;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.grpc.Deadline;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test answers for the worker. */
@Timeout(120)
class BlockSenderTest {
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
    private static final int BLOCK_BYTES = 100_000;

    private final BlockingQueue<ReceivedPart> receivedParts = new LinkedBlockingQueue<>();
    private final ManualTicker ticker = new ManualTicker();
    private final BlockSender sender = new BlockSender(ticker);
    private final TaskGroup<Boolean> writes = new TaskGroup<>();
    private final RpcChannels channels = new RpcChannels(null);
    private final RpcServer server =
            RpcServer.start("127.0.0.1", 0, null, List.of(new BlockServiceGrpc.BlockServiceImplBase() {
                @Override
                public StreamObserver<BlockPart> streamBlock(StreamObserver<WriteStatus> observer) {
                    return new StreamObserver<>() {
                        @Override
                        public void onNext(BlockPart part) {
                            receivedParts.add(new ReceivedPart(part, observer));
                        }

                        @Override
                        public void onError(Throwable failure) {}

                        @Override
                        public void onCompleted() {}
                    };
                }
            }));

    private record ReceivedPart(BlockPart part, StreamObserver<WriteStatus> observer) {
        void sendState(State state) {
            observer.onNext(WriteStatus.newBuilder().setState(state).build());
            if (state == State.DURABLE || state == State.EXPIRED) {
                observer.onCompleted();
            }
        }
    }

    /** A write waits in real time for as long as remains on this ticker. */
    private static final class ManualTicker extends Deadline.Ticker {
        final AtomicLong nanos = new AtomicLong();
        final Set<Thread> readingThreads = ConcurrentHashMap.newKeySet();

        @Override
        public long nanoTime() {
            long nowNanos = nanos.get();
            readingThreads.add(Thread.currentThread());
            return nowNanos;
        }
    }

    @AfterEach
    void stopServer() {
        writes.close();
        channels.close();
        server.close();
    }

    @Test
    void progressRestartsTheTimeoutsOfAllQueuedBlocks() throws Exception {
        ticker.readingThreads.clear();
        for (int index = 0; index < 3; index++) {
            startWrite(BLOCK_BYTES, LONG_TIMEOUT);
        }
        await().forever().until(() -> ticker.readingThreads.size() == 3);
        ReceivedPart firstHeader = receivedParts.take();
        for (int reportIndex = 0; reportIndex < 20; reportIndex++) {
            ticker.nanos.addAndGet(LONG_TIMEOUT.dividedBy(2).toNanos());
            firstHeader.sendState(State.QUEUE_ADVANCED);
            await().forever()
                    .until(() ->
                            sender.getProgressDeadline().timeRemaining(TimeUnit.NANOSECONDS) == LONG_TIMEOUT.toNanos());
        }
        // Neither data nor a second header precedes the first reservation.
        assertThat(receivedParts).isEmpty();

        firstHeader.sendState(State.RESERVED);
        answerParts(5, State.DURABLE);

        for (int index = 0; index < 3; index++) {
            assertThat(Blocking.await(writes.takeFinished())).isTrue();
        }
    }

    @Test
    void failureDoesNotExtendTheTimeoutOfAQueuedBlock() throws Exception {
        startWrite(BLOCK_BYTES, LONG_TIMEOUT);
        ReceivedPart header = receivedParts.take();
        startWrite(BLOCK_BYTES, Duration.ofMillis(100));

        header.observer.onError(RpcCalls.toStatusException(new IOException("the disk has failed")));

        for (int index = 0; index < 2; index++) {
            assertThat(writes.takeFinished().exceptionNow())
                    .extracting("code")
                    .isIn(ErrorCode.IO_ERROR, ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void successfulWriteWaitsForTheEndOfItsCall() throws Exception {
        startWrite(BLOCK_BYTES, LONG_TIMEOUT);
        receivedParts.take().sendState(State.RESERVED);
        StreamObserver<WriteStatus> observer = receivedParts.take().observer;

        observer.onNext(WriteStatus.newBuilder().setState(State.DURABLE).build());

        assertThat(writes.pollFinished(Duration.ofMillis(300))).isNull();
        observer.onCompleted();
        assertThat(Blocking.await(writes.takeFinished())).isTrue();
    }

    @Test
    void unansweredWriteTimesOut() {
        startWrite(BLOCK_BYTES, Duration.ofMillis(100));

        assertThat(writes.takeFinished().exceptionNow())
                .isInstanceOf(NoResponseException.class)
                .hasMessageContaining("no progress for 100 ms");
    }

    @Test
    void blockIsSentAgainAfterItsReservationExpires() throws Exception {
        startWrite(BLOCK_BYTES, LONG_TIMEOUT);

        answerParts(2, State.EXPIRED);
        answerParts(2, State.DURABLE);

        assertThat(Blocking.await(writes.takeFinished())).isTrue();
    }

    @Test
    void writeFailsAfterThreeExpiredReservations() throws Exception {
        startWrite(BLOCK_BYTES, LONG_TIMEOUT);

        answerParts(6, State.EXPIRED);

        assertThat(writes.takeFinished().exceptionNow()).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }

    @Test
    void blockThatNoMessageCouldReturnIsRefused() {
        startWrite(Transport.MAX_MESSAGE_BYTES, LONG_TIMEOUT);

        assertThatThrownBy(() -> Blocking.await(writes.takeFinished()))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    /** A call has a header, which is granted, and one part of data, which gets {@code lastState}. */
    private void answerParts(int partCount, State lastState) throws InterruptedException {
        for (int index = 0; index < partCount; index++) {
            ReceivedPart received = receivedParts.take();
            received.sendState(received.part.getData().isEmpty() ? State.RESERVED : lastState);
        }
    }

    private void startWrite(int byteCount, Duration timeout) {
        BlockData block = BlockData.newBuilder()
                .setData(ByteString.copyFrom(new byte[byteCount]))
                .build();
        writes.start(() -> {
            sender.writeBlock(channels.getChannel(new NodeAddress("127.0.0.1", server.getPort())), block, timeout);
            return true;
        });
    }
}
