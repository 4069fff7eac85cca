package io.arimadb.storage;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Encoded bytes fail their checksum or violate their format. */
public final class CorruptDataException extends ArimadbException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        this(message, null);
    }

    public CorruptDataException(String message, @Nullable Throwable cause) {
        super(ErrorCode.DATA_CORRUPTED, message, cause);
    }
}
