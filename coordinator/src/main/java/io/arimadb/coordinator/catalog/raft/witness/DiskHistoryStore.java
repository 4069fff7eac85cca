package io.arimadb.coordinator.catalog.raft.witness;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.ConfirmedCommit;
import io.arimadb.rpc.proto.DiskHistory;
import io.arimadb.rpc.proto.StoredDiskHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What this coordinator knows that each coordinator's disk once held. Coordinators exchange and persist it, so that one
 * that returns with an outdated disk can learn this from any peer.
 */
public final class DiskHistoryStore {
    public static final MessageFile<StoredDiskHistory> FORMAT =
            new MessageFile<>(0x41524448, 7, StoredDiskHistory.parser());

    /** Cluster version 1 reads it. */
    private static final MessageFile<StoredDiskHistory> FORMAT_OF_GENERATION_0 = FORMAT.withVersion(6);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path file;
    private final int coordinatorId;
    private final DiskHistory.Builder history = DiskHistory.newBuilder();
    private final Object fileLock = new Object();
    private final boolean expectsSyncedIndex;
    private final boolean isNew;
    private final int directoryId;
    private final Map<Integer, Long> logBounds = new HashMap<>();
    private final Map<CompletableFuture<Boolean>, Long> confirmationWatches = new IdentityHashMap<>();
    private long ownBootCount;
    private CatalogPosition position;
    private boolean hasLostEntries;
    private volatile Optional<IOException> saveFailure = Optional.empty();
    private volatile StoredDiskHistory saved;
    private volatile CoordinatorSet coordinators;
    private boolean isLogResetPending;
    private boolean isClosed;
    /** The bounds that the file has or is about to have. */
    private final Set<Integer> savedBoundIds = new HashSet<>();

    /** {@code originalCount} is the number of coordinators in generation 0. */
    public DiskHistoryStore(Path file, int coordinatorId, int originalCount) throws IOException {
        this.file = file;
        this.coordinatorId = coordinatorId;
        saved = readStoredHistory(file);
        coordinators = CoordinatorSet.fromMessage(saved.getCoordinators());
        isLogResetPending = saved.getIsLogResetPending();
        resetCoordinators(saved.hasCoordinators() ? coordinators.members().size() : originalCount);
        expectsSyncedIndex = saved.getHasSyncedIndex();
        isNew = !saved.hasHistory();
        directoryId = saved.getDirectoryId() != 0 ? saved.getDirectoryId() : RANDOM.nextInt() | 1;
        position = saved.getPosition();
        hasLostEntries = saved.getHasLostEntries();
        ownBootCount = saved.getOwnBootCount();
        logBounds.putAll(saved.getLogBoundsMap());
        savedBoundIds.addAll(logBounds.keySet());
        if (saved.hasHistory()) {
            history.setClusterId(saved.getHistory().getClusterId());
            mergeHistory(saved.getHistory());
        }
    }

    /**
     * Returns the last commit that a stopped coordinator saved, which is the default instance if its file is absent or damaged. Returns
     * nothing if it is the only coordinator, whose entries no other leader can have discarded.
     */
    public static Optional<CatalogPosition> readPosition(Path file) throws IOException {
        StoredDiskHistory stored = readStoredHistory(file);
        return stored.getHistory().getBootCountsCount() == 1 ? Optional.empty() : Optional.of(stored.getPosition());
    }

    /** Returns the contents of the file of a stopped coordinator, or the default instance if it is absent or damaged. */
    public static StoredDiskHistory readStoredHistory(Path file) throws IOException {
        return FORMAT.findMessage(file).orElse(StoredDiskHistory.getDefaultInstance());
    }

    public CoordinatorSet getCoordinators() {
        return coordinators;
    }

    /** Returns a new id for a process, from which {@link #startGeneration} recognizes this directory after a restart. */
    public long createBootId() {
        return (long) directoryId << Integer.SIZE | Integer.toUnsignedLong(RANDOM.nextInt());
    }

