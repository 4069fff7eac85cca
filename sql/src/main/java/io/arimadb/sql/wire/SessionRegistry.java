package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.micrometer.core.instrument.Metrics;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The authenticated sessions of a server: it limits their number and routes cancel requests to them. */
final class SessionRegistry {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** What a cancel request must present. Both parts are random. */
    record CancelKey(int processId, int secret) {}

    private final Map<CancelKey, Cancellation> sessions = new ConcurrentHashMap<>();
    private final int maxSessionCount;

    SessionRegistry(int maxSessionCount) {
        this.maxSessionCount = maxSessionCount;
        Metrics.gaugeMapSize("arimadb.sql.connections", List.of(), sessions);
    }

    synchronized CancelKey registerSession(Cancellation cancellation) {
        if (sessions.size() >= maxSessionCount) {
            throw new ArimadbException(
                    ErrorCode.TOO_MANY_CONNECTIONS, "too many connections; the limit is " + maxSessionCount);
        }
        CancelKey key = new CancelKey(RANDOM.nextInt(1, Integer.MAX_VALUE), RANDOM.nextInt());
        sessions.put(key, cancellation);
        return key;
    }

    void removeSession(CancelKey key) {
        sessions.remove(key);
    }

    void cancelStatement(CancelKey key) {
        Cancellation cancellation = sessions.get(key);
        if (cancellation != null) {
            cancellation.cancelStatement("user request");
        }
    }

    void cancelAllStatements() {
        sessions.values().forEach(cancellation -> cancellation.cancelStatement("server shutdown"));
    }
}
