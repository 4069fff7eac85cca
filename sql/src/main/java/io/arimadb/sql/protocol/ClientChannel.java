package io.arimadb.sql.protocol;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.SqlLimits;

/** Both directions of a client's connection, used only by that connection's thread. */
public record ClientChannel(MessageReader reader, MessageWriter writer) {
    /** Sends an error or a notice at once. */
    public void sendReport(Severity severity, String sqlState, String message) {
        beginReport(severity, sqlState, message);
        endReport();
    }

    /** Sends the error of a statement at once. */
    public void sendError(ArimadbException error) {
        beginReport(Severity.ERROR, error.getCode().getSqlState(), error.getMessage());
        if (error.getCode() == ErrorCode.RESULT_TYPE_CHANGED) {
            // pgJDBC and asyncpg discard their cached statement only if the error names this routine of PostgreSQL.
            writer.writeByte('R').writeString("RevalidateCachedQuery");
        }
        endReport();
    }

    private void beginReport(Severity severity, String sqlState, String message) {
        writer.beginMessage(
                severity.compareTo(Severity.ERROR) < 0 ? ServerMessage.NOTICE_RESPONSE : ServerMessage.ERROR_RESPONSE);
        writer.writeByte('S').writeString(severity.name());
        writer.writeByte('V').writeString(severity.name());
        writer.writeByte('C').writeString(sqlState);
        writer.writeByte('M').writeString(message);
    }

    private void endReport() {
        writer.writeByte(0).endMessage();
        writer.flush();
    }

    public void startCopyOut(boolean isBinary, int columnCount) {
        writeCopyResponse(ServerMessage.COPY_OUT_RESPONSE, isBinary, columnCount);
    }

    /** Asks the client for COPY data. The result must not be read again after a short read. */
    public CopyInput startCopyIn(boolean isBinary, int columnCount) {
        writeCopyResponse(ServerMessage.COPY_IN_RESPONSE, isBinary, columnCount);
        writer.flush();
        return this::readCopyData;
    }

    private void writeCopyResponse(char type, boolean isBinary, int columnCount) {
        int formatCode = isBinary ? 1 : 0;
        writer.beginMessage(type).writeByte(formatCode).writeShort(columnCount);
        for (int index = 0; index < columnCount; index++) {
            writer.writeShort(formatCode);
        }
        writer.endMessage();
    }

    private int readCopyData(byte[] target, int offset, int count) {
        int readCount = reader.readPayloadBytes(target, offset, count);
        while (readCount < count) {
            char type = reader.readMessageType();
            switch (type) {
                case ClientMessage.COPY_DATA -> {
                    Blocking.checkInterrupted();
                    readCount += reader.readPayloadBytes(target, offset + readCount, count - readCount);
                }
                case ClientMessage.COPY_DONE -> {
                    return readCount;
                }
                case ClientMessage.COPY_FAIL ->
                    throw new ArimadbException(
                            ErrorCode.QUERY_CANCELED,
                            "COPY from stdin failed: "
                                    + reader.readPayload(SqlLimits.MAX_MESSAGE_BYTES)
                                            .readString());
                case ClientMessage.FLUSH, ClientMessage.SYNC -> {} // Sent before the client knew that this is a COPY.
                default ->
                    throw ConnectionException.createProtocolViolation(
                            "unexpected message type 0x%02x during COPY from stdin".formatted((int) type));
            }
        }
        return readCount;
    }
}
