package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.AppliedState;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.CoordinatorSet;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.raft.CatalogSimulation.PlantedFault;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.witness.CommitConfirmation;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.coordinator.catalog.raft.witness.WitnessQuorums;
import io.arimadb.coordinator.config.CoordinatorConfig.Peer;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CoordinatorProfile;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * One machine of {@link CatalogSimulation}. Elections and replication are a model of Ratis, and the steps are those of {@link RaftNode} and
 * {@link GenerationMonitor}. The admission, the disk history, the rollback guard, the quorums and the state machine are the production code.
 */
final class ModelCoordinator {
    final int id;
    final Peer address;
    ModelEntry log = ModelEntry.EMPTY_LOG;
    CatalogState state = CatalogState.EMPTY;
    boolean isUp;
    boolean isLeader;
    /** Machines reach each other only within one side. */
    int side;

    private final CatalogSimulation simulation;
    private final Path historyFile;
    private final Map<Integer, Long> matchIndexesById = new HashMap<>();
    private List<Peer> commandLine;
    private long term;
    private long appliedTerm;
    private int votedId = -1;
    private ModelEntry committed = ModelEntry.EMPTY_LOG;
    private long bootId;
    private ModelEntry receivedStart = ModelEntry.EMPTY_LOG;
    private boolean isExcluded;
    private boolean hasSurveyed;
    private CoordinatorSet learnedSet = CoordinatorSet.ORIGINAL;
    private WitnessReports reports;
    private DiskHistoryStore history;
    private RollbackGuard guard;
    private Admission admission;

    /** {@code history} is empty if that file is absent. */
    record Disk(
            ModelEntry log,
            ModelEntry receivedStart,
            long term,
            int votedId,
            List<Peer> commandLine,
            Optional<byte[]> history) {
        static Disk createEmpty(List<Peer> commandLine) {
            return new Disk(ModelEntry.EMPTY_LOG, ModelEntry.EMPTY_LOG, 0, -1, commandLine, Optional.empty());
        }
    }

    ModelCoordinator(CatalogSimulation simulation, int id, List<Peer> commandLine, Path historyFile) {
        this.simulation = simulation;
        this.id = id;
        this.commandLine = commandLine;
        this.historyFile = historyFile;
        address = commandLine.get(id);
    }

    /** Starts as a member of a new cluster whose first entries are {@code first}. */
    void startWithLog(ModelEntry first) throws IOException {
        log = first;
        term = first.termIndex.getTerm();
        start();
        applyEntries(first);
        admission.admitVoter();
    }

    void start() throws IOException {
        isUp = true;
        state = CatalogState.EMPTY;
        appliedTerm = 0;
        hasSurveyed = false;
        learnedSet = CoordinatorSet.ORIGINAL;
        reports = new WitnessReports(() -> state);
        history = new DiskHistoryStore(historyFile, id, commandLine.size());
        bootId = simulation.plantedFault == PlantedFault.NO_DIRECTORY_ID
                ? simulation.createId()
                : history.createBootId();
        history.saveChanges();
        openNode();
    }

    void crash() {
        isUp = false;
        isLeader = false;
    }

    Disk copyDisk() throws IOException {
        return new Disk(
                log,
                receivedStart,
                term,
                votedId,
                commandLine,
                Files.exists(historyFile) ? Optional.of(Files.readAllBytes(historyFile)) : Optional.empty());
    }

    void replaceDisk(Disk disk) throws IOException {
        crash();
        log = disk.log;
        receivedStart = disk.receivedStart;
        term = disk.term;
        votedId = disk.votedId;
        commandLine = disk.commandLine;
        Files.deleteIfExists(historyFile);
        if (disk.history.isPresent()) {
            Files.write(historyFile, disk.history.get());
        }
    }

    CoordinatorSet getSet() {
        return history.getCoordinators();
    }

    long getGeneration() {
        return getSet().getGeneration();
    }

    List<Peer> getPeers() {
        return getGeneration() == 0 ? commandLine : getSet().getPeers();
    }

    boolean isVoter() {
        return !isExcluded && admission.getStage() == Admission.Stage.VOTING;
    }

    boolean isSealed() {
        return state.getCoordinators().getGeneration() > getGeneration();
    }

    boolean hasFoundRollback() {
        return guard.findRollback().isPresent();
    }

    CoordinatorProfile getProfile() {
        return CoordinatorProfile.newBuilder()
                .setRpcAddress(address.rpcAddress().toString())
                .setBootId(bootId)
                .setSupportedVersions(VersionRange.SUPPORTED.toMessage())
                .setGeneration(getGeneration())
                .setIsVoter(isVoter())
                .setHasEmptyLog(log.getIndex() < 0)
                .build();
    }

