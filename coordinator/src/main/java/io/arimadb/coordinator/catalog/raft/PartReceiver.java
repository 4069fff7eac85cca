package io.arimadb.coordinator.catalog.raft;

import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.PartReply;
import io.arimadb.rpc.proto.RatisMessage;
import io.arimadb.rpc.proto.RequestPart;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import org.apache.ratis.util.function.CheckedFunction;

/** Joins the parts of a {@link PartSender}. It keeps the latest payload, so that a repeated request resumes where the last attempt ended. */
final class PartReceiver {
    private final CheckedFunction<RatisMessage, RatisMessage, IOException> appendHandler;
    private final CheckedFunction<RatisMessage, RatisMessage, IOException> snapshotHandler;
    private ByteString payloadHash = ByteString.EMPTY;
    private ByteString payloadPrefix = ByteString.EMPTY;

    PartReceiver(
            CheckedFunction<RatisMessage, RatisMessage, IOException> appendHandler,
            CheckedFunction<RatisMessage, RatisMessage, IOException> snapshotHandler) {
        this.appendHandler = appendHandler;
        this.snapshotHandler = snapshotHandler;
    }

    StreamObserver<RequestPart> openStream(StreamObserver<PartReply> replies) {
        return new PartStream(replies);
    }

    /** Returns the prefix of the payload that has arrived. */
    private synchronized ByteString addPart(ByteString hash, RequestPart part) {
        if (part.hasHeader() && !hash.equals(payloadHash)) {
            payloadHash = hash;
            payloadPrefix = ByteString.EMPTY;
        }
        int knownBytes = payloadPrefix.size() - part.getOffset();
        if (!hash.equals(payloadHash) || knownBytes < 0) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "another request has replaced that of the part at offset %d".formatted(part.getOffset()));
        }
        payloadPrefix = payloadPrefix.concat(
                part.getData().substring(Math.min(knownBytes, part.getData().size())));
        return payloadPrefix;
    }

    private final class PartStream implements StreamObserver<RequestPart> {
        private final StreamObserver<PartReply> replies;
        private RequestPart.Header header = RequestPart.Header.getDefaultInstance();
        private boolean hasEnded;

        PartStream(StreamObserver<PartReply> replies) {
            this.replies = replies;
        }

        @Override
        public void onNext(RequestPart part) {
            if (hasEnded) {
                return;
            }
            try {
                handlePart(part);
            } catch (IOException | RuntimeException e) {
                hasEnded = true;
                replies.onError(RpcCalls.toStatusException(e));
            }
        }

        @Override
        public void onError(Throwable cause) {
            hasEnded = true;
        }

        @Override
        public void onCompleted() {}

        private void handlePart(RequestPart part) throws IOException {
            if (part.hasHeader()) {
                header = part.getHeader();
            }
            var _ = appendHandler.apply(header.getKeepalive());
            ByteString payload = addPart(header.getPayloadHash(), part);
            replies.onNext(
                    PartReply.newBuilder().setReceivedBytes(payload.size()).build());
            if (payload.size() == header.getPayloadBytes()) {
                RatisMessage request = header.getRequest().toBuilder()
                        .setContent(header.getRequest().getContent().concat(payload))
                        .build();
                RatisMessage reply = (header.getIsSnapshot() ? snapshotHandler : appendHandler).apply(request);
                hasEnded = true;
                replies.onNext(PartReply.newBuilder().setReply(reply).build());
                replies.onCompleted();
            }
        }
    }
}
