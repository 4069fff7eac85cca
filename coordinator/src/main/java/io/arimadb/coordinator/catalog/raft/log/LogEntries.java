package io.arimadb.coordinator.catalog.raft.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** The catalog records inside the entries of the Raft log. */
public final class LogEntries {
    private static final SecureRandom NONCES = new SecureRandom();

    private LogEntries() {}

    public static CatalogState applyEntry(CatalogState state, LogEntryProto entry) {
        return CatalogStateMachine.applyRecord(state, parseRecord(entry), entry.getTerm(), entry.getIndex());
    }

    /** Ratis's own entries give the empty record. */
    public static CatalogRecord parseRecord(LogEntryProto entry) {
        try {
            return CatalogRecord.parseFrom(
                    entry.getStateMachineLogEntry().getLogData().toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a value for {@code CatalogRecord.nonce}. It is odd, since 0 marks a record of format version 1. */
    public static long createNonce() {
        return NONCES.nextLong() | 1;
    }
}
