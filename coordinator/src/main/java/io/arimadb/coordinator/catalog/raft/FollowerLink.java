package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.IOException;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;

/** The leader's view of one follower during one term, with the adjustments that Ratis's default appender lacks. */
final class FollowerLink {
    private final LogAppender appender;
    private final long term;
    private volatile long acknowledgedNextIndex;
    private volatile long syncedIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile long sentCommitIndex;
    private volatile long sentConfirmedIndex;
    private volatile boolean isAwaitingReply;

    /** The follower's log ends at or before this index. An earlier leader may have sent it the whole log. */
    private long lastSentIndex;

    private long lastSentTransactionId = Long.MAX_VALUE;
    private boolean hasFailed;
    private volatile boolean lacksCommits = true;
    private final LongAccumulator catchUpIndex = new LongAccumulator(Math::max, RaftLog.INVALID_LOG_INDEX);
    /** {@link #catchUpIndex} covers the records from this index on. */
    private long firstScannedIndex;

    private String transferId = "";
    private SnapshotBatcher batcher = new SnapshotBatcher();

    FollowerLink(LogAppender appender) {
        this.appender = appender;
        term = appender.getServer().getInfo().getCurrentTerm();
        lastSentIndex = appender.getRaftLog().getNextIndex() - 1;
        firstScannedIndex = lastSentIndex + 1;
    }

    LogAppender getAppender() {
        return appender;
    }

    /** Returns a new batcher for each new {@code partTransferId}. */
    synchronized SnapshotBatcher getBatcher(String partTransferId) {
        if (!transferId.equals(partTransferId)) {
            transferId = partTransferId;
            batcher = new SnapshotBatcher();
        }
        return batcher;
    }

    /** {@code logIndex} must be committed. */
    void raiseCatchUpIndex(long logIndex) {
        catchUpIndex.accumulate(logIndex);
    }

    /**
     * Returns a committed index before which the follower must store no state, if it lacks the entries from {@code nextIndex} on.
     * Called on the appender's thread.
     */
    long findCatchUpIndex(long nextIndex) throws IOException {
        for (LogEntryProto entry;
                firstScannedIndex > nextIndex && (entry = appender.getRaftLog().get(firstScannedIndex - 1)) != null;
                firstScannedIndex--) {
            CatalogRecord record = LogEntries.parseRecord(entry);
            if (record.getEpoch() == entry.getTerm()
                    && record.getCommand().getReleaseBlocks().getCatchUpIndex() > 0) {
                raiseCatchUpIndex(record.getCommand().getReleaseBlocks().getCatchUpIndex());
            }
        }
        return catchUpIndex.get();
    }

    synchronized void recordFailure() {
        hasFailed = true;
        lacksCommits = true;
    }

    /** Returns whether the last request has had no reply. */
    boolean isAwaitingReply() {
        return isAwaitingReply;
    }

    /** Called before a request that can extend the follower's log to {@code lastIndex} is sent. */
    synchronized void recordRequest(long lastIndex) {
        isAwaitingReply = true;
        hasFailed = false;
        if (lastIndex > lastSentIndex) {
            lastSentIndex = lastIndex;
            lastSentTransactionId = Long.MAX_VALUE;
        }
    }

    void recordDelivery() {
        isAwaitingReply = false;
    }

    /**
     * Returns an upper bound of the transactions that have blocks in the follower's log. There is none during a catch-up, whose target
     * could otherwise rise faster than snapshots arrive.
     */
    synchronized long getLastSentTransactionId(CatalogState state) {
        if (state.getLogIndex() >= lastSentIndex) {
            lastSentTransactionId = Math.min(lastSentTransactionId, state.getLastTransactionId());
        }
        return hasFailed ? lastSentTransactionId : Long.MAX_VALUE;
    }

    /** Called on the appender's thread, before the appender handles {@code reply}. */
    void recordReply(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        if (request.getLeaderTerm() != term) {
            return;
        }
        FollowerInfo follower = appender.getFollower();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            // The reply to a heartbeat gives the end of the follower's log, whose last entries may be of another term.
            acknowledgedNextIndex = request.getEntriesCount() > 0
                    ? reply.getNextIndex()
                    : (request.hasPreviousLog() ? request.getPreviousLog().getIndex() + 1 : 0);
            if (request.getEntriesCount() > 0
                    && request.getEntriesList().getLast().getTerm() == term) {
                syncedIndex = request.getEntriesList().getLast().getIndex();
            }
        } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower has lost entries that it acknowledged. This is the only call that lowers its match index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            syncedIndex = RaftLog.INVALID_LOG_INDEX;
        }
        lacksCommits = reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS
                || acknowledgedNextIndex <= request.getLeaderCommit();
    }

    /** Returns whether the follower answers, and lacked committed entries even after its last reply. */
    synchronized boolean isCatchingUp() {
        return lacksCommits && !hasFailed && appender.isRunning();
    }

    long getTerm() {
        return term;
    }

    void recordKeepalive() {
        appender.getFollower().updateLastRpcResponseTime();
    }

    /** Returns the last entry of this term that the follower has acknowledged, or -1. */
    long getSyncedIndex() {
        return syncedIndex;
    }

    /** Called before a request that carries these indexes is sent. */
    void recordProgress(long commitIndex, long confirmedIndex) {
        sentCommitIndex = commitIndex;
        sentConfirmedIndex = confirmedIndex;
    }

    /** Sends a heartbeat if either index is new. A busy follower is skipped: its next entries carry both, and heartbeats would displace them. */
    void propagateProgress(long commitIndex, long confirmedIndex) {
        if ((commitIndex > sentCommitIndex || confirmedIndex > sentConfirmedIndex)
                && appender.isRunning()
                && acknowledgedNextIndex >= appender.getRaftLog().getNextIndex()) {
            appender.triggerHeartbeat();
        }
    }
}