    /** Durably moves to the generation of {@code next}, whose logs are all reset, unless this history has it. No node may use this store yet. */
    public void startGeneration(CoordinatorSet next) throws IOException {
        synchronized (this) {
            if (next.getGeneration() <= coordinators.getGeneration()) {
                return;
            }
            List<Long> bootCounts = List.copyOf(history.getBootCountsList());
            List<Integer> keptIds = next.listIdsKeptSince(coordinators.getGeneration());
            resetCoordinators(next.members().size());
            keptIds.stream()
                    .filter(id -> id < bootCounts.size())
                    .forEach(id -> history.setBootCounts(id, bootCounts.get(id)));
            if (!keptIds.contains(coordinatorId)) {
                // The directory that the change has checked is not a lost disk. It may be an old one, as at any
                // restart.
                ownBootCount = next.members().get(coordinatorId).bootId() >> Integer.SIZE == directoryId ? 1 : 0;
            }
            history.setClusterId(next.start().getClusterId());
            recordClusterVersion(ClusterVersion.SECOND.number());
            recordConfirmation(next.getStartCommit());
            logBounds.clear();
            coordinators = next;
            isLogResetPending = true;
        }
        saveChanges();
    }

    /** Returns whether the log may still have entries of an earlier generation. */
    public synchronized boolean isLogResetPending() {
        return isLogResetPending;
    }

    public void recordLogReset() throws IOException {
        synchronized (this) {
            isLogResetPending = false;
        }
        saveChanges();
    }

    /** Makes further saves fail, so that a late handler cannot overwrite the file of the next generation. */
    public void close() {
        synchronized (fileLock) {
            isClosed = true;
        }
    }

    /** Returns whether the file was missing or corrupt, and the cluster is still unknown. */
    public synchronized boolean isNew() {
        return isNew && getClusterId().isEmpty();
    }

    /** Merges the history of a coordinator that this one is about to follow, whose cluster it thereby joins. */
    public synchronized void adoptHistory(DiskHistory other) {
        if (getClusterId().isEmpty()) {
            history.setClusterId(other.getClusterId());
        }
        mergeHistory(other);
    }

    public synchronized DiskHistory getHistory() {
        return history.build();
    }

