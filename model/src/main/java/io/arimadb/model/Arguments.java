package io.arimadb.model;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/** Validates the arguments of the analysis functions. */
public final class Arguments {
    private Arguments() {}

    public static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new ArimadbException(
                    value > maximum ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_PARAMETER_VALUE,
                    name + " is " + value + ", but must be from " + minimum + " to " + maximum);
        }
    }

    /** Fails unless a series of {@code rowCount} rows has the {@code requiredCount} that {@code consumer} needs. */
    public static void checkRowCount(String consumer, long rowCount, long requiredCount) {
        if (rowCount < requiredCount) {
            throw new ArimadbException(
                    ErrorCode.INVALID_SERIES,
                    "too few rows: " + consumer + " needs at least " + requiredCount + ", but the series has "
                            + rowCount);
        }
    }
}
