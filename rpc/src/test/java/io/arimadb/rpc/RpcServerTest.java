package io.arimadb.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.Blocking;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockServiceGrpc;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RpcServerTest {
    private static final String HOST = "127.0.0.1";

    private final CompletableFuture<Thread> writerThread = new CompletableFuture<>();
    private final CompletableFuture<Acknowledgement> writeResult = new CompletableFuture<>();

    @AutoClose
    private final RpcServer server =
            RpcServer.start(HOST, 0, null, List.of(new BlockServiceGrpc.BlockServiceImplBase() {
                @Override
                public void writeBlock(BlockData request, StreamObserver<Acknowledgement> observer) {
                    writerThread.complete(Thread.currentThread());
                    RpcCalls.respond(observer, writeResult::get);
                }

                @Override
                public void readBlock(BlockIdMessage request, StreamObserver<BlockData> observer) {
                    if (request.getSequence() > 0) {
                        throw new IllegalStateException("a planted failure");
                    }
                    RpcCalls.respond(observer, BlockData::getDefaultInstance);
                }
            }));

    private final NodeAddress address = new NodeAddress(HOST, server.getPort());

    @AutoClose
    private final RpcChannels channels = new RpcChannels(null);

    @Test
    void handlerThatThrowsFailsItsCall() {
        assertThatThrownBy(() -> BlockServiceGrpc.newBlockingStub(getChannel())
                        .readBlock(BlockIdMessage.newBuilder().setSequence(1).build()))
                .hasMessageContaining("a planted failure");
    }

    @Test
    void callerThatAnswersNoPingIsDisconnected() throws IOException {
        try (RpcServer pinging = RpcServer.startWithKeepAlive(HOST, 0, null, List.of(), Duration.ofMillis(100));
                Socket caller = new Socket(HOST, pinging.getPort())) {
            caller.setSoTimeout(60_000);
            // The connection preface of HTTP/2, and an empty SETTINGS frame.
            caller.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
            caller.getOutputStream().write(new byte[] {0, 0, 0, 4, 0, 0, 0, 0, 0});

            assertThat(caller.getInputStream().readAllBytes()).isNotEmpty();
        }
    }

    @Test
    void drainRefusesNewCallsAndAwaitsRunningOnes() {
        Future<Acknowledgement> write =
                BlockServiceGrpc.newFutureStub(getChannel()).writeBlock(BlockData.getDefaultInstance());
        assertThat(writerThread.join().isVirtual()).isTrue();

        Future<?> drain =
                CompletableFuture.runAsync(() -> server.drainCalls(Duration.ofDays(1)), Thread::startVirtualThread);
        while (acceptsCall()) {
            Thread.yield();
        }
        assertThat(drain).isNotDone();
        writeResult.complete(Acknowledgement.getDefaultInstance());

        assertThat(Blocking.await(write)).isNotNull();
        Blocking.await(drain);
    }

    private boolean acceptsCall() {
        try {
            var _ = BlockServiceGrpc.newBlockingStub(getChannel()).readBlock(BlockIdMessage.getDefaultInstance());
            return true;
        } catch (StatusRuntimeException _) {
            return false;
        }
    }

    private Channel getChannel() {
        return channels.getChannel(address);
    }
}
