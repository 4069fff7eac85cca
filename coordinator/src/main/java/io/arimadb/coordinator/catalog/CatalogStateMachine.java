package io.arimadb.coordinator.catalog;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.VersionRange;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.rpc.proto.CatalogRecord;
import io.arimadb.rpc.proto.CommandOutcome;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog's transition function. It is pure: the next state depends only on the state and the log entry. */
public final class CatalogStateMachine {
    /** The latest format that this release applies. A record that could be applied differently needs a new {@link ClusterVersion}. */
    public static final int MAX_FORMAT_VERSION =
            VersionRange.SUPPORTED.getLatestVersion().getCatalogFormat();

    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogStateMachine.class);

    /** An incarnation skips this many transaction ids, plus a random number of {@link #RANDOM_SKIP_BITS} bits. */
    private static final long MIN_SKIPPED_ID_COUNT = 1L << 32;

    private static final int RANDOM_SKIP_BITS = 40;

    private CatalogStateMachine() {}

    /**
     * Applies the record of the log entry at {@code term} and {@code logIndex}. Duplicates, and records of a boot or a generation of
     * coordinators that has ended, have no effect.
     *
     * @throws ArimadbException if a newer release wrote the record; skipping it would make the replicas diverge
     */
    public static CatalogState applyRecord(CatalogState state, CatalogRecord record, long term, long logIndex) {
        if (record.getFormatVersion() > MAX_FORMAT_VERSION) {
            throw new ArimadbException(
                    ErrorCode.UNSUPPORTED_FORMAT_VERSION,
                    "catalog record %d has format version %d; this release reads up to %d"
                            .formatted(logIndex, record.getFormatVersion(), MAX_FORMAT_VERSION));
        }
        if (record.hasCommand() && record.getGeneration() < state.coordinators.getGeneration()) {
            return applyRecord(state, CatalogRecord.getDefaultInstance(), term, logIndex);
        }
        CatalogState previous = record.getNonce() == 0 ? state : advanceLineage(state, record, term, logIndex);
        Session session = findSession(previous, record);
        StateBuilder next = session != null && session.isNewCommand(record)
                ? applyCommand(previous, session, record, term)
                : new StateBuilder(previous);
        next.logIndex = logIndex;
        return new CatalogState(next);
    }

    /** Returns the outcome of a record that its sender still waits for, once {@code state} includes it. */
    public static Optional<CommandOutcome> findOutcome(CatalogState state, CatalogRecord record) {
        return Optional.ofNullable(state.sessions.get(record.getCoordinatorId()))
                .filter(session -> session.bootId() == record.getBootId())
                .map(session -> session.outcomes().get(record.getSequence()));
    }

    /** Returns the coordinator's latest logged boot, or 0 if it has none. */
    public static long getBootId(CatalogState state, int coordinatorId) {
        Session session = state.sessions.get(coordinatorId);
        return session == null ? 0 : session.bootId();
    }

    /** The first record of a term starts an incarnation, whose transaction ids, and so block ids, no other history has. */
    private static CatalogState advanceLineage(CatalogState state, CatalogRecord record, long term, long logIndex) {
        StateBuilder next = new StateBuilder(state);
        CatalogPosition.Builder position = state.lineage.position().toBuilder();
        if (term != position.getTerm()) {
            position.setTerm(term).setIncarnation(record.getNonce());
            next.transactions = next.transactions.skipIds(
                    MIN_SKIPPED_ID_COUNT + (record.getNonce() >>> (Long.SIZE - RANDOM_SKIP_BITS)));
            next.lineage = next.lineage.withSkippedIds(state.transactions.lastId() + 1, next.transactions.lastId());
        }
        next.lineage = next.lineage.withPosition(position.setClusterId(state.getClusterId())
                .setLogIndex(logIndex)
                .setTimeMicros(record.getTimeMicros())
                .build());
        return new CatalogState(next);
    }

    private static @Nullable Session findSession(CatalogState state, CatalogRecord record) {
        CatalogCommand command = record.getCommand();
        if (command.hasStartSession()
                && command.getStartSession().getPreviousBootId() == getBootId(state, record.getCoordinatorId())) {
            return new Session(record.getBootId(), 0, TreePMap.empty());
        }
        return state.sessions.get(record.getCoordinatorId());
    }

    private static StateBuilder applyCommand(CatalogState state, Session session, CatalogRecord record, long term) {
        StateBuilder next = new StateBuilder(state);
        CommandOutcome.Builder outcome = CommandOutcome.newBuilder();
        try {
            checkEpoch(record, term);
            outcome.setResult(CommandExecutor.executeCommand(state, next, record));
        } catch (RuntimeException exception) {
            ArimadbException refusal = toRefusal(exception, record);
            outcome.setErrorCode(refusal.getCode().name()).setErrorMessage(refusal.getMessage());
            next = new StateBuilder(state);
        }
        next.sessions = next.sessions.plus(record.getCoordinatorId(), session.withOutcome(record, outcome.build()));
        return next;
    }

    private static void checkEpoch(CatalogRecord record, long term) {
        if (record.getEpoch() != 0 && record.getEpoch() != term) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "leader epoch %d has ended; the current epoch is %d".formatted(record.getEpoch(), term));
        }
    }

    /** A malformed command fails alike on every replica. Stopping instead would stop all of them, on every replay. */
    private static ArimadbException toRefusal(RuntimeException exception, CatalogRecord record) {
        if (exception instanceof ArimadbException refusal) {
            return refusal;
        }
        String message =
                "catalog command %s is malformed".formatted(record.getCommand().getKindCase());
        LOGGER.error(message, exception);
        return new ArimadbException(ErrorCode.INTERNAL_ERROR, message);
    }
}
