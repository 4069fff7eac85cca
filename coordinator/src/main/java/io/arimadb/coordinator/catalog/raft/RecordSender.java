package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.proto.CatalogRecord;
import java.util.OptionalInt;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The attempts to get one record into the log. The state machine ignores duplicates. */
final class RecordSender {
    private final CatalogRecord record;
    private @Nullable Recipient recipient;
    private @Nullable Future<?> attempt;

    private record Recipient(long generation, int leaderId) {}

    RecordSender(CatalogRecord record) {
        this.record = record;
    }

    /** Sends the record unless the current leader has it already. */
    void sendIfNeeded(RaftNode node) {
        OptionalInt leaderId = node.getLeaderId();
        if (leaderId.isEmpty() || node.isSealed()) {
            return;
        }
        Recipient leader = new Recipient(node.getGeneration(), leaderId.getAsInt());
        if (attempt == null || attempt.state() == Future.State.FAILED || !leader.equals(recipient)) {
            attempt = node.sendRecord(leader.leaderId, record);
            recipient = leader;
        }
    }

    boolean hasSent() {
        return attempt != null;
    }
}
