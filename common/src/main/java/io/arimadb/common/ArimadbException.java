package io.arimadb.common;

import org.jspecify.annotations.Nullable;

/** An expected failure. Its message reaches the user, so it names the cause and the values involved. */
public class ArimadbException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public ArimadbException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public ArimadbException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Returns whether the same request can succeed later or on another node. */
    public boolean isRetryable() {
        return code.getCategory() == ErrorCode.Category.RESOURCE;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
