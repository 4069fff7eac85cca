package io.arimadb.coordinator.catalog.raft;

import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.arimadb.rpc.proto.RatisMessage;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedFunction;

/** Receives the other coordinators' messages, and passes those that {@link Admission} allows to Ratis. */
final class RaftEndpoint extends RaftServiceGrpc.RaftServiceImplBase {
    private final RaftNode node;
    private final DiskHistoryStore history;
    private final Admission admission;
    private final MessageSerializer serializer = new MessageSerializer();

    RaftEndpoint(RaftNode node, DiskHistoryStore history, Admission admission) {
        this.node = node;
        this.history = history;
        this.admission = admission;
    }

    @Override
    public void requestVote(RatisMessage message, StreamObserver<RatisMessage> observer) {
        respondFromRatis(message, observer, content -> {
            RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(content);
            // A pre-vote changes nothing, so it need not wait for the disk.
            return handleMessage(!request.getPreVote(), server -> {
                admission.checkCandidate(request);
                RequestVoteReplyProto reply = server.requestVote(request);
                node.syncVote(request);
                return reply;
            });
        });
    }

    @Override
    public void appendEntries(RatisMessage message, StreamObserver<RatisMessage> observer) {
        respondFromRatis(message, observer, content -> {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(content);
            // A keepalive must overtake the slow append for which it is sent.
            boolean isKeepalive = request.equals(RaftTransport.toKeepalive(request))
                    && request.getLeaderTerm() == node.getDivision().getInfo().getCurrentTerm();
            return handleMessage(!isKeepalive, server -> {
                admission.checkLeader(request.getLeaderTerm());
                return server.appendEntries(request);
            });
        });
    }

    @Override
    public void installSnapshot(RatisMessage message, StreamObserver<RatisMessage> observer) {
        respondFromRatis(message, observer, content -> {
            InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(content);
            return handleMessage(true, server -> {
                admission.checkLeader(request.getLeaderTerm());
                MessageLite reply = server.installSnapshot(request);
                if (request.getSnapshotChunk().getDone()) {
                    node.syncSnapshot();
                }
                return reply;
            });
        });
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

    private MessageLite handleMessage(
            boolean changesState, CheckedFunction<RaftServer, MessageLite, IOException> handler) throws IOException {
        RaftServer server = node.getDivision().getRaftServer();
        return changesState ? serializer.handleExclusively(server, handler) : handler.apply(server);
    }

    private void respondFromRatis(
            RatisMessage request,
            StreamObserver<RatisMessage> observer,
            CheckedFunction<byte[], MessageLite, IOException> handler) {
        RpcCalls.respond(observer, () -> {
            history.checkClusterId(request.getClusterId());
            node.checkNotWithdrawn();
            byte[] reply = handler.apply(request.getContent().toByteArray()).toByteArray();
            return RatisMessage.newBuilder()
                    .setContent(ByteString.copyFrom(reply))
                    .build();
        });
    }
}
