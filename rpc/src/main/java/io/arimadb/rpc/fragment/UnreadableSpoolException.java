package io.arimadb.rpc.fragment;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A worker did not deliver an output. Its task must run again. */
public final class UnreadableSpoolException extends ArimadbException {
    private static final long serialVersionUID = 1;

    private final int workerId;

    public UnreadableSpoolException(int workerId, @Nullable Throwable cause) {
        super(
                ErrorCode.UNAVAILABLE,
                "worker %d did not deliver the intermediate rows of a statement".formatted(workerId),
                cause);
        this.workerId = workerId;
    }

    public int getWorkerId() {
        return workerId;
    }
}
