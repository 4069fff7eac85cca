package io.arimadb.coordinator.catalog;

/**
 * Bounds the states that a recovery from one coordinator's disk could continue from.
 *
 * @param commitIndex a log index that the coordinator is known to have committed
 * @param savedCommitIndex a log index that its disk shows to be committed; a recovery may leave out the later entries
 * @param lastTransactionId its log lists no block of a later transaction; {@code Long.MAX_VALUE} if no bound is known
 */
public record CoordinatorProgress(long commitIndex, long savedCommitIndex, long lastTransactionId) {
    public CoordinatorProgress(long commitIndex, long lastTransactionId) {
        this(commitIndex, commitIndex, lastTransactionId);
    }
}
