package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.PeerClient;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.arimadb.rpc.proto.RatisMessage;
import io.arimadb.rpc.proto.RequestPart;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Sends Ratis's requests to one peer, the large ones in parts. It outlasts terms, so that it keeps what it has learned about the link. */
final class RequestSender {
    /** One part and its header. */
    private static final int MAX_UNSPLIT_BYTES = RaftSettings.PART_BYTES + 1024;

    /** Each request costs the follower two fsyncs, so it has this many bytes of entries even while the window is smaller. */
    private static final int MIN_BATCH_BYTES = 256 << 10;

    private final PeerClient peers;
    private final int peerId;
    private final DiskHistoryStore history;
    private final TransferWindow window = new TransferWindow();
    private final SnapshotProgress snapshotProgress = new SnapshotProgress(System::nanoTime);

    RequestSender(PeerClient peers, int peerId, DiskHistoryStore history) {
        this.peers = peers;
        this.peerId = peerId;
        this.history = history;
    }

    SnapshotProgress getSnapshotProgress() {
        return snapshotProgress;
    }

    /** Keeps the first entries, at least one, that suit the link. Ratis continues from the next index in the follower's reply. */
    AppendEntriesRequestProto limitEntries(AppendEntriesRequestProto request) {
        long remainingBytes = Math.max(MIN_BATCH_BYTES, window.getByteCount());
        for (int index = 0; index < request.getEntriesCount(); index++) {
            remainingBytes -= request.getEntries(index).getSerializedSize();
            if (remainingBytes < 0) {
                return request.toBuilder()
                        .clearEntries()
                        .addAllEntries(request.getEntriesList().subList(0, Math.max(1, index)))
                        .build();
            }
        }
        return request;
    }

    ListenableFuture<RatisMessage> sendVoteRequest(MessageLite request) {
        return peers.createStub(peerId, RaftSettings.VOTE_TIMEOUT).requestVote(wrapRequest(request));
    }

    ListenableFuture<RatisMessage> sendElectionRequest(MessageLite request) {
        return createStub(request).startElection(wrapRequest(request));
    }

    /** {@code partListener} runs whenever the follower acknowledges a part. */
    ListenableFuture<RatisMessage> sendEntries(AppendEntriesRequestProto request, Runnable partListener) {
        if (request.getSerializedSize() <= MAX_UNSPLIT_BYTES) {
            return createStub(request).appendEntries(wrapRequest(request));
        }
        return sendParts(
                createHeader(request.toBuilder().clearEntries().build(), RaftTransport.toKeepalive(request)),
                AppendEntriesRequestProto.newBuilder()
                        .addAllEntries(request.getEntriesList())
                        .build(),
                partListener);
    }

    /** As {@link #sendEntries}. */
    ListenableFuture<RatisMessage> sendSnapshotBatch(
            InstallSnapshotRequestProto request, AppendEntriesRequestProto keepalive, Runnable partListener) {
        if (request.getSerializedSize() <= MAX_UNSPLIT_BYTES) {
            return createStub(request).installSnapshot(wrapRequest(request));
        }
        InstallSnapshotRequestProto.Builder remainder = request.toBuilder();
        remainder.getSnapshotChunkBuilder().clearFileChunks();
        InstallSnapshotRequestProto.Builder payload = InstallSnapshotRequestProto.newBuilder();
        payload.getSnapshotChunkBuilder()
                .addAllFileChunks(request.getSnapshotChunk().getFileChunksList());
        return sendParts(createHeader(remainder.build(), keepalive).setIsSnapshot(true), payload.build(), partListener);
    }

    private RequestPart.Header.Builder createHeader(MessageLite remainder, AppendEntriesRequestProto keepalive) {
        return RequestPart.Header.newBuilder()
                .setRequest(wrapRequest(remainder))
                .setKeepalive(wrapRequest(keepalive));
    }

    private ListenableFuture<RatisMessage> sendParts(
            RequestPart.Header.Builder header, MessageLite payload, Runnable partListener) {
        // The round trips between the bursts may take as long as the bytes.
        Duration timeout = getTimeout(2 * payload.getSerializedSize());
        return new PartSender(header, UnsafeByteOperations.unsafeWrap(payload.toByteArray()), window, partListener)
                .sendRequest(peers.createStreamingStub(peerId, timeout));
    }

    private RaftServiceGrpc.RaftServiceFutureStub createStub(MessageLite request) {
        return peers.createStub(peerId, getTimeout(request.getSerializedSize()));
    }

    private static Duration getTimeout(int byteCount) {
        return RaftSettings.REQUEST_TIMEOUT.plus(RaftSettings.getTransferTime(byteCount));
    }

    private RatisMessage wrapRequest(MessageLite request) {
        return RatisMessage.newBuilder()
                .setContent(UnsafeByteOperations.unsafeWrap(request.toByteArray()))
                .setClusterId(history.getClusterId())
                .setConfirmedCommit(history.getConfirmedCommit())
                .build();
    }
}
