package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.StoredCatalog;
import java.util.Map;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Distinguishes the history that led to a catalog state from any other history of the same cluster. Two histories can
 * diverge only at an election, so each Raft term that has a record is an <em>incarnation</em> with a random id.
 *
 * @param position that of the last record
 * @param lastIndexesByIncarnation the index of the last record of each ended incarnation
 * @param skippedTransactionIds the ranges, from first to last id, that another history may have used for its blocks
 * @param recoveryTerm the term of the last {@link CatalogRecovery}, or 0
 */
public record Lineage(
        CatalogPosition position,
        PSortedMap<Long, Long> lastIndexesByIncarnation,
        PSortedMap<Long, Long> skippedTransactionIds,
        long recoveryTerm) {
    public static final Lineage EMPTY = decodeLineage(StoredCatalog.Lineage.getDefaultInstance());

    /** Returns whether the record at {@code logIndex} in {@code incarnation} is part of this history. */
    public boolean includesRecord(long incarnation, long logIndex) {
        return logIndex
                <= (incarnation == position.getIncarnation()
                        ? position.getLogIndex()
                        : lastIndexesByIncarnation.getOrDefault(incarnation, -1L));
    }

    /** Returns whether this history includes {@code witnessed}, or an operator has accepted its loss. */
    public boolean accountsFor(CatalogPosition witnessed) {
        return includesRecord(witnessed.getIncarnation(), witnessed.getLogIndex())
                || witnessed.getTerm() < recoveryTerm;
    }

    boolean isSkipped(long transactionId) {
        Map.Entry<Long, Long> range = skippedTransactionIds.floorEntry(transactionId);
        return range != null && transactionId <= range.getValue();
    }

    Lineage withPosition(CatalogPosition next) {
        return new Lineage(
                next,
                next.getIncarnation() == position.getIncarnation()
                        ? lastIndexesByIncarnation
                        : lastIndexesByIncarnation.plus(position.getIncarnation(), position.getLogIndex()),
                skippedTransactionIds,
                recoveryTerm);
    }

    Lineage withSkippedIds(long firstId, long lastId) {
        return new Lineage(
                position, lastIndexesByIncarnation, skippedTransactionIds.plus(firstId, lastId), recoveryTerm);
    }

    Lineage withRecoveryTerm(long term) {
        return new Lineage(position, lastIndexesByIncarnation, skippedTransactionIds, term);
    }

    public StoredCatalog.Lineage toMessage() {
        return StoredCatalog.Lineage.newBuilder()
                .setPosition(position)
                .putAllLastIndexesByIncarnation(lastIndexesByIncarnation)
                .putAllSkippedTransactionIds(skippedTransactionIds)
                .setRecoveryTerm(recoveryTerm)
                .build();
    }

    public static Lineage decodeLineage(StoredCatalog.Lineage message) {
        return new Lineage(
                message.getPosition(),
                TreePMap.from(message.getLastIndexesByIncarnationMap()),
                TreePMap.from(message.getSkippedTransactionIdsMap()),
                message.getRecoveryTerm());
    }
}
