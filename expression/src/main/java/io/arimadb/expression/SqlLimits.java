package io.arimadb.expression;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.Duration;

/** The limits on client input. */
public final class SqlLimits {
    /** The largest protocol message. CopyData is streamed, so it has no limit. */
    public static final int MAX_MESSAGE_BYTES = 16 << 20;

    /** The largest message before authentication has succeeded. */
    public static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

    public static final int MAX_STATEMENT_LENGTH = 8 << 20;
    public static final int MAX_TOKEN_COUNT = 1_000_000;
    public static final int MAX_PARAMETER_COUNT = 65_535;
    public static final int MAX_IDENTIFIER_BYTES = 63;
    public static final int MAX_COPY_ROW_BYTES = 4 << 20;

    /** The most prepared statements in one session, and separately the most portals. */
    public static final int MAX_SESSION_OBJECT_COUNT = 1_000;

    /** The total message size of one session's prepared statements, and separately of its portals. */
    public static final int MAX_SESSION_OBJECT_BYTES = 32 << 20;

    /** How long a statement waits for the memory budget while none of its user's similar work finishes. */
    public static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(5);

    /** One user's statements that are planned at once, and likewise those that read tables. Further ones queue. */
    public static final int ADMISSION_PERMIT_COUNT =
            Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

    /** A statement counts toward {@link #ADMISSION_PERMIT_COUNT} for at most this long, so long ones block no others. */
    public static final Duration ADMISSION_PERMIT_TIMEOUT = Duration.ofSeconds(1);

    private SqlLimits() {}

    /** Throws {@code LIMIT_EXCEEDED} if {@code value > limit}; {@code quantity} names the value in the message. */
    public static void checkLimit(String quantity, long value, long limit) {
        if (value > limit) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED, quantity + " is " + value + ", which exceeds the limit of " + limit);
        }
    }
}
