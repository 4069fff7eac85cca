package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CommandOutcome;
import org.pcollections.PSortedMap;

/**
 * One boot of a coordinator, with the outcomes that it may not have seen yet. A record whose sequence has an outcome or
 * is below {@code firstPendingSequence} is a duplicate.
 */
record Session(long bootId, long firstPendingSequence, PSortedMap<Long, CommandOutcome> outcomes) {
    boolean isNewCommand(CatalogRecord record) {
        return record.getBootId() == bootId
                && record.getSequence() >= firstPendingSequence
                && !outcomes.containsKey(record.getSequence());
    }

    Session withOutcome(CatalogRecord record, CommandOutcome outcome) {
        long firstPending = Math.max(firstPendingSequence, record.getFirstPendingSequence());
        return new Session(
                bootId,
                firstPending,
                outcomes.plus(record.getSequence(), outcome).tailMap(firstPending));
    }
}
