package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.ClientMessage;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.protocol.Payload;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.session.NextStep;
import io.arimadb.sql.session.Portal;
import io.arimadb.sql.session.PreparedStatement;
import io.arimadb.sql.session.Session;
import io.arimadb.sql.session.Settings;
import io.arimadb.sql.session.TransactionStatus;
import io.arimadb.sql.statement.Statement;
import io.arimadb.sql.statement.StatementParser;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the messages of an authenticated connection until the client terminates it. */
final class MessageLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(MessageLoop.class);
    private static final int SAVEPOINT_PREFIX_BYTES = 512;

    private final Session session;
    private final Settings settings;
    private final ClientChannel channel;
    private final SessionHandle handle;
    private final Cancellation cancellation;
    private final ResultWriter results;
    private final ExtendedQueryHandler extendedQueries;

    /** After an error in the extended protocol, messages are discarded until Sync. */
    private boolean isAwaitingSync;

    MessageLoop(Session session, Settings settings, ClientChannel channel, SessionHandle handle) {
        this.session = session;
        this.settings = settings;
        this.channel = channel;
        this.handle = handle;
        this.cancellation = handle.getCancellation();
        this.results = new ResultWriter(channel.writer());
        this.extendedQueries = new ExtendedQueryHandler(session, handle, channel.reader(), channel.writer(), results);
    }

    void serveMessages() {
        sendReadyForQuery();
        for (char type = channel.reader().readMessageType();
                type != ClientMessage.TERMINATE;
                type = channel.reader().readMessageType()) {
            handle.recordMessage();
            handle.setIdleTimeout(settings.getIdleTransactionTimeout());
            if (!isAwaitingSync || type == ClientMessage.SYNC) {
                dispatchMessage(type);
            }
        }
    }

    private void dispatchMessage(char type) {
        switch (type) {
            case ClientMessage.QUERY -> runStep(this::handleQuery);
            case ClientMessage.PARSE -> runHandler(extendedQueries::handleParse);
            case ClientMessage.BIND -> runHandler(extendedQueries::handleBind);
            case ClientMessage.DESCRIBE -> runHandler(extendedQueries::handleDescribe);
            case ClientMessage.EXECUTE -> runHandler(extendedQueries::handleExecute);
            case ClientMessage.CLOSE -> runHandler(extendedQueries::handleClose);
            case ClientMessage.SYNC -> runHandler(_ -> session.commitImplicitTransaction());
            case ClientMessage.FLUSH -> channel.writer().flush();
            // These are the rest of a COPY that failed.
            case ClientMessage.COPY_DATA, ClientMessage.COPY_DONE, ClientMessage.COPY_FAIL -> {}
            default ->
                throw ConnectionException.createProtocolViolation(
                        "unsupported message type 0x%02x".formatted((int) type));
        }
        if (type == ClientMessage.QUERY || type == ClientMessage.SYNC) {
            sendReadyForQuery();
        }
    }

    private void runHandler(Consumer<Payload> handler) {
        runStep(() -> handler.accept(readPayload()));
    }

    private void runStep(Runnable step) {

        startStatement();
        try {
            handle.checkNotTerminated();
            step.run();
        } catch (ConnectionException e) {
            throw e;
        } catch (RuntimeException e) {
            ArimadbException error = session.adjustError(toClientError(e, cancellation.finishStatement()));
            handle.checkNotTerminated();
            if (error.getCode() == ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION) {
                throw new ConnectionException(error);
            }
            session.failTransaction();
            isAwaitingSync = true;
            Metrics.counter("arimadb.sql.errors", "sqlstate", error.getCode().getSqlState())
                    .increment();
            channel.sendError(error);
        } finally {
            cancellation.finishStatement();
        }
    }

    /** A failed block accepts only the rollback that undoes its settings, which its own timeout must not cancel. */
    private void startStatement() {
        cancellation.startStatement(
                session.getStatus() == TransactionStatus.FAILED ? Duration.ZERO : settings.getStatementTimeout());
    }

    /** If the memory is refused, the payload is skipped with the next message's header. */
    private Payload readPayload() {
        int byteCount = channel.reader().getUnreadByteCount();
        if (byteCount <= SqlLimits.MAX_MESSAGE_BYTES) {
            session.getStatementMemory().reserveForText(byteCount);
        }
        return channel.reader().readPayload(SqlLimits.MAX_MESSAGE_BYTES);
    }

    private static ArimadbException toClientError(RuntimeException failure, Optional<String> cancelReason) {
        ArimadbException error = failure instanceof ArimadbException expected
                ? expected
                : new ArimadbException(ErrorCode.INTERNAL_ERROR, "internal error: " + failure);
        if (error.getCode().getCategory() == ErrorCode.Category.INTERNAL) {
            LOGGER.error("Statement failed", failure);
        }
        if (error.getCode() == ErrorCode.QUERY_CANCELED && cancelReason.isPresent()) {
            return new ArimadbException(ErrorCode.QUERY_CANCELED, "canceling statement due to " + cancelReason.get());
        }
        return error;
    }

    private void handleQuery() {
        Payload message;
        try {
            message = readPayload();
        } catch (ArimadbException e) {
            // The refusal of memory may be a cancellation, which must not stop the savepoints too.
            ArimadbException error = toClientError(e, cancellation.finishStatement());
            runStatements(
                    "",
                    StatementParser.refuseAfterSavepoints(
                            channel.reader().readPayloadStart(SAVEPOINT_PREFIX_BYTES), error));
            return;
        }
        String sql = message.readString();
        message.expectEnd();
        session.getPreparedStatements().remove("");
        runStatements(sql, StatementParser.parseStatements(sql));
    }

    private void runStatements(String sql, List<Statement> parsed) {
        String displayText = PreparedStatement.formatDisplayText(sql, parsed);
        handle.recordQuery(displayText);
        if (parsed.size() > 1) {
            session.beginImplicitBlock();
        }
        for (Iterator<Statement> statements = parsed.iterator(); statements.hasNext(); ) {
            Statement statement = statements.next();
            startStatement();
            Plan plan = session.planStatement(statement, List.of());
            Plan.checkNoParameters(plan.parameterTypes());
            Portal portal = new Portal(
                    new PreparedStatement(statement, plan, sql.length(), displayText), List.of(), new BitSet());
            session.getPortals().put("", portal, 0);
            Result result = session.executeRequest(
                    portal, Long.MAX_VALUE, () -> statements.hasNext() ? NextStep.STATEMENT : NextStep.COMMIT);
            if (plan.columns() != null) {
                results.writeRowDescription(plan.columns(), _ -> false);
            }
            long rowCount = results.writeRows(portal, result, session.getTimeZone());
            if (!statements.hasNext()) {
                // The last command tag acknowledges the writes, so it follows the commit.
                session.commitImplicitTransaction();
            }
            results.writeCompletion(result, rowCount);
        }
    }

    private void sendReadyForQuery() {
        isAwaitingSync = false;
        session.releaseStatementResources();
        handle.recordIdleState(session.getStatus(), settings.getApplicationName());
        handle.setIdleTimeout(
                session.getStatus() == TransactionStatus.IDLE ? Duration.ZERO : settings.getIdleTransactionTimeout());
        settings.reportChanges(results::writeParameterStatus);
        channel.writer()
                .beginMessage(ServerMessage.READY_FOR_QUERY)
                .writeByte(session.getStatus().getIndicator())
                .endMessage();
        channel.writer().flush();
    }
}
