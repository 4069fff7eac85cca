package io.arimadb.coordinator.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.InvalidProtocolBufferException;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.CatalogCodec;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CatalogStateMachine;
import io.arimadb.rpc.proto.CatalogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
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
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Feeds committed entries to {@link CatalogStateMachine}, and writes and loads its snapshots. */
final class RaftStateMachine extends BaseStateMachine {
    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(10);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    private final CatalogFiles files;
    private final LogSyncer syncer;
    private final Consumer<CatalogState> stateListener;
    private final Runnable roleListener;
    private volatile CatalogState state = CatalogState.EMPTY;
    private volatile boolean hasLogFailed;
    private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
    private @Nullable Future<SingleFileSnapshotInfo> pendingSnapshot;
    /** The size of the entries that were applied since this process last wrote a snapshot. */
    private final AtomicLong appliedBytes = new AtomicLong();

    RaftStateMachine(
            CatalogFiles files, LogSyncer syncer, Consumer<CatalogState> stateListener, Runnable roleListener) {
        this.files = files;
        this.syncer = syncer;
        this.stateListener = stateListener;
        this.roleListener = roleListener;
    }

    /** Ratis's own entries give the empty record. */
    static CatalogRecord parseRecord(LogEntryProto entry) {
        try {
            return CatalogRecord.parseFrom(
                    entry.getStateMachineLogEntry().getLogData().toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public DataApi data() {
        return syncer;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        reinitialize();
    }

    @Override
    public void reinitialize() throws IOException {
        syncer.cancelTruncation();
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    /** Ratis pauses the state machine while it replaces the snapshot directory with the leader's snapshot. */
    @Override
    public synchronized void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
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
        applyRecord(parseRecord(entry), entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Ratis's own entries advance the state's log index too, since reads wait for that index. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        applyRecord(CatalogRecord.getDefaultInstance(), term, index);
    }

    /**
     * Writes the immutable state in the background, so that commits continue. Ratis calls this after each batch of
     * entries.
     */
    @Override
    public synchronized long takeSnapshot() throws IOException {
        if (pendingSnapshot == null) {
            if (!isSnapshotDue()) {
                return RaftLog.INVALID_LOG_INDEX;
            }
            CatalogState snapshotState = state;
            TermIndex position = getLastAppliedTermIndex();
            pendingSnapshot = Futures.submit(
                    () -> writeSnapshot(snapshotState, position),
                    task -> Thread.ofPlatform()
                            .daemon()
                            .name("catalog-snapshot")
                            .start(task));
        }
        Future<SingleFileSnapshotInfo> snapshot = pendingSnapshot;
        if (!snapshot.isDone()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        pendingSnapshot = null;
        return publishSnapshot(requireNonNull(Futures.getChecked(snapshot, IOException.class)));
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
        roleListener.run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        hasLogFailed = true;
    }

    boolean hasLogFailed() {
        return hasLogFailed;
    }

    @Override
    public void notifyLeaderReady() {
        roleListener.run();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        roleListener.run();
    }

    /** The limit on the log's bytes grows with the snapshot, so that a large catalog is not rewritten more often. */
    private boolean isSnapshotDue() {
        SingleFileSnapshotInfo latest = latestSnapshot;
        long entryCount = state.getLogIndex() - (latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex());
        long byteCount = appliedBytes.get();
        return entryCount >= RaftSettings.SNAPSHOT_INTERVAL_ENTRIES
                || (byteCount >= RaftSettings.SNAPSHOT_INTERVAL_BYTES
                        && (latest == null
                                || byteCount
                                        >= latest.getFile().getPath().toFile().length()));
    }

    private void applyRecord(CatalogRecord record, long term, long index) {
        setState(CatalogStateMachine.applyRecord(state, record, term, index), TermIndex.valueOf(term, index));
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        latestSnapshot = snapshot;
        if (snapshot != null) {
            setState(
                    CatalogCodec.decodeState(
                            SnapshotFiles.FORMAT.readMessage(snapshot.getFile().getPath())),
                    snapshot.getTermIndex());
        }
    }

    private void setState(CatalogState newState, TermIndex position) {
        state = newState;
        setLastAppliedTermIndex(position);
        stateListener.accept(newState);
    }

    private SingleFileSnapshotInfo writeSnapshot(CatalogState snapshotState, TermIndex position) throws IOException {
        try {
            return new SingleFileSnapshotInfo(
                    new FileInfo(files.getTemporarySnapshotFile(), SnapshotFiles.writeSnapshot(files, snapshotState)),
                    position);
        } catch (IOException e) {
            Files.deleteIfExists(files.getTemporarySnapshotFile());
            Blocking.sleep(SNAPSHOT_RETRY_DELAY);
            throw e;
        }
    }

    private long publishSnapshot(SingleFileSnapshotInfo written) throws IOException {
        SingleFileSnapshotInfo latest = latestSnapshot;
        boolean isSuperseded = getLifeCycleState() != LifeCycle.State.RUNNING
                || (latest != null && latest.getIndex() >= written.getIndex());
        if (isSuperseded) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        MD5Hash digest = written.getFile().getFileDigest();
        Path file = SnapshotFiles.publishSnapshot(files, written.getTermIndex(), digest);
        latestSnapshot = new SingleFileSnapshotInfo(new FileInfo(file, digest), written.getTermIndex());
        appliedBytes.set(0);
        return written.getIndex();
    }
}
