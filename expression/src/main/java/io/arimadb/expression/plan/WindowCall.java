package io.arimadb.expression.plan;

/**
 * A window function. {@code lag} and {@code lead} are the first value of a frame of one row.
 *
 * @param argument gives the column of a value function, and the function of an aggregate. Ranking functions ignore it
 * @param startOffset the frame's first row, relative to the current one, or {@code -UNBOUNDED}
 * @param endOffset the frame's last row, relative to the current one, or {@link #UNBOUNDED}
 * @param endsAtLastPeer whether the frame instead ends with the last row whose sort keys equal the current row's
 */
public record WindowCall(Kind kind, AggregateCall argument, int startOffset, int endOffset, boolean endsAtLastPeer) {
    public static final int UNBOUNDED = 1 << 30;

    /** The window functions of workers. */
    public enum Kind {
        ROW_NUMBER,
        RANK,
        DENSE_RANK,
        FIRST_VALUE,
        LAST_VALUE,
        AGGREGATE;

        public boolean readsOneValue() {
            return this == FIRST_VALUE || this == LAST_VALUE;
        }
    }

    public WindowCall withColumnIndex(int index) {
        return new WindowCall(
                kind,
                new AggregateCall(argument.kind(), index, argument.argumentType()),
                startOffset,
                endOffset,
                endsAtLastPeer);
    }
}
