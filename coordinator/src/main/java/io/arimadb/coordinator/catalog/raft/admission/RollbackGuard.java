package io.arimadb.coordinator.catalog.raft.admission;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.Lineage;
import io.arimadb.coordinator.catalog.WitnessReports;
import io.arimadb.coordinator.catalog.raft.witness.DiskHistoryStore;
import io.arimadb.rpc.CatalogPositions;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Keeps a catalog that lacks a witnessed commit from being elected, from answering, and from overwriting a log that has
 * the commit. The witnesses are the workers and the coordinators themselves. Thread-safe.
 */
public final class RollbackGuard {
    private static final String ADVICE = "if no coordinator has that commit, run 'arimadb recover'";

    private final int coordinatorId;
    private final DiskHistoryStore history;
    private final WitnessReports reports;
    private final Supplier<CatalogState> localState;
    private volatile Map<String, CatalogPosition> contradictingReports = Map.of();

    public RollbackGuard(
            int coordinatorId, DiskHistoryStore history, WitnessReports reports, Supplier<CatalogState> localState) {
        this.coordinatorId = coordinatorId;
        this.history = history;
        this.reports = reports;
        this.localState = localState;
    }

    /** Returns the reports that the local state does not account for, by witness. */
    public Map<String, CatalogPosition> getOpenReports() {
        reports.reportPosition(getWitnessName(coordinatorId), history.getPosition());
        return reports.getOpenReports(history.getClusterId());
    }

    /** Returns what to tell the peers. */
    public Map<String, CatalogPosition> getWitnessedPositions() {
        Map<String, CatalogPosition> positions = new HashMap<>();
        findLatest(getOpenReports()).ifPresent(report -> positions.put(report.getKey(), report.getValue()));
        positions.put(getWitnessName(coordinatorId), history.getPosition());
        return positions;
    }

    public void mergeReports(CoordinatorStatus peer) {
        peer.getWitnessedPositionsMap().forEach(reports::reportPosition);
    }

    /** Returns an entry that the log of every rightful leader reaches. */
    public TermIndex getWitnessedEntry() {
        return findLatest(getOpenReports())
                .map(report -> toEntry(report.getValue()))
                .orElse(TermIndex.INITIAL_VALUE);
    }

    /** Records the result of a linearizable read, which includes whatever was committed before it began. */
    public void verifyRead(Map<String, CatalogPosition> earlierReports, CatalogState state) {
        Map<String, CatalogPosition> contradicting = filterContradicting(earlierReports, state);
        if (!contradicting.isEmpty()) {
            contradictingReports = contradicting;
        }
    }

    /** Describes the rollback that a read has revealed, until a recovery accepts it. */
    public Optional<String> findRollback() {
        return findLatest(filterContradicting(contradictingReports, localState.get()))
                .map(report ->
                        "the catalog was rolled back: %s, which the catalog lacks; stop the coordinators and run 'arimadb recover' on the one with the latest disk"
                                .formatted(describeReport(report)));
    }

    /** Describes a witnessed commit that a log ending at {@code lastEntry} does not reach. */
    public Optional<String> findMissingCommit(TermIndex lastEntry) {
        return findLatest(getOpenReports())
                .filter(report -> toEntry(report.getValue()).compareTo(lastEntry) > 0)
                .map(report -> "this log lags or was rolled back: it ends at index %d, and %s; %s"
                        .formatted(lastEntry.getIndex(), describeReport(report), ADVICE));
    }

    /** For a leader that has applied all earlier terms: returns whether the follower holds commits of another history. */
    public boolean hasDiverged(int followerId) {
        CatalogPosition position = getOpenReports().get(getWitnessName(followerId));
        return position != null
                && position.getIncarnation()
                        != localState.get().getLineage().position().getIncarnation();
    }

    /** Throws if the leader's {@code entries} would replace a commit that this coordinator has seen. */
    public void checkEntries(RaftServer.Division division, List<LogEntryProto> entries) {
        long committedIndex = history.getPosition().getLogIndex();
        for (LogEntryProto entry : entries) {
            TermIndex local =
                    entry.getIndex() <= committedIndex ? division.getRaftLog().getTermIndex(entry.getIndex()) : null;
            if (local != null && local.getTerm() != entry.getTerm()) {
                checkTruncation(division, entry.getIndex());
            }
        }
    }

    /** Throws if the entries from {@code firstIndex} on include a commit that this coordinator has seen. */
    public void checkTruncation(RaftServer.Division division, long firstIndex) {
        CatalogPosition position = history.getPosition();
        if (firstIndex <= position.getLogIndex()) {
            checkNotHeld(division, position);
        }
    }

    /** Throws if a snapshot of {@code lineage} would replace a commit that it neither includes nor has recovered from. */
    public void checkSnapshot(RaftServer.Division division, TermIndex lastEntry, Lineage lineage) {
        CatalogPosition position = history.getPosition();
        if (lastEntry.getIndex() >= position.getLogIndex() && !lineage.accountsFor(position)) {
            checkNotHeld(division, position);
        }
    }

    private void checkNotHeld(RaftServer.Division division, CatalogPosition position) {
        if (position.getIncarnation() != 0
                && (division.getRaftLog().contains(toEntry(position))
                        || localState
                                .get()
                                .getLineage()
                                .includesRecord(position.getIncarnation(), position.getLogIndex()))) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "coordinator %d keeps the commit at %s, which the leader lacks"
                            .formatted(coordinatorId, CatalogPositions.describePosition(position)));
        }
    }

    public static TermIndex toEntry(CatalogPosition position) {
        return TermIndex.valueOf(position.getTerm(), position.getLogIndex());
    }

    private static Map<String, CatalogPosition> filterContradicting(
            Map<String, CatalogPosition> positions, CatalogState state) {
        return Maps.filterValues(positions, position -> !state.getLineage().accountsFor(position));
    }

    private static Optional<Map.Entry<String, CatalogPosition>> findLatest(Map<String, CatalogPosition> positions) {
        return positions.entrySet().stream().max(Map.Entry.comparingByValue(CatalogPositions.ORDER));
    }

    private static String describeReport(Map.Entry<String, CatalogPosition> report) {
        return "%s has seen the commit at %s"
                .formatted(report.getKey(), CatalogPositions.describePosition(report.getValue()));
    }

    private static String getWitnessName(int id) {
        return "coordinator " + id;
    }
}
