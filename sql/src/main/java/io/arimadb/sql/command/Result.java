package io.arimadb.sql.command;

import io.arimadb.sql.query.RowCursor;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of executing a {@link Plan}.
 *
 * @param commandTag the tag of CommandComplete; if there are {@code rows}, their count is appended to it
 */
public record Result(String commandTag, @Nullable RowCursor rows) {
    public static Result ofTag(String commandTag) {
        return new Result(commandTag, null);
    }
}
