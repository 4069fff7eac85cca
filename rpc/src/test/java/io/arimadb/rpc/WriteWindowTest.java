package io.arimadb.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.arimadb.rpc.proto.WriteBlockResponse;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two blocks queue behind the first one that a process sends to a worker. */
class WriteWindowTest {
    private static final Duration WRITE_TIMEOUT = Duration.ofHours(1);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final BlockData BLOCK = BlockData.newBuilder()
            .setData(ByteString.copyFrom(new byte[100_000]))
            .build();

    private final List<StreamObserver<WriteBlockResponse>> observers = new CopyOnWriteArrayList<>();
    private final List<Deadline> deadlines = new CopyOnWriteArrayList<>();
    private final RpcChannels channels = new RpcChannels(null);
    private final RpcServer server =
            RpcServer.start("127.0.0.1", 0, null, List.of(new BlockServiceGrpc.BlockServiceImplBase() {
                @Override
                public void writeBlock(BlockData request, StreamObserver<WriteBlockResponse> observer) {
                    observers.add(observer);
                }
            }));
    private Deadline deadlineBeforeReply;

    @BeforeEach
    void startWrites() {
        var stub = BlockServiceGrpc.newBlockingStub(channels.getChannel(new NodeAddress("127.0.0.1", server.getPort())))
                .withInterceptors(new ClientInterceptor() {
                    @Override
                    public <Q, R> ClientCall<Q, R> interceptCall(
                            MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                        deadlines.add(options.getDeadline());
                        return next.newCall(method, options);
                    }
                });
        WriteWindow window = new WriteWindow();
        for (int index = 0; index < 3; index++) {
            Thread thread = Thread.startVirtualThread(
                    new FutureTask<>(() -> window.writeBlock(stub, BLOCK, WRITE_TIMEOUT), true));
            await().atMost(TIMEOUT).until(() -> observers.size() == 1 && thread.getState() == Thread.State.WAITING);
        }
        deadlineBeforeReply = Deadline.after(WRITE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    @AfterEach
    void stopServer() {
        channels.close();
        server.close();
    }

    @Test
    void replyOpensTheWindowAndRestartsTheTimeoutsOfQueuedBlocks() {
        RpcCalls.respond(observers.getFirst(), WriteBlockResponse.newBuilder().setWindowBytes(200_000)::build);

        await().atMost(TIMEOUT).until(() -> observers.size() == 3);
        assertThat(deadlines.subList(1, 3)).allMatch(deadlineBeforeReply::isBefore);
    }

    @Test
    void failureDoesNotExtendTheTimeoutOfAQueuedBlock() {
        observers.getFirst().onError(Status.DEADLINE_EXCEEDED.asException());

        await().atMost(TIMEOUT).until(() -> observers.size() == 2);
        assertThat(deadlines).hasSize(2).noneMatch(deadlineBeforeReply::isBefore);
    }
}
