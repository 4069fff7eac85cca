package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.protocol.ClientMessage;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.Payload;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.session.NamedObjects;
import io.arimadb.sql.session.NextStep;
import io.arimadb.sql.session.Portal;
import io.arimadb.sql.session.PreparedStatement;
import io.arimadb.sql.session.Session;
import io.arimadb.sql.session.StoredStatement;
import io.arimadb.sql.statement.Statement;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Handles the messages of the extended query protocol: Parse, Bind, Describe, Execute and Close. */
record ExtendedQueryHandler(
        Session session, SessionHandle handle, MessageReader input, MessageWriter output, ResultWriter results) {
    private static final int UNSPECIFIED_OID = 0;

    void handleParse(Payload message) {
        String name = message.readString();
        String sql = message.readString();
        List<PgType> declaredTypes = new ArrayList<>();
        for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
            declaredTypes.add(getParameterType(message.readInt()));
        }
        message.expectEnd();
        if (name.isEmpty()) {
            // After a failed Parse, a Bind must not find the previous unnamed statement.
            session.getPreparedStatements().remove(name);
        }
        Statement statement = StoredStatement.parseStatement(sql);
        handle.recordQuery(PreparedStatement.formatDisplayText(sql, List.of(statement)));
        PreparedStatement prepared = session.prepareStatement(sql, statement, declaredTypes);
        Blocking.checkInterrupted(); // A cancellation during planning must stop the Execute that follows.

        session.getPreparedStatements().put(name, new StoredStatement(sql, prepared), message.getByteCount());
        output.beginMessage(ServerMessage.PARSE_COMPLETE).endMessage();
    }

    private static PgType getParameterType(int oid) {
        if (oid == UNSPECIFIED_OID) {
            return PgType.UNKNOWN;
        }
        return PgType.findByOid(oid)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "parameter type with OID " + Integer.toUnsignedString(oid) + " is not supported"));
    }

    void handleBind(Payload message) {
        String portalName = message.readString();
        PreparedStatement prepared =
                session.getPreparedStatements().get(message.readString()).getPrepared(session);
        List<@Nullable Object> parameters =
                readParameters(message, prepared.plan().parameterTypes());
        List<ResultColumn> columns = prepared.plan().columns();
        BitSet binaryColumns = readBinaryFlags(message, columns == null ? 0 : columns.size());
        message.expectEnd();
        session.bindPortal(
                portalName,
                new Portal(prepared, parameters, binaryColumns),
                message.getByteCount() + (portalName.isEmpty() ? 0 : prepared.byteCount()));
        output.beginMessage(ServerMessage.BIND_COMPLETE).endMessage();
    }

    private List<@Nullable Object> readParameters(Payload message, List<PgType> types) {
        BitSet binaryParameters = readBinaryFlags(message, types.size());
        int parameterCount = message.readUnsignedShort();
        if (parameterCount != types.size()) {
            throw createViolation("bind message supplies " + parameterCount
                    + " parameters, but the prepared statement requires " + types.size());
        }
        ZoneId timeZone = session.getTimeZone();
        List<@Nullable Object> parameters = new ArrayList<>();
        for (PgType type : types) {
            if (binaryParameters.get(parameters.size())) {
                ByteBuffer bytes = message.readValue();
                parameters.add(bytes == null ? null : type.decodeBinary(bytes));
            } else {
                String text = message.readTextValue();
                parameters.add(text == null ? null : type.parseText(text, timeZone));
            }
        }
        return parameters;
    }

    /** Reads format codes. None means text, and a single one applies to all {@code valueCount} values. */
    private static BitSet readBinaryFlags(Payload message, int valueCount) {
        int codeCount = message.readUnsignedShort();
        if (codeCount > 1 && codeCount != valueCount) {
            throw createViolation("bind message has " + codeCount + " format codes for " + valueCount + " values");
        }
        BitSet flags = new BitSet();
        for (int index = 0; index < codeCount; index++) {
            int code = message.readUnsignedShort();
            if (code > 1) {
                throw createViolation("unsupported format code " + code);
            }
            flags.set(index, codeCount == 1 ? valueCount : index + 1, code == 1);
        }
        return flags;
    }

    void handleDescribe(Payload message) {
        if (readIsPortal(message)) {
            Portal portal = session.getPortals().get(message.readString());
            results.writeRowDescription(portal.getColumns(), portal::isBinaryColumn);
        } else {
            Plan plan = session.getPreparedStatements()
                    .get(message.readString())
                    .getPrepared(session)
                    .plan();
            results.writeParameterDescription(plan.parameterTypes());
            results.writeRowDescription(plan.columns(), _ -> false);
        }
    }

    void handleExecute(Payload message) {
        Portal portal = session.getPortals().get(message.readString());
        int rowLimit = message.readInt();
        message.expectEnd();
        long maxRowCount = rowLimit > 0 ? rowLimit : Long.MAX_VALUE;
        handle.recordQuery(portal.getDisplayText());
        Result result = session.executeRequest(portal, maxRowCount, this::peekNextStep);
        long rowCount = results.writeRows(portal, result, session.getTimeZone());
        if (rowCount == maxRowCount) {
            output.beginMessage(ServerMessage.PORTAL_SUSPENDED).endMessage();
        } else {
            results.writeCompletion(result, rowCount);
        }
    }

    private NextStep peekNextStep() {
        return switch (input.peekMessageType()) {
            case ClientMessage.SYNC -> NextStep.COMMIT;
            case ClientMessage.PARSE, ClientMessage.BIND, ClientMessage.EXECUTE, ClientMessage.QUERY ->
                NextStep.STATEMENT;
            default -> NextStep.UNKNOWN;
        };
    }

    void handleClose(Payload message) {
        NamedObjects<?> objects = readIsPortal(message) ? session.getPortals() : session.getPreparedStatements();
        objects.remove(message.readString());
        output.beginMessage(ServerMessage.CLOSE_COMPLETE).endMessage();
    }

    private static boolean readIsPortal(Payload message) {
        byte kind = message.readByte();
        if (kind != 'P' && kind != 'S') {
            throw createViolation("invalid object kind " + kind + "; expected P or S");
        }
        return kind == 'P';
    }

    private static ArimadbException createViolation(String message) {
        return new ArimadbException(ErrorCode.PROTOCOL_VIOLATION, message);
    }
}
