package io.arimadb.testing.history;

/** What a client knows about a transaction. */
enum Outcome {
    ACKNOWLEDGED,
    /** Rolled back, abandoned before COMMIT, or refused with an error which states that nothing changed. */
    ABORTED,
    /** May commit at any time after it was sent, or never. */
    UNKNOWN;

    /** Returns the bounds on the commit time of a transaction that ran during {@code interval}. */
    Interval getCommitBounds(Interval interval) {
        return switch (this) {
            case ACKNOWLEDGED -> interval;
            case ABORTED -> new Interval(Interval.NEVER, Interval.NEVER);
            case UNKNOWN -> new Interval(interval.start(), Interval.NEVER);
        };
    }
}
