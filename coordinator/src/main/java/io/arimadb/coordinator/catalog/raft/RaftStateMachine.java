package io.arimadb.coordinator.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.AppliedState;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogEntries;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.coordinator.catalog.raft.recovery.LogRecovery;
import io.arimadb.coordinator.catalog.raft.witness.CommitConfirmation;
import io.arimadb.coordinator.catalog.raft.witness.UnconfirmedChanges;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds committed entries to {@link CatalogStateMachine}, and writes and loads its snapshots. */
final class RaftStateMachine extends BaseStateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftStateMachine.class);
    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(10);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final CatalogFiles files;
    private final long generation;
    private final LogSyncer syncer;
    private final UnconfirmedChanges unconfirmedChanges;
    private final Consumer<AppliedState> stateListener;
    private final Runnable roleListener;
    private final BooleanSupplier isAnyFollowerCatchingUp;
    private volatile @Nullable Throwable logFailure;
    private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
    private @Nullable Future<PendingSnapshot> pendingSnapshot;
    /** Present from a failed write until its retry. */
    private volatile Optional<SnapshotSource> unwrittenSnapshot = Optional.empty();

    private boolean hasUnreportedSnapshot;
    private volatile AppliedEntry applied = new AppliedEntry(CatalogState.EMPTY, TermIndex.INITIAL_VALUE);
    /** The size of the entries that were applied since this process last wrote a snapshot. */
    private final AtomicLong appliedBytes = new AtomicLong();

    private record AppliedEntry(CatalogState state, TermIndex lastEntry) {}

    private record PendingSnapshot(SnapshotFiles.WrittenSnapshot written, TermIndex lastEntry) {}

    /** The kinds of file that a leader has failed to send to a follower. */
    enum SuspectFile {
        SEGMENT,
        SNAPSHOT
    }

    RaftStateMachine(
            CatalogFiles files,
            long generation,
            LogSyncer syncer,
            UnconfirmedChanges unconfirmedChanges,
            Consumer<AppliedState> stateListener,
            Runnable roleListener,
            BooleanSupplier isAnyFollowerCatchingUp) {
        this.isAnyFollowerCatchingUp = isAnyFollowerCatchingUp;
        this.unconfirmedChanges = unconfirmedChanges;
        this.files = files;
        this.generation = generation;
        this.syncer = syncer;
        this.stateListener = stateListener;
        this.roleListener = roleListener;
    }

    @Override
    public DataApi data() {
        return syncer;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        LogRecovery.checkLoadedTerm(
                files, raftStorage.getMetadataFile().getMetadata().getTerm());
        storage.init(raftStorage);
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    /** Returns the state after all entries of {@code log}, committed or not. */
    CatalogState previewLog(RaftLog log) throws IOException {
        CatalogState state = applied.state;
        for (LogEntryProto entry; (entry = log.get(state.getLogIndex() + 1)) != null; ) {
            state = LogEntries.applyEntry(state, entry);
        }
        return state;
    }

    /** Replaces a leader's unreadable files with a snapshot of the state in memory, which its followers then receive. */
    synchronized void replaceUnreadableFiles(RaftLog log, Set<SuspectFile> suspectFiles) throws IOException {
        SingleFileSnapshotInfo latest = latestSnapshot;
        AppliedEntry current = applied;
        boolean hasUnreadableSegment =
                suspectFiles.contains(SuspectFile.SEGMENT) && current.lastEntry.getIndex() > getSnapshotIndex();
        if (hasUnreadableSegment || (latest != null && isUnreadable(latest.getFile(), suspectFiles))) {
            LOGGER.warn(
                    "A file of the catalog cannot be read; writing a snapshot of log index {}",
                    current.lastEntry.getIndex());
            publishSnapshot(new PendingSnapshot(SnapshotFiles.writeSnapshot(files, current.state), current.lastEntry));
            var _ = log.purge(current.lastEntry.getIndex());
        }
    }

    /** Returns a snapshot that includes {@code logIndex}. If there is none, repeated calls write one once that index is applied. */
    synchronized Optional<SnapshotSource> pollSnapshot(long logIndex) throws IOException {
        if (getSnapshotIndex() < logIndex) {
            advanceSnapshot(applied.lastEntry.getIndex() >= logIndex);
        }
        return getSnapshotIndex() < logIndex
                ? unwrittenSnapshot.filter(source -> source.lastEntry().getIndex() >= logIndex)
                : Optional.ofNullable(latestSnapshot)
                        .map(latest -> SnapshotSource.ofFile(latest.getTermIndex(), latest.getFile()));
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** Ratis asks on every append, and the storage would list its directory each time until there is a snapshot. */
    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return latestSnapshot;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        appliedBytes.addAndGet(entry.getSerializedSize());
        applyRecord(LogEntries.parseRecord(entry), entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Ratis's own entries advance the state's log index too, since reads wait for that index. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        applyRecord(CatalogRecord.getDefaultInstance(), term, index);
    }

    /** Ratis calls this after each batch of entries, and purges the log up to the returned index. */
    @Override
    public synchronized long takeSnapshot() throws IOException {
        advanceSnapshot(isSnapshotDue());
        boolean isNew = hasUnreportedSnapshot;
        hasUnreportedSnapshot = false;
        return isNew ? getSnapshotIndex() : RaftLog.INVALID_LOG_INDEX;
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
        roleListener.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        logFailure = cause;
    }

    synchronized boolean isWritingSnapshot() {
        return pendingSnapshot != null && !pendingSnapshot.isDone();
    }

    boolean hasLogFailed() {
        return logFailure != null;
    }

    Optional<Throwable> findLogFailure() {
        return Optional.ofNullable(logFailure);
    }

    @Override
    public void notifyLeaderReady() {
        roleListener.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        roleListener.run();
    }

    /** Writes the immutable state in the background, so that commits continue, and publishes it at a later call. */
    private void advanceSnapshot(boolean isDue) throws IOException {
        if (pendingSnapshot == null && isDue) {
            AppliedEntry current = applied;
            pendingSnapshot = Futures.submit(
                    () -> writeSnapshot(current),
                    task -> Thread.ofPlatform()
                            .daemon()
                            .name("catalog-snapshot")
                            .start(task));
        }
        Future<PendingSnapshot> snapshot = pendingSnapshot;
        if (snapshot == null || !snapshot.isDone()) {
            return;
        }
        pendingSnapshot = null;
        PendingSnapshot finished = requireNonNull(Futures.getChecked(snapshot, IOException.class));
        if (getSnapshotIndex() >= finished.lastEntry.getIndex()) {
            Files.delete(finished.written.file());
        } else {
            publishSnapshot(finished);
            hasUnreportedSnapshot = true;
        }
    }

    private long getSnapshotIndex() {
        SingleFileSnapshotInfo latest = latestSnapshot;
        return latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex();
    }

    /**
     * The limit on the log's bytes grows with the snapshot, so that a large catalog is not rewritten more often. Only that limit applies while a
     * follower catches up, since the entries below it are smaller than the snapshot that would replace them, or than 16 MiB.
     */
    boolean isSnapshotDue() {
        SingleFileSnapshotInfo latest = latestSnapshot;
        long entryCount = applied.state.getLogIndex() - getSnapshotIndex();
        long byteCount = appliedBytes.get();
        return (entryCount >= RaftSettings.SNAPSHOT_INTERVAL_ENTRIES && !isAnyFollowerCatchingUp.getAsBoolean())
                || (byteCount >= RaftSettings.SNAPSHOT_INTERVAL_BYTES
                        && (latest == null
                                || byteCount
                                        >= latest.getFile().getPath().toFile().length()));
    }

    private void applyRecord(CatalogRecord record, long term, long index) {
        if (applied.state.getCoordinators().getGeneration() > generation) {
            // The next generation uses these indexes again.
            setLastAppliedTermIndex(TermIndex.valueOf(term, index));
            return;
        }
        CatalogState next = CatalogStateMachine.applyRecord(applied.state, record, term, index);
        if (record.hasCommand() && CommitConfirmation.isRequiredForReads(record)) {
            unconfirmedChanges.addChange(applied.state, next);
        }
        setState(next, TermIndex.valueOf(term, index));
    }

    /** Ratis's own search takes a failure to list the directory for the absence of a snapshot. */
    void loadSnapshot() throws IOException {
        List<Path> snapshots = SnapshotFiles.listSnapshots(files);
        if (!snapshots.isEmpty()) {
            Path file = snapshots.getFirst();
            TermIndex lastEntry = SnapshotFiles.getLastEntry(file);
            latestSnapshot =
                    new SingleFileSnapshotInfo(new FileInfo(file, SnapshotFiles.repairDigest(file)), lastEntry);
            CatalogState state = SnapshotFiles.readState(file);
            unconfirmedChanges.addChange(null, state);
            setState(state, lastEntry);
        }
    }

    private void setState(CatalogState newState, TermIndex position) {
        applied = new AppliedEntry(newState, position);
        setLastAppliedTermIndex(position);
        stateListener.accept(new AppliedState(newState, position.getTerm()));
    }

    /** Ratis fails to send a missing or shortened snapshot before {@link RaftTransport} can notice. */
    private static boolean isUnreadable(FileInfo snapshot, Set<SuspectFile> suspectFiles) throws IOException {
        return snapshot.getPath().toFile().length() != snapshot.getFileSize()
                || (suspectFiles.contains(SuspectFile.SNAPSHOT)
                        && SnapshotFiles.findHeader(snapshot.getPath()).isEmpty());
    }

    private PendingSnapshot writeSnapshot(AppliedEntry source) throws IOException {
        try {
            return new PendingSnapshot(SnapshotFiles.writeSnapshot(files, source.state), source.lastEntry);
        } catch (IOException e) {
            unwrittenSnapshot = Optional.of(SnapshotSource.ofState(source.lastEntry, source.state));
            Blocking.sleep(SNAPSHOT_RETRY_DELAY);
            unwrittenSnapshot = Optional.empty();
            throw e;
        }
    }

    private void publishSnapshot(PendingSnapshot snapshot) throws IOException {
        Path file = SnapshotFiles.publishSnapshot(files, snapshot.lastEntry, snapshot.written);
        latestSnapshot = new SingleFileSnapshotInfo(new FileInfo(file, snapshot.written.digest()), snapshot.lastEntry);
        appliedBytes.set(0);
    }
}
