package io.arimadb.sql.server;

import static java.util.Objects.requireNonNull;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.TlsFiles;
import io.arimadb.sql.auth.ServerTls;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.SessionActivity;
import io.arimadb.sql.query.SessionControl;
import io.arimadb.sql.session.Backend;
import io.arimadb.sql.session.Session;
import io.arimadb.sql.session.Settings;
import io.arimadb.sql.statement.StatementParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the code of a login and of a search's statement once, so that the first client of a long table does not wait for its classes
 * to load. It changes nothing, and opens no port. See journal/cold-search.md.
 */
final class ServerWarmUp implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerWarmUp.class);

    /** Searches of fewer blocks are short, and so is the life of most such clusters. */
    private static final int MIN_BLOCK_COUNT = 64;

    private static final int ROUND_COUNT = 3;
    private static final String PLANNED_SQL =
            "SELECT model, rank, ar_params FROM arima_fit('t', 'value', '(%d,1,1)', time_to => 1) WHERE status = 'complete' ORDER BY rank";
    private static final String EXECUTED_SQL =
            "SELECT count(*), sum(log_likelihood) FROM arima_fits WHERE fit_id = -%d AND status = 'complete'";

    private final Backend backend;
    private final @Nullable TlsFiles tlsFiles;
    private final Thread thread = Thread.ofPlatform()
            .name("warm-up-sql")
            .stackSize(QueryEngine.THREAD_STACK_BYTES)
            .daemon()
            .unstarted(this::runRounds);
    private final Catalog.Registration registration;

    /** The session of the warm-up is not listed, and sees no other. */
    private static final class NoSessions implements SessionControl {
        @Override
        public int getProcessId() {
            return 0;
        }

        @Override
        public List<SessionActivity> listSessions() {
            return List.of();
        }

        @Override
        public boolean signalSession(int processId, boolean terminate) {
            return false;
        }
    }

    /** Starts in the background once the cluster has enough blocks. */
    ServerWarmUp(Backend backend, @Nullable TlsFiles tlsFiles) {
        this.backend = backend;
        this.tlsFiles = tlsFiles;
        AtomicBoolean isStarted = new AtomicBoolean();
        registration = backend.catalog().addChangeListener(state -> {
            if (state.getAllReplicas().size() >= MIN_BLOCK_COUNT && !isStarted.getAndSet(true)) {
                thread.start();
            }
        });
    }

    @Override
    public void close() {
        registration.close();
        thread.interrupt();
    }

    private void runRounds() {
        try {
            for (int round = 1; round <= ROUND_COUNT; round++) {
                if (tlsFiles != null) {
                    runHandshake(tlsFiles);
                }
                var _ = runStatements(backend, round);
            }
            LOGGER.info("SQL warm-up finished");
        } catch (ArimadbException | IOException | GeneralSecurityException e) {
            LOGGER.info("SQL warm-up stopped: {}", e.getMessage());
        }
    }

    /** Returns the first value of the executed query. {@code round} makes the texts differ from those of cached plans. */
    static @Nullable Object runStatements(Backend backend, int round) {
        ClientChannel channel = new ClientChannel(
                new MessageReader(InputStream.nullInputStream()), new MessageWriter(OutputStream.nullOutputStream()));
        try (Session session = new Session(
                backend, channel, UserIdentity.FIRST_ADMINISTRATOR, new Settings(Map.of()), new NoSessions())) {
            var _ = planStatement(session, PLANNED_SQL.formatted(round));
            Plan plan = planStatement(session, EXECUTED_SQL.formatted(round));
            try (RowCursor rows = requireNonNull(plan.action().apply(List.of()).rows())) {
                return rows.next() ? rows.getValue(0) : null;
            }
        }
    }

    private static Plan planStatement(Session session, String sql) {
        return session.planStatement(StatementParser.parseStatements(sql).getFirst(), List.of());
    }

    /** Connects a client to a server in memory. */
    private static void runHandshake(TlsFiles files) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        trusted.setCertificateEntry("node", files.readNodeCertificates()[0]);
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext clientContext = SSLContext.getInstance("TLS");
        clientContext.init(null, trust.getTrustManagers(), null);
        SSLEngine sender = clientContext.createSSLEngine();
        SSLEngine receiver = new ServerTls(files).getContext().createSSLEngine();
        sender.setUseClientMode(true);
        receiver.setUseClientMode(false);
        sender.beginHandshake();
        while (sender.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
            do {
                transferRecord(sender, receiver);
            } while (sender.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP);
            SSLEngine previous = sender;
            sender = receiver;
            receiver = previous;
        }
    }

    private static void transferRecord(SSLEngine sender, SSLEngine receiver) throws SSLException {
        ByteBuffer records = ByteBuffer.allocate(sender.getSession().getPacketBufferSize());
        sender.wrap(ByteBuffer.allocate(0), records);
        receiver.unwrap(
                records.flip(), ByteBuffer.allocate(receiver.getSession().getApplicationBufferSize()));
        for (Runnable task; (task = receiver.getDelegatedTask()) != null; ) {
            task.run();
        }
    }
}
