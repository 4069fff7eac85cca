package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;

/**
 * A primary key that was to identify a selected row has several rows, which release 0.6.0 could commit. The statement has changed
 * nothing, and can be repeated with the rows' values.
 */
public final class AmbiguousKeyException extends ArimadbException {
    private static final long serialVersionUID = 1;

    AmbiguousKeyException(ArimadbException violation) {
        super(violation.getCode(), violation.getMessage());
    }
}
