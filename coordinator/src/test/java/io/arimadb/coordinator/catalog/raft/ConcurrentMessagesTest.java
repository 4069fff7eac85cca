package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.RatisMessage;
import java.io.IOException;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** Sends coordinator 0's endpoint two messages of consecutive terms at once. */
class ConcurrentMessagesTest extends FollowerTestBase {
    private static final int ROUND_COUNT = 100;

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
}
