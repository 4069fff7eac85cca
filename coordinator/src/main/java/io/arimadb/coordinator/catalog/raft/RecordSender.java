package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.proto.CatalogRecord;
import java.util.OptionalInt;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The attempts to get one record into the log. The state machine ignores duplicates. */
final class RecordSender {
    private final RaftNode node;
    private final CatalogRecord record;
    private OptionalInt recipientId = OptionalInt.empty();
    private @Nullable Future<?> attempt;

    RecordSender(RaftNode node, CatalogRecord record) {
        this.node = node;
        this.record = record;
    }

    /** Sends the record unless the current leader has it already. */
    void sendIfNeeded() {
        OptionalInt leaderId = node.getLeaderId();
        if (leaderId.isPresent()
                && (attempt == null || attempt.state() == Future.State.FAILED || !leaderId.equals(recipientId))) {
            recipientId = leaderId;
            attempt = node.sendRecord(leaderId.getAsInt(), record);
        }
    }

    boolean hasSent() {
        return attempt != null;
    }
}
