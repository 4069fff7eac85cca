package io.arimadb.testing.history;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Evidence that a history contradicts a promise of docs/promises.md. */
public record Violation(Kind kind, String evidence) {
    /** A client cannot always tell which of several promises was broken, so a kind lists all that apply. */
    public enum Kind {
        WRONG_MODEL("P1, P2, P4, P5"),
        WRONG_PASS("P2"),
        PARTIAL_MODEL("P3"),
        LOST_FIT("P3"),
        NONDETERMINISTIC_MODEL("P6"),
        LOST_WRITE("P7"),
        UNCOMMITTED_READ("P7"),
        WRONG_ROWS("P7"),
        WRONG_DELETION("DELETE"),
        DUPLICATE_KEY("primary keys"),
        DUPLICATE_SEARCH("request_id"),
        UNRESERVED_HEAP("memory budget"),
        NO_PROGRESS("progress"),
        UNEXPECTED_ERROR("error codes");

        private final String promises;

        Kind(String promises) {
            this.promises = promises;
        }

        @FormatMethod
        Violation createViolation(String format, @Nullable Object... arguments) {
            return new Violation(this, String.format(format, arguments));
        }
    }

    @Override
    public String toString() {
        return "%s (%s): %s".formatted(kind, kind.promises, evidence);
    }
}
