package io.arimadb.coordinator.catalog.raft;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.SettableFuture;
import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.PartReply;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.arimadb.rpc.proto.RatisMessage;
import io.arimadb.rpc.proto.RequestPart;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sends one large request to a {@link PartReceiver}. Both ends hear from each other after every part, so a slow link causes no election. See
 * journal/bugs/catalog/catch-up-on-slow-links.md.
 */
final class PartSender implements StreamObserver<PartReply> {
    private final RequestPart.Header header;
    private final ByteString payload;
    private final TransferWindow window;
    private final Runnable acknowledgementListener;
    private final SettableFuture<RatisMessage> result = SettableFuture.create();
    private @Nullable StreamObserver<RequestPart> parts;
    private int pendingPartCount;
    private int burstBytes;
    private long burstStartNanos;

    PartSender(
            RequestPart.Header.Builder header,
            ByteString payload,
            TransferWindow window,
            Runnable acknowledgementListener) {
        this.header = header.setPayloadBytes(payload.size())
                .setPayloadHash(ByteString.copyFrom(Hashing.sha256()
                        .hashBytes(payload.asReadOnlyByteBuffer())
                        .asBytes()))
                .build();
        this.payload = payload;
        this.window = window;
        this.acknowledgementListener = acknowledgementListener;
    }

    /** Returns the reply to the whole request. Canceling it ends the stream. */
    synchronized ListenableFuture<RatisMessage> sendRequest(RaftServiceGrpc.RaftServiceStub stub) {
        StreamObserver<RequestPart> stream = stub.sendParts(this);
        parts = stream;
        sendBurst(0);
        result.addListener(() -> closeStream(stream), MoreExecutors.directExecutor());
        return result;
    }

    @Override
    public void onNext(PartReply reply) {
        if (reply.hasReply()) {
            result.set(reply.getReply());
        } else {
            // A follower that keeps refusing the whole request must not count as responsive.
            if (reply.getReceivedBytes() < payload.size()) {
                acknowledgementListener.run();
            }
            recordAcknowledgement(reply.getReceivedBytes());
        }
    }

    @Override
    public void onError(Throwable cause) {
        result.setException(cause);
    }

    @Override
    public void onCompleted() {
        onError(Status.UNAVAILABLE
                .withDescription("the follower ended the stream without a reply")
                .asException());
    }

    private synchronized void recordAcknowledgement(int receivedBytes) {
        if (--pendingPartCount == 0) {
            window.recordBurst(burstBytes, System.nanoTime() - burstStartNanos);
            sendBurst(receivedBytes);
        }
    }

    private void sendBurst(int startOffset) {
        burstStartNanos = System.nanoTime();
        burstBytes = Math.min(window.getByteCount(), payload.size() - startOffset);
        int endOffset = startOffset + burstBytes;
        pendingPartCount = Math.ceilDiv(burstBytes, RaftSettings.PART_BYTES);
        for (int offset = startOffset; offset < endOffset && parts != null; offset += RaftSettings.PART_BYTES) {
            RequestPart.Builder part = RequestPart.newBuilder()
                    .setOffset(offset)
                    .setData(payload.substring(offset, Math.min(endOffset, offset + RaftSettings.PART_BYTES)));
            parts.onNext((offset == 0 ? part.setHeader(header) : part).build());
        }
    }

    private synchronized void closeStream(StreamObserver<RequestPart> stream) {
        parts = null;
        if (result.state() == Future.State.SUCCESS) {
            stream.onCompleted();
        } else {
            window.recordFailure();
            stream.onError(Status.CANCELLED.asException());
        }
    }
}
