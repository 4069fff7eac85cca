package io.arimadb.coordinator.catalog.raft.admission;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a starting coordinator may take part in Raft. Raft assumes that a disk never forgets an entry or a vote,
 * and an old copy of a disk looks like a restart, so every boot must be admitted.
 *
 * <pre>
 * SURVEYING -> VOTING       nothing contradicts the disk, and enough peers or workers could have
 * SURVEYING -> VOTING       a majority of intact peers has no later log, or all logs are empty
 * SURVEYING -> VOTING       a coordinator offers a recovered catalog, and {@link RecoveryGuard} lets it supersede the other disks
 * SURVEYING -> VOTING       this process already ran before its generation started, or no log goes beyond that start
 * SURVEYING -> CATCHING_UP  the disk is empty or outdated, and the other voters have a leader and a majority
 * CATCHING_UP -> VOTING     everything that was in the leader's log is committed here
 * </pre>
 */
public final class Admission {
    /** How long a restart waits to hear from every peer before it accepts a majority. */
    public static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(Admission.class);

    public enum Stage {
        /** Neither sends nor accepts Raft messages. */
        SURVEYING,
        /** Accepts entries, but does not vote, campaign or confirm reads. */
        CATCHING_UP,
        VOTING
    }

    /** Asks the workers for the commits that they have seen. */
    public interface WitnessSurvey {
        /** Returns whether so many have answered that every acknowledged commit is accounted for. */
        boolean surveyWitnesses(List<CoordinatorStatus> peers) throws IOException;
    }

    private final DiskHistoryStore history;
    private final int coordinatorCount;
    private final LongSupplier nanoClock;
    private final Supplier<TermIndex> witnessedEntry;
    private final WitnessSurvey witnessSurvey;
    /** By coordinator id. A peer's later answer replaces its earlier one, which may have come from a foreign disk. */
    private final Map<Integer, TermIndex> surveyedEntries = new HashMap<>();

    private volatile boolean hasSurveyedWitnesses;
    private volatile Stage stage = Stage.SURVEYING;
    private volatile long stageStartNanos;
    /** The highest term of any surveyed node. A vote that the disk has forgotten was in no later term. */
    private volatile long surveyedTerm;
    /** The latest log of any surveyed node. It includes the committed entries that the disk has forgotten. */
    private volatile TermIndex surveyedEntry = TermIndex.INITIAL_VALUE;

    private CoordinatorStatus catchUpTarget = CoordinatorStatus.getDefaultInstance();

    /** {@code witnessedEntry} returns an entry that is known to be committed. */
    public Admission(
            DiskHistoryStore history,
            int coordinatorCount,
            LongSupplier nanoClock,
            Supplier<TermIndex> witnessedEntry,
            WitnessSurvey witnessSurvey) {
        this.witnessSurvey = witnessSurvey;
        this.witnessedEntry = witnessedEntry;
        this.history = history;
        this.coordinatorCount = coordinatorCount;
        this.nanoClock = nanoClock;
    }

    /** Ends any earlier admission, and starts the survey timeout. */
    public void startSurvey() {
        stage = Stage.SURVEYING;
        hasSurveyedWitnesses = false;
        catchUpTarget = CoordinatorStatus.getDefaultInstance();
        stageStartNanos = nanoClock.getAsLong();
    }

    public Stage getStage() {
        return stage;
    }

    /** Returns the term that the local server must reach, since it may neither vote nor follow in an earlier one. */
    public long getMinTerm() {
        return stage == Stage.SURVEYING ? 0 : surveyedTerm;
    }

    /**
     * Advances the stage. Only one thread calls this.
     *
     * @param peers the answers to one round of requests, whose histories are already merged
     */
    public void updateStage(CoordinatorStatus local, List<CoordinatorStatus> peers) throws IOException {
        switch (stage) {
            case SURVEYING -> evaluateSurvey(local, peers);
            case CATCHING_UP -> evaluateCatchUp(local, peers);
            case VOTING -> {
                if (hasStageTimedOut() && getLastEntry(local).compareTo(surveyedEntry) < 0) {
                    var _ = surveyWitnesses(peers);
                }
            }
        }
    }

    /** A deposed leader must not be helped to a majority by a node that has forgotten its vote for the successor. */
    public void checkLeader(long leaderTerm) {
        if (stage == Stage.SURVEYING || leaderTerm < surveyedTerm) {
            throw createRefusal("follow a leader of term " + leaderTerm);
        }
    }

    /** Applies to this coordinator's own campaigns too, since a candidate votes for itself. */
    public void checkCandidate(RequestVoteRequestProto request) {
        long candidateTerm = request.getCandidateTerm();
        TermIndex candidateLastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
        // The log bound expires, or the death of a peer with an uncommitted entry would block every election.
        if (stage != Stage.VOTING
                || (!request.getPreVote() && candidateTerm <= surveyedTerm)
                || candidateLastEntry.compareTo(witnessedEntry.get()) < 0
                || (candidateLastEntry.compareTo(surveyedEntry) < 0 && !(hasStageTimedOut() && hasSurveyedWitnesses))) {
            throw createRefusal("vote for this candidate of term " + candidateTerm);
        }
    }

