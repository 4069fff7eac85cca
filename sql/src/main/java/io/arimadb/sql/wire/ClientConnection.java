package io.arimadb.sql.wire;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteStreams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.expression.type.TextValues;
import io.arimadb.sql.SqlServerConfig;
import io.arimadb.sql.auth.ScramAuthenticator;
import io.arimadb.sql.auth.ServerTls;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.Payload;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.protocol.Severity;
import io.arimadb.sql.session.Backend;
import io.arimadb.sql.session.Session;
import io.arimadb.sql.session.Settings;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of one accepted socket: TLS negotiation, authentication, then a session or a cancel request. */
final class ClientConnection {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
    private static final int PROTOCOL_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int TLS_REQUEST = 80_877_103;
    private static final int GSS_ENCRYPTION_REQUEST = 80_877_104;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    private final Socket socket;
    private final SqlServerConfig config;
    private final @Nullable ServerTls tls;
    private final Backend backend;
    private final SessionRegistry sessions;
    private Socket transport;
    private ClientInput input;
    private ClientChannel channel;

    ClientConnection(
            Socket socket, SqlServerConfig config, @Nullable ServerTls tls, Backend backend, SessionRegistry sessions)
            throws IOException {
        this.socket = socket;
        this.config = config;
        this.tls = tls;
        this.backend = backend;
        this.sessions = sessions;
        setTransport(socket);
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
    }

    private void setTransport(Socket newTransport) throws IOException {
        transport = newTransport;
        input = new ClientInput(transport);
        channel = new ClientChannel(new MessageReader(input), new MessageWriter(transport.getOutputStream()));
    }

    void serveClient() throws IOException {
        Future<?> authenticationTimeout = scheduleClose(config.authenticationTimeout());
        try {
            Optional<StartupMessage> startup = negotiateProtocol();
            if (startup.isPresent()) {
                User user = authenticateUser(startup.get());
                authenticationTimeout.cancel(false);
                runSession(user, new Settings(startup.get().settings()));
            }
        } catch (ArimadbException e) {
            sendFatalError(e);
        } catch (ConnectionException e) {
            if (e.getCause() instanceof ArimadbException cause) {
                sendFatalError(cause);
            }
        } finally {
            authenticationTimeout.cancel(false);
        }
    }

    /** Returns the startup message, or nothing after serving a cancel request. */
    private Optional<StartupMessage> negotiateProtocol() throws IOException {
        while (true) {
            Payload message = channel.reader().readStartupMessage();
            int code = message.readInt();
            if (code == CANCEL_REQUEST) {
                sessions.cancelStatement(new SessionRegistry.CancelKey(message.readInt(), message.readInt()));
                // Over TLS, libpq reports an error unless a close_notify precedes the end of the stream.
                transport.shutdownOutput();
                return Optional.empty();
            } else if (code == TLS_REQUEST && tls != null && !isEncrypted()) {
                transport.getOutputStream().write('S');
                // Plaintext that arrived behind the request is dropped with the old channel's buffer.
                setTransport(tls.upgradeSocket(socket));
            } else if (code == TLS_REQUEST || code == GSS_ENCRYPTION_REQUEST) {
                transport.getOutputStream().write('N');
            } else {
                return Optional.of(readStartupMessage(code, message));
            }
        }
    }

    private StartupMessage readStartupMessage(int version, Payload message) {
        if (version >>> 16 != PROTOCOL_3_0 >>> 16) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "protocol version " + (version >>> 16) + " is not supported; expected 3");
        }
        StartupMessage startup = StartupMessage.readParameters(message);
        if (version != PROTOCOL_3_0 || !startup.protocolOptions().isEmpty()) {
            MessageWriter output = channel.writer().beginMessage(ServerMessage.NEGOTIATE_PROTOCOL_VERSION);
            output.writeInt(PROTOCOL_3_0).writeInt(startup.protocolOptions().size());
            startup.protocolOptions().forEach(output::writeString);
            output.endMessage();
        }
        return startup;
    }

    private boolean isEncrypted() {
        return transport instanceof SSLSocket;
    }

    private User authenticateUser(StartupMessage startup) {
        if (tls != null && !isEncrypted()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION,
                    "this server requires TLS; connect with sslmode=verify-full");
        }
        sessions.checkNotDraining();
        User user = new ScramAuthenticator(channel, tls)
                .authenticateUser(startup.user(), backend.catalog().readForLogin(startup.user()));
        if (!startup.database().equals(StartupMessage.DATABASE_NAME)) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_DATABASE,
                    "database %s does not exist; the only database is \"%s\""
                            .formatted(TextValues.quoteForMessage(startup.database()), StartupMessage.DATABASE_NAME));
        }
        return user;
    }

    private void runSession(User user, Settings settings) {
        SessionHandle handle = new SessionHandle(user.identity(), socket, input, channel.writer(), backend.timer());
        SessionRegistry.CancelKey key = sessions.registerSession(user, handle);
        Future<?> disconnectionChecks = handle.scheduleDisconnectionChecks();
        try (Session session = new Session(
                backend,
                channel,
                user.identity(),
                settings,
                sessions.createControl(key.processId(), user.identity()))) {
            ResultWriter results = new ResultWriter(channel.writer());
            results.writeParameterStatus("is_superuser", user.isAdministrator() ? "on" : "off");
            results.writeParameterStatus("session_authorization", user.name());
            channel.writer()
                    .beginMessage(ServerMessage.BACKEND_KEY_DATA)
                    .writeInt(key.processId())
                    .writeInt(key.secret())
                    .endMessage();
            new MessageLoop(session, settings, channel, handle).serveMessages();
        } catch (ConnectionException e) {
            throw handle.explainFailure(e).map(ConnectionException::new).orElse(e);
        } finally {
            disconnectionChecks.cancel(false);
            sessions.removeSession(key);
        }
    }

    /** Also reads what the client still sends: closing with unread input resets the connection and loses the error. */
    private void sendFatalError(ArimadbException error) throws IOException {
        LOGGER.info(
                "Closing the connection from {}: {}",
                socket.getRemoteSocketAddress(),
                CharMatcher.javaIsoControl().replaceFrom(error.getMessage(), '?'));
        Future<?> drainTimeout = scheduleClose(DRAIN_TIMEOUT);
        try {
            channel.sendReport(Severity.FATAL, error.getCode().getSqlState(), error.getMessage());
            transport.shutdownOutput();
            ByteStreams.exhaust(socket.getInputStream());
        } finally {
            drainTimeout.cancel(false);
        }
    }

    private Future<?> scheduleClose(Duration delay) {
        return backend.timer()
                .schedule(() -> ConnectionListener.closeQuietly(socket), delay.toMillis(), TimeUnit.MILLISECONDS);
    }
}
