package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.raft.log.CatalogFiles.GROUP_ID;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.AppliedState;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.LogSyncer;
import io.arimadb.coordinator.catalog.raft.recovery.LogRecovery;
import io.arimadb.coordinator.catalog.raft.recovery.StoredLog;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.UnconfirmedChanges;
import io.arimadb.coordinator.config.CoordinatorConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and replaces this coordinator's Ratis server. Ratis opens only files that {@link LogRecovery} has prepared. */
final class LocalRaftServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalRaftServer.class);
    private static final Duration TERM_SAVE_TIMEOUT = Duration.ofSeconds(10);

    private final CoordinatorConfig config;
    private final CatalogFiles files;
    private final DiskHistoryStore history;
    private final Admission admission;
    private final RaftTransport transport;
    private final Consumer<AppliedState> stateListener;
    private final Runnable roleListener;
    private final Lock restartLock = new ReentrantLock();
    private final Stopwatch unsavedTermAge = Stopwatch.createStarted();
    private final UnconfirmedChanges unconfirmedChanges;
    private volatile RaftServer.@Nullable Division division;
    private boolean isClosed;

    LocalRaftServer(
            CoordinatorConfig config,
            CatalogFiles files,
            DiskHistoryStore history,
            Admission admission,
            RaftTransport transport,
            Consumer<AppliedState> stateListener,
            Runnable roleListener) {
        this.config = config;
        this.files = files;
        this.history = history;
        this.admission = admission;
        this.transport = transport;
        this.stateListener = stateListener;
        this.roleListener = roleListener;
        unconfirmedChanges =
                new UnconfirmedChanges(() -> history.getConfirmedCommit().getLogIndex());
    }

    static RaftPeerId toPeerId(int coordinatorId) {
        return RaftPeerId.valueOf(Integer.toString(coordinatorId));
    }

    static RaftStateMachine getStateMachine(RaftServer.Division division) {
        return (RaftStateMachine) division.getStateMachine();
    }

    void start(StoredLog log) throws IOException {
        LogSyncer syncer = new LogRecovery(files, history, config).prepareLog(log);
        if (division == null || history.hasLostEntries(syncer.getSyncedIndex())) {
            admission.startSurvey();
        }
        List<RaftPeer> members = IntStream.range(0, config.peers().size())
                .mapToObj(id -> RaftPeer.newBuilder().setId(toPeerId(id)).build())
                .toList();
        RaftServer server = RaftServer.newBuilder()
                .setServerId(toPeerId(config.coordinatorId()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, members))
                .setProperties(new CandidateTimeout(
                        RaftSettings.createProperties(files.getRaftDirectory()),
                        () -> findInfo()
                                .filter(DivisionInfo::isAlive)
                                .filter(DivisionInfo::isCandidate)
                                .isPresent()))
                .setParameters(transport.createParameters())
                .setStateMachine(new RaftStateMachine(
                        files,
                        history.getCoordinators().getGeneration(),
                        syncer,
                        unconfirmedChanges,
                        stateListener,
                        roleListener,
                        transport::isAnyFollowerCatchingUp))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP_ID);
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /**
     * Keeps the server able to work. Only one thread calls this. Ratis refuses all writes after one has failed, such as on a
     * full disk, and that write may have left a torn entry.
     */
    void maintainServer() throws IOException {
        RaftServer.Division current = requireNonNull(division);
        if (!isRunning(current) || getStateMachine(current).hasLogFailed() || hasElectionFailed(current)) {
            files.checkWritable();
            restart(current, () -> LOGGER.warn("Restarting the catalog's Raft server after a failure"));
        } else if (current.getInfo().isLeader()) {
            getStateMachine(current).replaceUnreadableFiles(current.getRaftLog(), transport.takeSuspectFiles());
        }
    }

    /**
     * Restarts the server and throws if {@code entries} contradict an entry that it has committed, which an old disk has undone before its
     * confirmation. Ratis refuses to replace that entry until it restarts. The caller has checked that no applied record would be lost.
     */
    void resetCommitIndexOnConflict(RaftServer.Division current, List<LogEntryProto> entries) throws IOException {
        long commitIndex = current.getRaftLog().getLastCommittedIndex();
        SnapshotInfo snapshot = current.getStateMachine().getLatestSnapshot();
        for (LogEntryProto entry : entries) {
            TermIndex local =
                    entry.getIndex() <= commitIndex ? current.getRaftLog().getTermIndex(entry.getIndex()) : null;
            if (local != null && local.getTerm() != entry.getTerm()) {
                if (snapshot == null || snapshot.getIndex() < local.getIndex()) {
                    restart(
                            current,
                            () -> LOGGER.warn(
                                    "Restarting the catalog's Raft server: the leader lacks entry {}", local));
                }
                throw new IOException("the leader lacks the committed entry %s".formatted(local));
            }
        }
    }

    /** Runs {@code action} while no server has the files open. Does nothing if {@code expected} was replaced meanwhile. */
    void restart(RaftServer.Division expected, CheckedRunnable<IOException> action) throws IOException {
        restartLock.lock();
        try {
            if (!isClosed && expected.equals(division)) {
                expected.getRaftServer().close();
                // That call returns at once if Ratis has begun to close by itself, which it may never finish.
                if (expected.getRaftLog().isOpened()) {
                    expected.getRaftLog().close();
                }
                expected.getRaftStorage().close();
                action.run();
                start(new StoredLog(files));
            }
        } finally {
            restartLock.unlock();
        }
    }

    UnconfirmedChanges getUnconfirmedChanges() {
        return unconfirmedChanges;
    }

    /** Returns the latest server, which may have stopped. It does not block. */
    Optional<DivisionInfo> findInfo() {
        return Optional.ofNullable(division).map(RaftServer.Division::getInfo);
    }

    /** Describes a failed write of the log or the disk history, until it is repaired. It does not block. */
    Optional<String> findWriteFailure() {
        return Optional.ofNullable(division)
                .flatMap(current -> getStateMachine(current).findLogFailure())
                .or(history::findSaveFailure)
                .map(cause -> "cannot write its catalog in %s: %s"
                        .formatted(
                                config.dataDirectory(),
                                Throwables.getRootCause(cause).getMessage()));
    }

    Optional<RaftServer.Division> findDivision() {
        return Optional.ofNullable(division).filter(LocalRaftServer::isRunning);
    }

    /** As {@link #getDivision}, without waiting. */
    RaftServer.Division getRunningDivision() {
        return findDivision().orElseThrow(this::createStoppedFailure);
    }

    /** Waits for a restart that is in progress. */
    RaftServer.Division getDivision() {
        return findDivision()
                .or(() -> {
                    if (Uninterruptibles.tryLockUninterruptibly(restartLock, RaftSettings.REQUEST_TIMEOUT)) {
                        restartLock.unlock();
                    }
                    return findDivision();
                })
                .orElseThrow(this::createStoppedFailure);
    }

    TermIndex getLastEntry(RaftServer.Division current) {
        SnapshotInfo snapshot = current.getStateMachine().getLatestSnapshot();
        TermIndex snapshotEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
        TermIndex logEntry;
        try {
            logEntry = current.getRaftLog().getLastEntryTermIndex();
        } catch (IllegalStateException _) {
            // The log was closed after the caller found it open.
            return getLastEntry(getDivision());
        }
        return logEntry == null || logEntry.getIndex() < snapshotEntry.getIndex() ? snapshotEntry : logEntry;
    }

    @Override
    public void close() throws IOException {
        restartLock.lock();
        try {
            boolean wasClosed = isClosed;
            isClosed = true;
            if (division != null && !wasClosed) {
                division.getRaftServer().close();
                history.saveChanges();
            }
        } finally {
            restartLock.unlock();
        }
    }

    /** After a failed write, Ratis closes the log and leaves the server alive. */
    private static boolean isRunning(RaftServer.Division current) {
        return current.getInfo().isAlive() && current.getRaftLog().isOpened();
    }

    /** A candidate that cannot save its new term ends its election, and Ratis never starts another. */
    private boolean hasElectionFailed(RaftServer.Division current) throws IOException {
        DivisionInfo info = current.getInfo();
        if (!info.isCandidate()
                || info.getCurrentTerm()
                        <= current.getRaftStorage()
                                .getMetadataFile()
                                .getMetadata()
                                .getTerm()) {
            unsavedTermAge.reset().start();
        }
        return unsavedTermAge.elapsed().compareTo(TERM_SAVE_TIMEOUT) > 0;
    }

    private ArimadbException createStoppedFailure() {
        return new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "the catalog of coordinator %d is not running".formatted(config.coordinatorId()));
    }
}