    /** Returns whether a boot count increased. Refuses the history of a different cluster, and ignores one that may be. */
    @CanIgnoreReturnValue
    public synchronized boolean mergeHistory(DiskHistory other) {
        if (other.getBootCountsCount() != history.getBootCountsCount()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the cluster has %d coordinators, but coordinator %d is configured for %d; arimadb_set_coordinators changes the number, and a coordinator that has missed such a change needs its earlier --coordinators or an empty data directory"
                            .formatted(other.getBootCountsCount(), coordinatorId, history.getBootCountsCount()));
        }
        checkClusterId(other.getClusterId());
        if (!other.getClusterId().equals(history.getClusterId())) {
            return false;
        }
        boolean hasNewBoot = false;
        for (int id = 0; id < history.getBootCountsCount(); id++) {
            hasNewBoot |= other.getBootCounts(id) > history.getBootCounts(id);
            history.setBootCounts(id, Math.max(history.getBootCounts(id), other.getBootCounts(id)));
            history.setCommitIndexes(id, Math.max(history.getCommitIndexes(id), other.getCommitIndexes(id)));
            recordSavedIndex(
                    id,
                    other.getSavedCommitIndexesCount() == 0
                            ? other.getCommitIndexes(id)
                            : other.getSavedCommitIndexes(id));
        }
        recordConfirmation(other.getConfirmedCommit());
        recordClusterVersion(other.getClusterVersion());
        return hasNewBoot;
    }

    public synchronized ConfirmedCommit getConfirmedCommit() {
        return history.getConfirmedCommit();
    }

    /** Returns a future that is done once {@code logIndex} is confirmed. Cancel it to stop watching. */
    public synchronized CompletableFuture<?> watchConfirmation(long logIndex) {
        CompletableFuture<Boolean> watch = new CompletableFuture<>();
        confirmationWatches.put(watch, logIndex);
        completeWatches();
        return watch;
    }

    /** Ignores the confirmation of a peer that is not known to be of this cluster. */
    public synchronized void mergeConfirmation(String clusterId, ConfirmedCommit commit) {
        if (clusterId.equals(history.getClusterId())) {
            recordConfirmation(commit);
        }
    }

    public synchronized void recordConfirmation(ConfirmedCommit commit) {
        ConfirmedCommit known = history.getConfirmedCommit();
        if (commit.getLogIndex() > known.getLogIndex() || commit.getClusterVersion() > known.getClusterVersion()) {
            history.setConfirmedCommit((commit.getLogIndex() > known.getLogIndex() ? commit : known)
                    .toBuilder().setClusterVersion(Math.max(commit.getClusterVersion(), known.getClusterVersion())));
            completeWatches();
        }
    }

    private void completeWatches() {
        long confirmedIndex = history.getConfirmedCommit().getLogIndex();
        confirmationWatches
                .entrySet()
                .removeIf(watch -> watch.getKey().isDone()
                        || (watch.getValue() <= confirmedIndex && watch.getKey().complete(true)));
    }

    public synchronized void checkClusterId(String clusterId) {
        if (!clusterId.isEmpty() && !history.getClusterId().isEmpty() && !clusterId.equals(history.getClusterId())) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the data directory of coordinator %d belongs to cluster %s, not to %s"
                            .formatted(coordinatorId, history.getClusterId(), clusterId));
        }
    }

    /** Returns a lower bound of the cluster version. */
    public synchronized ClusterVersion getClusterVersion() {
        return ClusterVersion.fromMessage(history.getClusterVersion());
    }

    public synchronized String getClusterId() {
        return history.getClusterId();
    }

    public synchronized CatalogPosition getPosition() {
        return position;
    }

    /** See {@link PeerLogBounds}. */
    public synchronized Map<Integer, Long> getLogBounds() {
        return Map.copyOf(logBounds);
    }

    public synchronized void putLogBound(int peerId, long transactionId) {
        logBounds.put(peerId, transactionId);
        savedBoundIds.add(peerId);
    }

    synchronized void removeLogBound(int peerId) {
        logBounds.remove(peerId);
    }

    synchronized boolean hasSavedLogBound(int peerId) {
        return savedBoundIds.contains(peerId);
    }

    public synchronized long getOwnCommitIndex() {
        return history.getCommitIndexes(coordinatorId);
    }

    /** {@code state} must be durable in the local log. One that lacks the recorded position does not replace it. */
    public synchronized void recordProgress(CatalogState state) {
        recordProgress(state.getClusterId(), state.getLogIndex());
        recordClusterVersion(state.getClusterVersion().number());
        if (state.getLineage().accountsFor(position)) {
            position = state.getLineage().position();
        }
        if (state.getCoordinators().start().equals(coordinators.start())) {
            // A set that a peer has sent has the addresses of that peer's --override-addresses.
            coordinators = state.getCoordinators();
        }
    }

    /** {@code commitIndex} must be durable in the local log. */
    public synchronized void recordProgress(String clusterId, long commitIndex) {
        if (!clusterId.isEmpty()) {
            history.setClusterId(clusterId);
        }
        history.setCommitIndexes(coordinatorId, Math.max(getOwnCommitIndex(), commitIndex));
    }

    /** Makes this coordinator a witness of {@code recovery}, so that it elects no log from before it. */
    public synchronized void recordRecovery(CatalogPosition recovery) {
        history.setClusterId(recovery.getClusterId());
        if (CatalogPositions.isAfter(recovery, position)) {
            position = recovery;
        }
    }

    /** Saves the verdict, which lasts until the next admission, since the repair of the log removes its evidence. */
    public void recordLostEntries() throws IOException {
        synchronized (this) {
            hasLostEntries = true;
        }
        saveChanges();
    }

    /** Without its synced index, a log that was truncated looks intact. Release 0.1.0 never had that index. */
    public void recordMissingSyncedIndex() throws IOException {
        synchronized (this) {
            if (!expectsSyncedIndex) {
                return;
            }
            ownBootCount = 0;
        }
        saveChanges();
    }

    /** Peers learn of the new boot only once it is saved, so that a crash here cannot make an intact disk outdated. */
    public void recordAdmission() throws IOException {
        synchronized (this) {
            ownBootCount = Math.max(ownBootCount, history.getBootCounts(coordinatorId)) + 1;
            hasLostEntries = false;
        }
        saveChanges();
        synchronized (this) {
            history.setBootCounts(coordinatorId, ownBootCount);
        }
    }

    /** Returns whether the repair of the log has found a loss since the last admission. */
    public synchronized boolean hasLostEntries() {
        return hasLostEntries;
    }

    /** Returns whether a log that ends at {@code lastEntryIndex} lacks entries that this coordinator once held. */
    public synchronized boolean hasLostEntries(long lastEntryIndex) {
        return hasLostEntries || lastEntryIndex < getOwnCommitIndex();
    }

    /** Returns whether the disk is new or contradicts the history. The verdict lasts until the next admission. */
    public synchronized boolean detectOutdatedDisk(long lastEntryIndex) {
        if (ownBootCount < history.getBootCounts(coordinatorId) || hasLostEntries(lastEntryIndex)) {
            ownBootCount = 0;
        }
        return ownBootCount == 0;
    }

    /** Returns the failure of the last {@link #saveChanges}. On a full disk it precedes that of the log, which is preallocated. */
    public Optional<IOException> findSaveFailure() {
        return saveFailure;
    }

    public void saveChanges() throws IOException {
        synchronized (fileLock) {
            if (isClosed) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE, "the catalog of coordinator %d is not running".formatted(coordinatorId));
            }
            StoredDiskHistory current = createMessage();
            if (!current.equals(saved)) {
                try {
                    getWriteFormat().replaceFile(file, current);
                } catch (IOException e) {
                    saveFailure = Optional.of(e);
                    throw e;
                }
                saved = current;
                recordSavedIndex(coordinatorId, current.getHistory().getCommitIndexes(coordinatorId));
            }
            saveFailure = Optional.empty();
            recordSavedBounds(current);
        }
    }

    /** Saves the confirmed commit if it has workers that the saved one lacks. Without it, the survey after a crash needs the earlier workers. */
    public void saveConfirmedWorkers() throws IOException {
        if (getConfirmedCommit().getLastWorkerId()
                > saved.getHistory().getConfirmedCommit().getLastWorkerId()) {
            saveChanges();
        }
    }

    /** Makes {@link #removeLogBound} durable. If the disk accepts no new file, it overwrites the old one, and changes only its first sector. */
    void saveBoundRemoval(int peerId) throws IOException {
        synchronized (fileLock) {
            try {
                saveChanges();
            } catch (IOException _) {
                StoredDiskHistory stored = FORMAT.readMessage(file);
                StoredDiskHistory reduced = stored.toBuilder()
                        .removeLogBounds(peerId)
                        .clearPadding()
                        .build();
                if (stored.containsLogBounds(peerId)) {
                    // The field's tag and length take one byte each.
                    ByteString padding = ChecksumPadding.findPadding(
                            stored,
                            stored.getSerializedSize() - reduced.getSerializedSize() - 2,
                            candidate ->
                                    reduced.toBuilder().setPadding(candidate).build());
                    stored = reduced.toBuilder().setPadding(padding).build();
                }
                // Even if the bound is absent, since the failure may have been that of a sync.
                getWriteFormat().overwriteFile(file, stored);
                MessageFile.syncPath(file.resolveSibling("."));
                saved = stored;
                recordSavedBounds(stored);
            }
        }
    }

    private MessageFile<StoredDiskHistory> getWriteFormat() {
        return coordinators.getGeneration() == 0 ? FORMAT_OF_GENERATION_0 : FORMAT;
    }

    private synchronized void resetCoordinators(int count) {
        if (coordinatorId >= count) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "the cluster has %d coordinators, but --index is %d".formatted(count, coordinatorId));
        }
        history.clearBootCounts()
                .clearCommitIndexes()
                .clearSavedCommitIndexes()
                .addAllBootCounts(Collections.nCopies(count, 0L))
                .addAllCommitIndexes(Collections.nCopies(count, -1L))
                .addAllSavedCommitIndexes(Collections.nCopies(count, -1L));
    }

    private synchronized void recordClusterVersion(int number) {
        history.setClusterVersion(Math.max(history.getClusterVersion(), number));
    }

    private synchronized void recordSavedBounds(StoredDiskHistory stored) {
        savedBoundIds.removeIf(id -> !stored.containsLogBounds(id) && !logBounds.containsKey(id));
    }

    private synchronized void recordSavedIndex(int id, long commitIndex) {
        history.setSavedCommitIndexes(id, Math.max(history.getSavedCommitIndexes(id), commitIndex));
    }

    private synchronized StoredDiskHistory createMessage() {
        StoredDiskHistory.Builder message = StoredDiskHistory.newBuilder();
        if (coordinators.getGeneration() != 0) {
            message.setCoordinators(coordinators.toMessage()).setIsLogResetPending(isLogResetPending);
        }
        return message.setHistory(history)
                .setOwnBootCount(ownBootCount)
                .setPosition(position)
                .setHasLostEntries(hasLostEntries)
                .setHasSyncedIndex(true)
                .setDirectoryId(directoryId)
                .putAllLogBounds(logBounds)
                .build();
    }
}