    /** One round of {@link PeerMonitor}. */
    void exchangeStatuses() throws IOException {
        List<CoordinatorStatus> statuses = new ArrayList<>();
        for (ModelCoordinator peer : listReachablePeers()) {
            peer.mergeStatus(getStatus());
            statuses.add(peer.getStatus());
            mergeStatus(statuses.getLast());
        }
        admission.updateStage(getStatus(), statuses);
        raiseTerm(admission.getMinTerm());
        history.saveChanges();
    }

    /** A worker's heartbeat. Returns the position that the worker keeps. */
    CatalogPosition exchangePosition(int workerId, CatalogPosition position) {
        return reports.reportPosition("worker " + workerId, position).orElse(position);
    }

    void campaign() {
        int size = getPeers().size();
        if (isLeader || (size > 1 && !mayVoteFor(this, term + 1))) {
            return;
        }
        raiseTerm(term + 1);
        votedId = id;
        int voteCount = 1;
        for (ModelCoordinator peer : listReachablePeers()) {
            if (peer.mayVoteFor(this, term)) {
                peer.raiseTerm(term);
                if (peer.term == term && peer.votedId < 0 && log.termIndex.compareTo(peer.log.termIndex) >= 0) {
                    peer.votedId = id;
                    voteCount++;
                }
            }
        }
        if (Quorum.isMajority(voteCount, size)) {
            isLeader = true;
            matchIndexesById.clear();
            log = log.appendRecord(
                    term,
                    CatalogRecord.newBuilder().setGeneration(getGeneration()).build());
        }
    }

    /** Does nothing unless this coordinator leads and serves statements. */
    void appendCommand(CatalogCommand command) {
        if (isReadyLeader() && !isSealed() && !hasFoundRollback() && hasSurveyed) {
            log = log.appendRecord(term, simulation.createRecord(command, getGeneration()));
        }
    }

    void replicateLog() {
        for (ModelCoordinator peer : listReachablePeers()) {
            raiseTerm(peer.term);
            if (isLeader
                    && !isExcluded
                    && !(isReadyLeader() && guard.hasDiverged(peer.id))
                    && peer.acceptEntries(this)) {
                matchIndexesById.put(peer.id, log.getIndex());
            }
        }
        long copyCount = 1
                + matchIndexesById.values().stream()
                        .filter(index -> index == log.getIndex())
                        .count();
        if (isLeader && Quorum.isMajority(copyCount, getPeers().size())) {
            applyEntries(log);
        }
    }

    /** Returns the state that a linearizable read gives, if it succeeds. */
    Optional<CatalogState> readState() {
        Map<String, CatalogPosition> earlierReports = guard.getOpenReports();
        List<CoordinatorStatus> statuses = Stream.concat(Stream.of(this), listReachablePeers().stream())
                .map(ModelCoordinator::getStatus)
                .toList();
        Optional<CoordinatorStatus> leader = Quorum.findConfirmedLeader(
                        statuses, getPeers().size())
                .filter(status -> status.getTerm() >= appliedTerm || isOrderedByIndex())
                .filter(status -> state.getLogIndex() >= status.getCommitIndex());
        if (!isVoter() || leader.isEmpty() || isSealed()) {
            return Optional.empty();
        }
        if (!hasSurveyed) {
            hasSurveyed = getPeers().size() > 1 || surveyWorkers();
            return hasSurveyed ? readState() : Optional.empty();
        }
        guard.verifyRead(earlierReports, state);
        if (hasFoundRollback()
                || !(new AppliedState(state, appliedTerm).includesCommitsOf(leader.get()) || isOrderedByIndex())) {
            return Optional.empty();
        }
        ModelCoordinator source = simulation
                .findReachable(this, getPeers().get(leader.get().getCoordinatorId()))
                .orElseThrow();
        assertThat(state.equals(source.log.getPrefix(state.getLogIndex()).state))
                .as("the state of a read is that of the leader's log: %s%s", this, source)
                .isTrue();
        return Optional.of(state);
    }

    /** One attempt of a {@code CommitConfirmation}. Returns whether the local state is confirmed. */
    boolean confirmState() {
        CatalogPosition position = state.getLineage().position();
        int size = getPeers().size();
        long peerCount = listReachablePeers().stream()
                .filter(peer -> peer.hasApplied(position))
                .count();
        boolean isConfirmed = position.getLogIndex() > 0
                && (Quorum.confirmsWithoutWorkers(peerCount, size)
                        || (getQuorums()
                                        .confirmsCommit(
                                                state, history.getConfirmedCommit(), simulation.savePosition(this))
                                && Quorum.isMajority(peerCount + 1, size))
                        || (size == 1 && simulation.plantedFault == PlantedFault.SINGLE_COMMIT_WITHOUT_QUORUM));
        if (isConfirmed) {
            history.recordConfirmation(CommitConfirmation.describeCommit(state));
        }
        return isConfirmed;
    }

