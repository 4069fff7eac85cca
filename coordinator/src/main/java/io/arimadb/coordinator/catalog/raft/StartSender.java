package io.arimadb.coordinator.catalog.raft;

import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.rpc.proto.CoordinatorSetServiceGrpc;
import io.arimadb.rpc.proto.StartPart;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the state with which a generation starts to the {@link StartReceiver} of one new coordinator. Not thread-safe. */
final class StartSender implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartSender.class);
    private static final int PART_BYTES = 1 << 18;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Channel channel;
    private final int senderId;
    private @Nullable Future<?> transfer;

    StartSender(Channel channel, int senderId) {
        this.channel = channel;
        this.senderId = senderId;
    }

    /** Returns whether the receiver has synced {@code state}, and otherwise starts or repeats the transfer. It does not block. */
    boolean pollTransfer(CatalogState state) {
        if (transfer == null || transfer.state() == Future.State.FAILED) {
            FutureTask<Boolean> task = new FutureTask<>(() -> sendState(state));
            Thread.ofPlatform().daemon().name("catalog-start").start(task);
            transfer = task;
        }
        return transfer.state() == Future.State.SUCCESS;
    }

    @Override
    public void close() {
        if (transfer != null) {
            transfer.cancel(true);
        }
    }

    private boolean sendState(CatalogState state) throws IOException {
        StartPart.Builder part = StartPart.newBuilder()
                .setSenderId(senderId)
                .setStart(state.getLineage().position());
        OutputStream parts = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                sendPart(
                        part.setData(ByteString.copyFrom(bytes, offset, length)).build());
                part.setOffset(part.getOffset() + length);
            }
        };
        try {
            SnapshotFiles.getWriteFormat(state)
                    .writeContent(
                            new BufferedOutputStream(parts, PART_BYTES), sink -> CatalogCodec.encodeParts(state, sink));
            sendPart(part.clearData().setIsLast(true).build());
            return true;
        } catch (StatusRuntimeException e) {
            LOGGER.debug("Cannot send the catalog to a new coordinator: {}", e.getMessage());
            Blocking.sleep(RETRY_DELAY);
            throw e;
        }
    }

    private void sendPart(StartPart part) {
        var _ = CoordinatorSetServiceGrpc.newBlockingStub(channel)
                .withWaitForReady()
                .withDeadlineAfter(RaftSettings.VOTE_TIMEOUT.plus(
                        RaftSettings.getTransferTime(part.getData().size())))
                .storeStart(part);
    }
}
