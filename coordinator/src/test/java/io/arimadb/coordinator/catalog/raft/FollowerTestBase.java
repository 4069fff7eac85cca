package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.Futures;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.rpc.RpcChannels;
import io.arimadb.rpc.proto.CoordinatorStatus;
import io.arimadb.rpc.proto.RaftServiceGrpc;
import io.arimadb.rpc.proto.RatisMessage;
import java.io.IOException;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Replaces coordinators 1 and 2, so that a test sends their messages to coordinator 0. */
abstract class FollowerTestBase extends RaftCatalogTestBase {
    private final RpcChannels channels = new RpcChannels(null);
    RaftServiceGrpc.RaftServiceFutureStub endpoint;

    @BeforeEach
    void startFollower() throws IOException {
        startCluster(3);
        var _ = cluster.getCatalog(0).read();
        cluster.stopNodes(1, 2);
        endpoint = RaftServiceGrpc.newFutureStub(channels.getChannel(cluster.getAddress(0)));
    }

    @AfterEach
    void closeChannels() {
        channels.close();
    }

    TermIndex getLastEntry() {
        CoordinatorStatus status = cluster.getCatalog(0).getStatus();
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }

    Future<RatisMessage> sendEntry(String leaderId, long term, TermIndex previous) {
        return endpoint.appendEntries(wrapRequest(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(leaderId))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .setPreviousLog(previous.toProto())
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(previous.getIndex() + 1)
                        .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                                .setClientId(ClientId.randomId().toByteString())))
                .build()));
    }

    static boolean isAcknowledged(Future<RatisMessage> reply) throws IOException {
        return AppendEntriesReplyProto.parseFrom(waitForReply(reply)).getResult()
                == AppendEntriesReplyProto.AppendResult.SUCCESS;
    }

    static byte[] waitForReply(Future<RatisMessage> reply) {
        return Futures.getUnchecked(reply).getContent().toByteArray();
    }

    static RatisMessage wrapRequest(MessageLite request) {
        return RatisMessage.newBuilder()
                .setContent(com.google.protobuf.ByteString.copyFrom(request.toByteArray()))
                .build();
    }

    static RaftRpcRequestProto createHeader(String senderId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(senderId))
                .setReplyId(ByteString.copyFromUtf8("0"))
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(CatalogFiles.GROUP_ID.toByteString()))
                .build();
    }
}
