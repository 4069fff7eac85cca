package io.arimadb.coordinator.catalog.raft;

import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.PartReply;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.arimadb.rpc.proto.RatisMessage;
import io.arimadb.rpc.proto.RequestPart;
import io.arimadb.rpc.proto.SurveyWitnessesRequest;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedFunction;

/** Receives the other coordinators' messages, and passes those that {@link Admission} allows to Ratis. */
final class RaftEndpoint extends RaftServiceGrpc.RaftServiceImplBase {
    private final RaftNode node;
    private final DiskHistoryStore history;
    private final Admission admission;
    private final SnapshotReceiver snapshotReceiver;
    private final PartReceiver partReceiver = new PartReceiver(this::handleEntries, this::handleSnapshot);
    private final Function<CatalogPosition, CompletableFuture<?>> positionWatcher;

    /** {@code positionWatcher} returns a future of the local state that includes a position. */
    RaftEndpoint(
            RaftNode node,
            DiskHistoryStore history,
            Admission admission,
            SnapshotReceiver snapshotReceiver,
            Function<CatalogPosition, CompletableFuture<?>> positionWatcher) {
        this.snapshotReceiver = snapshotReceiver;
        this.positionWatcher = positionWatcher;
        this.node = node;
        this.history = history;
        this.admission = admission;
    }

    @Override
    public void requestVote(RatisMessage message, StreamObserver<RatisMessage> observer) {
        RpcCalls.respond(
                observer,
                () -> callRatis(message, content -> {
                    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(content);
                    return request.getPreVote()
                            ? handleVote(request)
                            : node.getTransport().runVote(() -> handleVote(request));
                }));
    }

    @Override
    public void appendEntries(RatisMessage message, StreamObserver<RatisMessage> observer) {
        RpcCalls.respond(observer, () -> handleEntries(message));
    }

    @Override
    public void installSnapshot(RatisMessage message, StreamObserver<RatisMessage> observer) {
        RpcCalls.respond(observer, () -> handleSnapshot(message));
    }

    /** The campaign is an ordinary one, whose vote requests {@link Admission} checks on both sides. */
    @Override
    public void startElection(RatisMessage message, StreamObserver<RatisMessage> observer) {
        RpcCalls.respond(
                observer,
                () -> callRatis(message, content -> {
                    StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.parseFrom(content);
                    return handleMessage(true, division -> {
                        admission.checkLeader(request.getLeaderLastEntry().getTerm());
                        return division.getRaftServer().startLeaderElection(request);
                    });
                }));
    }

    @Override
    public StreamObserver<RequestPart> sendParts(StreamObserver<PartReply> replies) {
        return partReceiver.openStream(replies);
    }

    @Override
    public void appendRecord(CatalogRecord record, StreamObserver<Acknowledgement> observer) {
        RpcCalls.respond(observer, () -> Blocking.await(node.appendLocally(record)));
    }

    @Override
    public void exchangeStatus(CoordinatorStatus sender, StreamObserver<CoordinatorStatus> observer) {
        RpcCalls.respond(observer, () -> {
            node.mergeStatus(sender);
            return node.getStatus();
        });
    }

    /** Runs on a network thread. */
    @Override
    public void getReadStatus(Acknowledgement request, StreamObserver<CoordinatorStatus> observer) {
        RpcCalls.respond(
                observer,
                () -> node.createReadStatus(node.getServer().getRunningDivision())
                        .build());
    }

    @Override
    public void surveyWitnesses(SurveyWitnessesRequest request, StreamObserver<CoordinatorStatus> observer) {
        RpcCalls.respond(observer, () -> {
            node.surveyKnownWorkers(request.getReportedAddressesMap(), request.getExcludesCopies())
                    .ifPresent(shortage -> {
                        throw new ArimadbException(ErrorCode.UNAVAILABLE, shortage);
                    });
            return node.getStatus();
        });
    }

    @Override
    public void waitForPosition(CatalogPosition position, StreamObserver<Acknowledgement> observer) {
        CompletableFuture<?> watch = positionWatcher.apply(position);
        ((ServerCallStreamObserver<Acknowledgement>) observer).setOnCancelHandler(() -> watch.cancel(false));
        var _ = watch.thenRun(() -> RpcCalls.respond(observer, Acknowledgement::getDefaultInstance));
    }

    private RatisMessage handleEntries(RatisMessage message) throws IOException {
        return callRatis(message, content -> {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(content);
            // A keepalive must overtake the slow append for which it is sent.
            boolean isKeepalive = request.equals(RaftTransport.toKeepalive(request))
                    && request.getLeaderTerm() == node.getDivision().getInfo().getCurrentTerm();
            return handleMessage(!isKeepalive, division -> {
                long term = division.getInfo().getCurrentTerm();
                // Ratis itself refuses an earlier term than its own, with a reply that makes that leader step down.
                admission.checkLeader(Math.max(request.getLeaderTerm(), term));
                if (request.getLeaderTerm() >= term) {
                    node.getRollbackGuard().checkEntries(division, request.getEntriesList());
                    node.getServer().resetCommitIndexOnConflict(division, request.getEntriesList());
                }
                if (request.getEntriesCount() > 0) {
                    removeLogBound(request.getServerRequest());
                }
                return division.getRaftServer().appendEntries(limitCommitIndex(request));
            });
        });
    }

    private RatisMessage handleSnapshot(RatisMessage message) throws IOException {
        return callRatis(message, content -> {
            InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(content);
            return handleMessage(true, division -> {
                admission.checkLeader(
                        Math.max(request.getLeaderTerm(), division.getInfo().getCurrentTerm()));
                removeLogBound(request.getServerRequest());
                return snapshotReceiver.receivePart(division, request);
            });
        });
    }

    /** Ratis takes a missing previous entry for entry 0, and would commit that entry without having compared it. */
    private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
        return request.hasPreviousLog()
                ? request
                : request.toBuilder()
                        .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1))
                        .build();
    }

    private void removeLogBound(RaftRpcRequestProto header) throws IOException {
        node.getLogBounds().removeBound(Integer.parseInt(header.getRequestorId().toStringUtf8()));
    }

    private MessageLite handleVote(RequestVoteRequestProto request) throws IOException {
        // A pre-vote changes nothing, so it need not wait for the disk.
        return handleMessage(!request.getPreVote(), division -> {
            admission.checkCandidate(request);
            RequestVoteReplyProto reply = division.getRaftServer().requestVote(request);
            node.syncVote(request);
            return reply;
        });
    }

    private MessageLite handleMessage(
            boolean changesState, CheckedFunction<RaftServer.Division, MessageLite, IOException> handler)
            throws IOException {
        RaftServer.Division division = node.getDivision();
        return changesState
                ? node.getSerializer().handleExclusively(division.getRaftServer(), _ -> handler.apply(division))
                : handler.apply(division);
    }

    private RatisMessage callRatis(RatisMessage request, CheckedFunction<byte[], MessageLite, IOException> handler)
            throws IOException {
        history.checkClusterId(request.getClusterId());
        node.checkNotWithdrawn();
        history.mergeConfirmation(request.getClusterId(), request.getConfirmedCommit());
        byte[] reply = handler.apply(request.getContent().toByteArray()).toByteArray();
        return RatisMessage.newBuilder().setContent(ByteString.copyFrom(reply)).build();
    }
}
