package io.arimadb.expression.plan;

/** What an {@link Operator.Join} returns for each input row. */
public enum JoinKind {
    /** One row for each match. */
    INNER,
    /** One row for each match, or one with NULLs if there is none. */
    OUTER,
    /** As {@link #OUTER} without keys, for a subquery of at most one row. */
    SCALAR,
    /** One row, with the result of IN for its one key in place of the broadcast's one column. */
    MEMBERSHIP
}
