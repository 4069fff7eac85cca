package io.arimadb.sql.protocol;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.io.IOException;

/** Ends a connection: the socket failed, or the message stream can no longer be followed. */
public final class ConnectionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The client cannot be told. */
    public ConnectionException(IOException cause) {
        super(cause);
    }

    /** The client receives {@code cause} as a FATAL error. */
    public ConnectionException(ArimadbException cause) {
        super(cause);
    }

    public static ConnectionException createProtocolViolation(String message) {
        return new ConnectionException(new ArimadbException(ErrorCode.PROTOCOL_VIOLATION, message));
    }
}
