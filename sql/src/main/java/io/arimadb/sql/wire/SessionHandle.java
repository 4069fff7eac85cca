package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.query.SessionActivity;
import io.arimadb.sql.session.TransactionStatus;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The part of a session that other threads see and can end. Thread-safe. */
final class SessionHandle {
    /** The time for a terminated session to send its last error. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(5);

    private static final Duration DISCONNECTION_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final String ACTIVE_STATE = "active";

    private final UserIdentity user;
    private final Socket socket;
    private final ClientInput input;
    private final MessageWriter writer;
    private final InetSocketAddress clientAddress;
    private final ScheduledExecutorService timer;
    private final Cancellation cancellation;
    private final Instant startTime = Instant.now();
    private volatile @Nullable ArimadbException termination;
    /** Whether the session is outside a transaction, and has read no message since its last ReadyForQuery. */
    private boolean isIdle;

    private boolean isDraining;
    private String applicationName = "";
    private String state = "idle";
    private String query = "";
    private Instant stateChangeTime = startTime;
    private @Nullable Instant transactionStartTime;
    private @Nullable Instant queryStartTime;

    /** Must be called on the session's thread. */
    SessionHandle(
            UserIdentity user, Socket socket, ClientInput input, MessageWriter writer, ScheduledExecutorService timer) {
        this.user = user;
        this.socket = socket;
        this.input = input;
        this.writer = writer;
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
        isIdle = status == TransactionStatus.IDLE;
        if (isIdle) {
            transactionStartTime = null;
        }
        if (isDraining) {
            drainSession();
        }
    }

    synchronized SessionActivity describeActivity(int processId, boolean includeDetails) {
        var details = new SessionActivity.Details(
                clientAddress, startTime, transactionStartTime, queryStartTime, stateChangeTime, state, query);
        return new SessionActivity(processId, user.name(), applicationName, includeDetails ? details : null);
    }

    /** Limits each later wait for the client's bytes. Zero means no limit. */
    void setIdleTimeout(Duration timeout) {
        input.setTimeout(timeout);
    }

    /** Until the result is canceled, terminates the session if its client disconnects during a long statement. */
    Future<?> scheduleDisconnectionChecks() {
        long intervalMillis = DISCONNECTION_CHECK_INTERVAL.toMillis();
        return timer.scheduleWithFixedDelay(
                () -> {
                    if (termination == null && cancellation.hasRunFor(DISCONNECTION_CHECK_INTERVAL)) {
                        Thread.startVirtualThread(this::terminateIfDisconnected);
                    }
                },
                intervalMillis,
                intervalMillis,
                TimeUnit.MILLISECONDS);
    }

    private void terminateIfDisconnected() {
        ClientInput.State inputState = input.peekState();
        boolean isDisconnected = inputState == ClientInput.State.UNKNOWN
                ? isActive() && !sendProbe()
                : inputState == ClientInput.State.ENDED;
        if (isDisconnected && termination == null) {
            terminateSession("client disconnection");
        }
    }

    /** Returns false while the unread bytes can be those of the first statement, which waits for memory. */
    private synchronized boolean isActive() {
        return state.equals(ACTIVE_STATE);
    }

    /**
     * Repeats a constant parameter, which a client accepts at any time, and returns false if that fails. A closed socket
     * answers with a reset, so that the next probe fails.
     */
    private boolean sendProbe() {
        try {
            writer.trySendMessages(output -> new ResultWriter(output).writeParameterStatus("server_encoding", "UTF8"));
            return true;
        } catch (ConnectionException _) {
            return false;
        }
    }

    /** Called before each message of the client is handled. */
    synchronized void recordMessage() {
        isIdle = false;
    }

    /** Terminates the session as soon as it is idle. Its error is then certain to mean that nothing was changed. */
    synchronized void drainSession() {
        isDraining = true;
        if (isIdle && termination == null) {
            terminateSession(SessionRegistry.createShutdownError(), "server shutdown");
        }
    }

    /** Wakes the session's thread, whether it runs a statement, reads or writes. */
    void terminateSession(String reason) {
        terminateSession(
                new ArimadbException(ErrorCode.ADMIN_SHUTDOWN, "terminating connection due to " + reason), reason);
    }

    private void terminateSession(ArimadbException error, String reason) {
        termination = error;
        cancellation.cancelStatement(reason);
        ConnectionListener.closeQuietly(input::shutDown);
        var _ = timer.schedule(
                () -> ConnectionListener.closeQuietly(socket), CLOSE_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    }

    void checkNotTerminated() {
        ArimadbException error = termination;
        if (error != null) {
            throw new ConnectionException(error);
        }
    }

    /** Returns the error to send if {@code failure} is the effect of a termination or of the idle timeout. */
    Optional<ArimadbException> explainFailure(ConnectionException failure) {
        ArimadbException error = termination;
        if (error != null) {
            return Optional.of(error);
        }
        return failure.getCause() instanceof SocketTimeoutException
                ? Optional.of(
                        new ArimadbException(
                                ErrorCode.IDLE_IN_TRANSACTION_TIMEOUT,
                                "terminating connection due to idle-in-transaction timeout; the transaction was rolled back (see idle_in_transaction_session_timeout)"))
                : Optional.empty();
    }
}