    /** One round of {@link GenerationMonitor}, with its {@link StartCondition}. It announces a start only in the next round, so faults can intervene. */
    void checkGeneration() throws IOException {
        for (Peer peer : Stream.concat(getPeers().stream(), getLatestSet().getPeers().stream())
                .toList()) {
            simulation.findReachable(this, peer).ifPresent(other -> {
                other.learnSet(getLatestSet());
                learnSet(other.getLatestSet());
            });
        }
        CoordinatorSet logged = state.getCoordinators();
        if (logged.getGeneration() > getLatestSet().getGeneration() && mayStart(logged)) {
            learnedSet = logged;
        }
        CoordinatorSet latest = getLatestSet();
        if (latest.getGeneration() > getGeneration()) {
            if (latest.hasMember(id, address.rpcAddress())) {
                joinGeneration(latest);
            } else {
                isExcluded = true;
            }
        }
    }

    CoordinatorSet getLatestSet() {
        return learnedSet.getGeneration() > getGeneration()
                        && !CatalogPositions.isAfter(history.getPosition(), learnedSet.start())
                ? learnedSet
                : getSet();
    }

    @Override
    public String toString() {
        return "%n%s: id %d of %d, generation %d, term %d, log %s, applied %d, %s, up %b, side %d, leader %b, excluded %b, sealed %b, %s"
                .formatted(
                        address.rpcAddress(),
                        id,
                        getPeers().size(),
                        getGeneration(),
                        term,
                        log.termIndex,
                        state.getLogIndex(),
                        admission.getStage(),
                        isUp,
                        side,
                        isLeader,
                        isExcluded,
                        isSealed(),
                        guard.findRollback());
    }

    private void learnSet(CoordinatorSet set) {
        if (set.getGeneration() > learnedSet.getGeneration()) {
            learnedSet = set;
        }
    }

    private boolean mayStart(CoordinatorSet next) {
        int size = getPeers().size();
        List<Integer> keptIds = next.listIdsKeptSince(getGeneration());
        long copyCount = Stream.concat(Stream.of(this), listReachablePeers().stream())
                .filter(member -> keptIds.contains(member.id) && member.hasApplied(next.start()))
                .count();
        if (copyCount < CoordinatorSet.getRequiredCopyCount(size, next.members().size())
                && keptIds.contains(id)
                && simulation.plantedFault != PlantedFault.NO_START_TRANSFER) {
            copyCount += sendStart(next, keptIds);
        }
        return (history.getConfirmedCommit().getLogIndex() >= next.getGeneration() || confirmState())
                && (copyCount
                                >= CoordinatorSet.getRequiredCopyCount(
                                        size, next.members().size())
                        || simulation.plantedFault == PlantedFault.START_WITHOUT_COPIES);
    }

    /** Returns the number of new members that have stored the start. */
    private int sendStart(CoordinatorSet next, List<Integer> keptIds) {
        List<ModelCoordinator> receivers = next.getPeers().stream()
                .flatMap(peer -> simulation.findReachable(this, peer).stream())
                .filter(member -> !keptIds.contains(member.id) && member.getGeneration() < next.getGeneration())
                .toList();
        for (ModelCoordinator receiver : receivers) {
            simulation.events.add(CatalogSimulation.Event.START_TRANSFER);
            if (simulation.plantedFault != PlantedFault.START_WITHOUT_COPIES) {
                receiver.receivedStart = log.getPrefix(next.getGeneration());
            }
        }
        return receivers.size();
    }

    private void joinGeneration(CoordinatorSet next) throws IOException {
        history.saveChanges();
        history.startGeneration(next);
        ModelEntry start = log.getIndex() < 0 ? receivedStart : log.getPrefix(next.getGeneration());
        log = start.state.getLineage().position().equals(next.start()) ? start : ModelEntry.EMPTY_LOG;
        raiseTerm(log.termIndex.getTerm());
        history.recordLogReset();
        openNode();
        if (next.members().get(id).bootId() == bootId
                || simulation.plantedFault == PlantedFault.ADMISSION_OF_ANY_PROCESS) {
            admission.admitVoter();
        }
    }

    private void openNode() {
        isLeader = false;
        isExcluded = false;
        committed = ModelEntry.EMPTY_LOG;
        guard = new RollbackGuard(id, history, reports, () -> state);
        admission = new Admission(
                history, getPeers().size(), simulation::getNanos, guard::getWitnessedEntry, _ -> surveyWithLatestLog());
        admission.startSurvey();
        reports.reportPosition("the change of coordinators", getSet().start());
        if (getGeneration() != 0) {
            // The snapshot with which the log begins.
            applyEntries(log.getPrefix(getGeneration()));
        }
    }

