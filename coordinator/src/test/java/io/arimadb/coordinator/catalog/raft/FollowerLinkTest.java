package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerLinkTest {
    private static final long TERM = 3;
    private static final long LAST_INDEX = 10;

    /** Both logs end at {@link #LAST_INDEX}, but the follower's entries after those that the request covers may be of another term. */
    @ParameterizedTest
    @CsvSource({"9, 0, false", "10, 0, true", "9, 1, true"})
    void commitIndexIsPropagatedOnlyToAFollowerThatHasMatchedAllEntries(
            long previousIndex, int entryCount, boolean expectsHeartbeat) {
        AtomicBoolean isHeartbeatTriggered = new AtomicBoolean();
        FollowerLink link = new FollowerLink(createAppender(isHeartbeatTriggered));
        AppendEntriesRequestProto.Builder request =
                AppendEntriesRequestProto.newBuilder().setLeaderTerm(TERM).setLeaderCommit(LAST_INDEX - 1);
        request.getPreviousLogBuilder().setIndex(previousIndex);
        for (int offset = 1; offset <= entryCount; offset++) {
            request.addEntriesBuilder().setIndex(previousIndex + offset);
        }

        link.recordReply(
                request.build(),
                AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                        .setNextIndex(LAST_INDEX + 1)
                        .build());
        link.propagateProgress(LAST_INDEX, 0);

        assertThat(isHeartbeatTriggered.get()).isEqualTo(expectsHeartbeat);
    }

    @ParameterizedTest
    @CsvSource({"5, false, true", "5, true, false", "10, false, false"})
    void followerCatchesUpWhileItAnswersAndLacksCommits(long previousIndex, boolean hasFailed, boolean isExpected) {
        FollowerLink link = new FollowerLink(createAppender(new AtomicBoolean()));
        AppendEntriesRequestProto.Builder request =
                AppendEntriesRequestProto.newBuilder().setLeaderTerm(TERM).setLeaderCommit(LAST_INDEX);
        request.getPreviousLogBuilder().setIndex(previousIndex);

        link.recordReply(
                request.build(),
                AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                        .build());
        if (hasFailed) {
            link.recordFailure();
        }

        assertThat(link.isCatchingUp()).isEqualTo(isExpected);
    }

    private static LogAppender createAppender(AtomicBoolean isHeartbeatTriggered) {
        DivisionInfo info = createFake(DivisionInfo.class, Map.of("getCurrentTerm", TERM));
        Map<String, Object> resultsByMethodName = Map.of(
                "isRunning", true,
                "getServer", createFake(RaftServer.Division.class, Map.of("getInfo", info)),
                "getRaftLog",
                        createFake(
                                RaftLog.class,
                                Map.of("getNextIndex", LAST_INDEX + 1, "getLastCommittedIndex", LAST_INDEX)));
        return Reflection.newProxy(LogAppender.class, (_, method, _) -> {
            if (method.getName().equals("triggerHeartbeat")) {
                isHeartbeatTriggered.set(true);
            }
            return resultsByMethodName.get(method.getName());
        });
    }

    private static <T> T createFake(Class<T> type, Map<String, Object> resultsByMethodName) {
        return Reflection.newProxy(type, (_, method, _) -> resultsByMethodName.get(method.getName()));
    }
}
