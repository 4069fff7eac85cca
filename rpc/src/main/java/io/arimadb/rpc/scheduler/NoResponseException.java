package io.arimadb.rpc.scheduler;

import com.google.common.base.Throwables;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/** The called node itself was unreachable or timed out, as opposed to a node that it called in turn. */
public final class NoResponseException extends ArimadbException {
    private static final long serialVersionUID = 1;

    public NoResponseException(Throwable cause) {
        super(
                ErrorCode.UNAVAILABLE,
                "a node did not respond: " + Throwables.getRootCause(cause).getMessage(),
                cause);
    }
}