    private List<ModelCoordinator> listReachablePeers() {
        return getPeers().stream()
                .flatMap(peer -> simulation.findReachable(this, peer).stream())
                .filter(peer -> peer.id != id
                        && peer.getGeneration() == getGeneration()
                        && peer.getPeers().size() == getPeers().size())
                .toList();
    }

    private boolean isReadyLeader() {
        return isLeader && !isExcluded && committed.termIndex.getTerm() == term;
    }

    private CoordinatorStatus getStatus() {
        return CoordinatorStatus.newBuilder()
                .setCoordinatorId(id)
                .setTerm(term)
                .setLeader(isReadyLeader())
                .setVoter(isVoter())
                .setIncarnation(state.getLineage().position().getIncarnation())
                .setCommitIndex(committed.getIndex())
                .setLastEntryTerm(log.termIndex.getTerm())
                .setLastEntryIndex(log.getIndex())
                .setLostEntries(history.hasLostEntries())
                .setHistory(history.getHistory())
                .putAllWitnessedPositions(guard.getWitnessedPositions())
                .build();
    }

    private void mergeStatus(CoordinatorStatus peer) throws IOException {
        guard.mergeReports(peer);
        if (history.mergeHistory(peer.getHistory())) {
            history.saveChanges();
        }
    }

    private boolean surveyWithLatestLog() throws IOException {
        ModelCoordinator surveyor = Stream.concat(Stream.of(this), listReachablePeers().stream())
                .max(Comparator.comparing(member -> member.log.termIndex))
                .orElseThrow();
        boolean isComplete = surveyor.surveyWorkers();
        mergeStatus(surveyor.getStatus());
        return isComplete;
    }

    private boolean surveyWorkers() {
        if (simulation.plantedFault == PlantedFault.NO_WITNESS_SURVEY) {
            return true;
        }
        Set<Integer> missingIds = simulation.reportPositions(this);
        int workerCount = log.state.getWorkers().size();
        if (simulation.plantedFault == PlantedFault.SURVEY_IGNORES_DOMINANT_ZONE && workerCount > 0) {
            return missingIds.size() < Math.min(log.state.getReplicationFactor(), Math.ceilDiv(workerCount, 2))
                    || !getQuorums().spansZones(log.state, missingIds);
        }
        return getQuorums().completesSurvey(log.state, List.copyOf(log.state.getWorkers()), missingIds);
    }

    private WitnessQuorums getQuorums() {
        return new WitnessQuorums(getPeers().size() == 1);
    }

    private boolean mayVoteFor(ModelCoordinator candidate, long candidateTerm) {
        return isPermitted(() -> admission.checkCandidate(RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(candidateTerm)
                .setCandidateLastEntry(candidate.log.termIndex.toProto())
                .build()));
    }

    /** As {@link RollbackGuard#checkEntries}, it keeps a commit that it has seen. */
    private boolean acceptEntries(ModelCoordinator leader) {
        ModelEntry seen = log.getPrefix(history.getPosition().getLogIndex());
        boolean holdsSeenCommit = seen.state.getLineage().position().equals(history.getPosition());
        if (!isPermitted(() -> admission.checkLeader(leader.term))
                || (holdsSeenCommit && !leader.log.startsWith(seen))) {
            return false;
        }
        raiseTerm(leader.term);
        if (!leader.log.startsWith(committed)) {
            // See LocalRaftServer.resetCommitIndexOnConflict.
            committed = ModelEntry.EMPTY_LOG;
        }
        log = leader.log;
        applyEntries(leader.committed);
        return true;
    }

    private boolean isPermitted(Runnable check) {
        try {
            check.run();
            return !isExcluded;
        } catch (ArimadbException _) {
            return false;
        }
    }

    private void raiseTerm(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            votedId = -1;
            isLeader = false;
        }
    }

    private void applyEntries(ModelEntry last) {
        if (last.getIndex() > committed.getIndex()) {
            committed = last;
            history.recordProgress(last.state);
            AppliedState applied = new AppliedState(
                    last.state,
                    last.getPrefix(last.state.getLogIndex()).termIndex.getTerm());
            if (isOrderedByIndex()
                    ? last.state.getLogIndex() > state.getLogIndex()
                    : applied.supersedes(new AppliedState(state, appliedTerm))) {
                state = applied.state();
                appliedTerm = applied.term();
            }
        }
    }

    private boolean isOrderedByIndex() {
        return simulation.plantedFault == PlantedFault.STATES_ORDERED_BY_INDEX;
    }

    private boolean hasApplied(CatalogPosition position) {
        return state.getLineage().includesRecord(position.getIncarnation(), position.getLogIndex());
    }
}
