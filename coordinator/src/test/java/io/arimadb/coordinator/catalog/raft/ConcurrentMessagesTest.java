package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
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
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replaces coordinators 1 and 2, and sends coordinator 0's endpoint two messages of consecutive terms at once. */
class ConcurrentMessagesTest extends RaftCatalogTestBase {
    private static final int ROUND_COUNT = 100;

    private final RpcChannels channels = new RpcChannels(null);
    private RaftServiceGrpc.RaftServiceFutureStub endpoint;

    @BeforeEach
    void startFollower() throws IOException {
        startCluster(3);
        cluster.stopNodes(1, 2);
        endpoint = RaftServiceGrpc.newFutureStub(channels.getChannel(cluster.getAddress(0)));
    }

    @AfterEach
    void closeChannels() {
        channels.close();
    }

    @Test
    void followerNeverAcknowledgesAnEntryAndVotesForALogWithoutIt() throws IOException {
        int acknowledgedCount = 0;
        int violationCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            TermIndex previous = getLastEntry();
            long term = cluster.getCatalog(0).getStatus().getTerm() + 2;

            Future<RatisMessage> append = sendEntry("1", term, previous);
            Future<RatisMessage> vote = endpoint.requestVote(wrapRequest(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(createHeader("2"))
                    .setCandidateTerm(term + 1)
                    .setCandidateLastEntry(previous.toProto())
                    .build()));

            boolean isGranted = RequestVoteReplyProto.parseFrom(waitForReply(vote))
                    .getServerReply()
                    .getSuccess();
            if (isAcknowledged(append)) {
                acknowledgedCount++;
                violationCount += isGranted ? 1 : 0;
            }
        }
        assertThat(acknowledgedCount).isPositive();
        assertThat(violationCount).isZero();
    }

    @Test
    void entryOfADeposedLeaderNeverReplacesThatOfItsSuccessor() throws IOException {
        int violationCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            TermIndex previous = getLastEntry();
            long term = cluster.getCatalog(0).getStatus().getTerm() + 2;

            Future<RatisMessage> olderAppend = sendEntry("1", term, previous);
            Future<RatisMessage> newerAppend = sendEntry("2", term + 1, previous);

            waitForReply(olderAppend);
            assertThat(isAcknowledged(newerAppend)).isTrue();
            violationCount += getLastEntry().equals(TermIndex.valueOf(term + 1, previous.getIndex() + 1)) ? 0 : 1;
        }
        assertThat(violationCount).isZero();
    }

    private TermIndex getLastEntry() {
        CoordinatorStatus status = cluster.getCatalog(0).getStatus();
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }

    private Future<RatisMessage> sendEntry(String leaderId, long term, TermIndex previous) {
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

    private static boolean isAcknowledged(Future<RatisMessage> reply) throws IOException {
        return AppendEntriesReplyProto.parseFrom(waitForReply(reply)).getResult()
                == AppendEntriesReplyProto.AppendResult.SUCCESS;
    }

    private static byte[] waitForReply(Future<RatisMessage> reply) {
        return Futures.getUnchecked(reply).getContent().toByteArray();
    }

    private static RatisMessage wrapRequest(MessageLite request) {
        return RatisMessage.newBuilder()
                .setContent(com.google.protobuf.ByteString.copyFrom(request.toByteArray()))
                .build();
    }

    private static RaftRpcRequestProto createHeader(String senderId) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(senderId))
                .setReplyId(ByteString.copyFromUtf8("0"))
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(CatalogFiles.GROUP_ID.toByteString()))
                .build();
    }
}
