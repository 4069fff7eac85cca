package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.query.SessionActivity;
import io.arimadb.sql.query.SessionControl;
import io.micrometer.core.instrument.Metrics;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The authenticated sessions of a server: it limits their number, lists them, and routes cancellations to them. */
final class SessionRegistry {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Administrators may exceed the limit by this many sessions, so that they can terminate others. */
    private static final int RESERVED_SESSION_COUNT = 5;

    /** The last tenth of the sessions is for users who have fewer than this many. */
    private static final int FEW_SESSIONS_COUNT = 5;

    /** What a cancel request must present. Both parts are random. */
    record CancelKey(int processId, int secret) {}

    private record Entry(int secret, SessionHandle session) {}

    private final Map<Integer, Entry> entriesByProcessId = new ConcurrentHashMap<>();
    private final int maxSessionCount;
    private final Catalog catalog;
    private volatile boolean isDraining;

    SessionRegistry(int maxSessionCount, Catalog catalog) {
        this.maxSessionCount = maxSessionCount;
        this.catalog = catalog;
        Metrics.gaugeMapSize("arimadb.sql.connections", List.of(), entriesByProcessId);
    }

    synchronized CancelKey registerSession(User user, SessionHandle session) {
        checkNotDraining();
        checkSessionLimits(user);
        while (true) {
            CancelKey key = new CancelKey(RANDOM.nextInt(1, Integer.MAX_VALUE), RANDOM.nextInt());
            if (entriesByProcessId.putIfAbsent(key.processId, new Entry(key.secret, session)) == null) {
                return key;
            }
        }
    }

    void removeSession(CancelKey key) {
        entriesByProcessId.remove(key.processId);
    }

    void cancelStatement(CancelKey key) {
        Entry entry = entriesByProcessId.get(key.processId);
        if (entry != null && entry.secret == key.secret) {
            entry.session.getCancellation().cancelStatement("user request");
        }
    }

    /** Refuses new sessions, and ends each of the others once it is outside a transaction. */
    synchronized void drainSessions() {
        isDraining = true;
        entriesByProcessId.values().forEach(entry -> entry.session.drainSession());
    }

    void checkNotDraining() {
        if (isDraining) {
            throw createShutdownError();
        }
    }

    static ArimadbException createShutdownError() {
        return new ArimadbException(
                ErrorCode.UNAVAILABLE,
                "this coordinator is shutting down; connect again, to another or after its restart");
    }

    int getSessionCount() {
        return entriesByProcessId.size();
    }

    void cancelAllStatements() {
        entriesByProcessId
                .values()
                .forEach(entry -> entry.session.getCancellation().cancelStatement("server shutdown"));
    }

    SessionControl createControl(int processId, UserIdentity user) {
        return new Control(processId, user);
    }

    private void checkSessionLimits(User user) {
        int sessionCount = entriesByProcessId.size();
        if (sessionCount - (user.isAdministrator() ? RESERVED_SESSION_COUNT : 0) >= maxSessionCount) {
            throw new ArimadbException(
                    ErrorCode.TOO_MANY_CONNECTIONS,
                    "too many connections; the limit is %d, and %d more are reserved for administrators"
                            .formatted(maxSessionCount, RESERVED_SESSION_COUNT));
        }
        int sharedLimit = maxSessionCount - maxSessionCount / 10;
        long ownCount = entriesByProcessId.values().stream()
                .filter(entry -> entry.session.getUser().equals(user.identity()))
                .count();
        if (sessionCount >= sharedLimit && ownCount >= FEW_SESSIONS_COUNT && !user.isAdministrator()) {
            throw new ArimadbException(
                    ErrorCode.TOO_MANY_CONNECTIONS,
                    "too many connections for user \"%s\"; the limit is %d for each user while %d of %d are in use"
                            .formatted(user.name(), FEW_SESSIONS_COUNT, sharedLimit, maxSessionCount));
        }
    }

    private final class Control implements SessionControl {
        private final int ownProcessId;
        private final UserIdentity user;

        Control(int ownProcessId, UserIdentity user) {
            this.ownProcessId = ownProcessId;
            this.user = user;
        }

        @Override
        public int getProcessId() {
            return ownProcessId;
        }

        @Override
        public List<SessionActivity> listSessions() {
            boolean isAdministrator = isAdministrator();
            return entriesByProcessId.entrySet().stream()
                    .map(entry -> {
                        SessionHandle session = entry.getValue().session;
                        return session.describeActivity(
                                entry.getKey(),
                                isAdministrator || session.getUser().equals(user));
                    })
                    .toList();
        }

        @Override
        public boolean signalSession(int processId, boolean terminate) {
            Entry entry = entriesByProcessId.get(processId);
            if (entry == null) {
                return false;
            }
            if (!isAdministrator() && !entry.session.getUser().equals(user)) {
                throw new ArimadbException(
                        ErrorCode.INSUFFICIENT_PRIVILEGE,
                        "only an administrator or user \"%s\" may signal session %d"
                                .formatted(entry.session.getUser().name(), processId));
            }
            if (terminate) {
                entry.session.terminateSession("administrator command");
            } else {
                entry.session.getCancellation().cancelStatement("user request");
            }
            return true;
        }

        private boolean isAdministrator() {
            CatalogState state = catalog.read(current -> current.findUser(user));
            state.checkUserExists(user);
            return state.findUser(user).filter(User::isAdministrator).isPresent();
        }
    }
}