    private void evaluateSurvey(CoordinatorStatus local, List<CoordinatorStatus> peers) throws IOException {
        for (CoordinatorStatus peer : peers) {
            surveyedTerm = Math.max(surveyedTerm, peer.getTerm());
            surveyedEntries.put(peer.getCoordinatorId(), getLastEntry(peer));
        }
        surveyedEntry =
                surveyedEntries.values().stream().max(TermIndex::compareTo).orElse(TermIndex.INITIAL_VALUE);
        boolean hasAllPeers = peers.size() + 1 == coordinatorCount;
        // Every majority that has committed an entry includes one of these peers. An empty disk proves nothing.
        // Nor do peers that are starting too, unless all answer: a missing one may have been recovered.
        boolean hasIntactMajority = coordinatorCount == 1
                || Quorum.isMajority(
                        peers.stream()
                                .filter(peer -> peer.getLastEntryIndex() >= 0 && !peer.getLostEntries())
                                .filter(peer -> hasAllPeers || peer.getVoter())
                                .count(),
                        coordinatorCount);
        List<CoordinatorStatus> statuses =
                Stream.concat(Stream.of(local), peers.stream()).toList();
        Optional<CatalogPosition> recovery = statuses.stream()
                .filter(CoordinatorStatus::hasRecovery)
                .max(Comparator.comparing(CoordinatorStatus::getRecovery, CatalogPositions.ORDER))
                .filter(recovered -> RecoveryGuard.canStart(recovered, statuses, coordinatorCount))
                .map(CoordinatorStatus::getRecovery)
                .filter(position -> RollbackGuard.toEntry(position).compareTo(witnessedEntry.get()) >= 0);
        if (recovery.isPresent()) {
            history.recordRecovery(recovery.get());
            peers.stream()
                    .map(CoordinatorStatus::getHistory)
                    .filter(other -> other.getClusterId().equals(history.getClusterId()))
                    .forEach(history::mergeHistory);
            admitVoter();
        } else if (RecoveryGuard.hasUnwitnessedRecovery(local)) {
            LOGGER.debug("Waiting, since {}", RecoveryGuard.REFUSAL);
        } else if (!history.detectOutdatedDisk(local.getLastEntryIndex())) {
            boolean hasWaited =
                    hasAllPeers || (Quorum.isMajority(peers.size() + 1, coordinatorCount) && hasStageTimedOut());
            if (hasWaited && (hasIntactMajority || surveyWitnesses(peers))) {
                admitVoter();
            }
        } else if (hasAllPeers
                && (hasIntactMajority
                        || (local.getLastEntryIndex() < 0
                                && peers.stream().noneMatch(CoordinatorStatus::getLostEntries)))
                && getLastEntry(local).compareTo(surveyedEntry) >= 0
                && !history.hasLostEntries(local.getLastEntryIndex())) {
            admitVoter();
        } else if (hasAllPeers && areAllAtStart(statuses) && surveyWitnesses(peers)) {
            admitVoter();
        } else if (updateCatchUpTarget(peers)) {
            LOGGER.info(
                    "The catalog is empty or outdated; catching up from log index {} to {} before voting",
                    local.getLastEntryIndex(),
                    catchUpTarget.getLastEntryIndex());
            stage = Stage.CATCHING_UP;
        }
    }

    /** The new coordinators of a generation may be its majority, and then have no leader to catch up from. */
    private boolean areAllAtStart(List<CoordinatorStatus> statuses) {
        CatalogPosition start = history.getCoordinators().start();
        return start.getLogIndex() != 0
                && statuses.stream().noneMatch(CoordinatorStatus::getLostEntries)
                && statuses.stream()
                        .map(Admission::getLastEntry)
                        .max(TermIndex::compareTo)
                        .equals(Optional.of(RollbackGuard.toEntry(start)));
    }

    private boolean surveyWitnesses(List<CoordinatorStatus> peers) throws IOException {
        hasSurveyedWitnesses = hasSurveyedWitnesses || witnessSurvey.surveyWitnesses(peers);
        return hasSurveyedWitnesses;
    }

    private void evaluateCatchUp(CoordinatorStatus local, List<CoordinatorStatus> peers) throws IOException {
        updateCatchUpTarget(peers);
        if (local.getCommitIndex() >= catchUpTarget.getLastEntryIndex()) {
            LOGGER.info("The catalog has caught up to log index {}", local.getCommitIndex());
            admitVoter();
        }
    }

    /** The target is fixed within a term, so that a stream of writes cannot keep it out of reach. */
    @CanIgnoreReturnValue
    private boolean updateCatchUpTarget(List<CoordinatorStatus> peers) {
        Optional<CoordinatorStatus> leader = Quorum.findConfirmedLeader(peers, coordinatorCount);
        leader.map(CoordinatorStatus::getHistory).ifPresent(history::adoptHistory);
        Optional<CoordinatorStatus> newLeader = leader.filter(status -> status.getTerm() > catchUpTarget.getTerm());
        catchUpTarget = newLeader.orElse(catchUpTarget);
        return newLeader.isPresent();
    }

    /** Needs no survey in a process that ran before its generation started: it has cast no vote in it, and acknowledged no entry. */
    public void admitVoter() throws IOException {
        history.recordAdmission();
        stageStartNanos = nanoClock.getAsLong();
        stage = Stage.VOTING;
    }

    private boolean hasStageTimedOut() {
        return nanoClock.getAsLong() - stageStartNanos >= SURVEY_TIMEOUT.toNanos();
    }

    private ArimadbException createRefusal(String action) {
        return new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "a coordinator in stage %s that surveyed term %d cannot %s".formatted(stage, surveyedTerm, action));
    }

    public static TermIndex getLastEntry(CoordinatorStatus status) {
        return TermIndex.valueOf(status.getLastEntryTerm(), status.getLastEntryIndex());
    }
}
