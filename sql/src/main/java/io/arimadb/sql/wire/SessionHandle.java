package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.query.SessionActivity;
import io.arimadb.sql.session.TransactionStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The part of a session that other threads see and can end. Thread-safe. */
final class SessionHandle {
    /** The time for a terminated session to send its last error. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

    private static final String ACTIVE_STATE = "active";

    private final UserIdentity user;
    private final Socket socket;
    private final InetSocketAddress clientAddress;
    private final ScheduledExecutorService timer;
    private final Cancellation cancellation;
    private final Instant startTime = Instant.now();
    private volatile boolean isTerminated;
    private String applicationName = "";
    private String state = "idle";
    private String query = "";
    private Instant stateChangeTime = startTime;
    private @Nullable Instant transactionStartTime;
    private @Nullable Instant queryStartTime;

    /** Must be called on the session's thread. */
    SessionHandle(UserIdentity user, Socket socket, MessageWriter writer, ScheduledExecutorService timer) {
        this.user = user;
        this.socket = socket;
        this.clientAddress = new InetSocketAddress(socket.getInetAddress(), socket.getPort());
        this.timer = timer;
        this.cancellation = new Cancellation(timer, () -> {
            if (writer.isSending()) {
                ConnectionListener.closeQuietly(socket);
            }
        });
    }

    UserIdentity getUser() {
        return user;
    }

    Cancellation getCancellation() {
        return cancellation;
    }

    synchronized void recordQuery(String displayText) {
        query = displayText;
        state = ACTIVE_STATE;
        stateChangeTime = Instant.now();
        queryStartTime = stateChangeTime;
        if (transactionStartTime == null) {
            transactionStartTime = stateChangeTime;
        }
    }

    synchronized void recordIdleState(TransactionStatus status, String currentApplicationName) {
        applicationName = currentApplicationName;
        stateChangeTime = Instant.now();
        state = switch (status) {
            case IDLE -> "idle";
            case IN_BLOCK -> "idle in transaction";
            case FAILED -> "idle in transaction (aborted)";
        };
        if (status == TransactionStatus.IDLE) {
            transactionStartTime = null;
        }
    }

    synchronized SessionActivity describeActivity(int processId, boolean includeDetails) {
        var details = new SessionActivity.Details(
                clientAddress, startTime, transactionStartTime, queryStartTime, stateChangeTime, state, query);
        return new SessionActivity(processId, user.name(), applicationName, includeDetails ? details : null);
    }

    /** Limits each later wait for the client's bytes. Zero means no limit. */
    void setIdleTimeout(Duration timeout) {
        try {
            socket.setSoTimeout((int) Math.min(timeout.toMillis(), Integer.MAX_VALUE));
        } catch (IOException e) {
            throw new ConnectionException(e);
        }
    }

    /** Wakes the session's thread, whether it runs a statement, reads or writes. */
    void terminateSession() {
        isTerminated = true;
        cancellation.cancelStatement("administrator command");
        ConnectionListener.closeQuietly(socket::shutdownInput);
        var _ = timer.schedule(
                () -> ConnectionListener.closeQuietly(socket), CLOSE_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    }

    void checkNotTerminated() {
        if (isTerminated) {
            throw new ConnectionException(createTerminationError());
        }
    }

    /** Returns the error to send if {@code failure} is the effect of a termination or of the idle timeout. */
    Optional<ArimadbException> explainFailure(ConnectionException failure) {
        if (isTerminated) {
            return Optional.of(createTerminationError());
        }
        return failure.getCause() instanceof SocketTimeoutException
                ? Optional.of(
                        new ArimadbException(
                                ErrorCode.IDLE_IN_TRANSACTION_TIMEOUT,
                                "terminating connection due to idle-in-transaction timeout; the transaction was rolled back (see idle_in_transaction_session_timeout)"))
                : Optional.empty();
    }

    private static ArimadbException createTerminationError() {
        return new ArimadbException(ErrorCode.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
    }
}
