# A dropped user ran one more statement on a follower

Case: `review_dropped_user_reads`. Found by a model reviewing the code.

## Symptom

After DROP USER was acknowledged by the leader, 39 of 40 `COPY TO` statements of that user succeeded on a follower, some with rows
committed after the drop.

## Cause

The session looked the user up in the local catalog state, before the statement's read barrier. `pg_terminate_backend` and
`pg_stat_activity` took administrator rights from the local state too.

## Fix

A transaction checks its user on every state that it reads behind a barrier, also in REPEATABLE READ. A view or function checks
after it has read and before it returns rows, when the local state includes what it read. Access to other sessions is decided
behind a barrier. A statement that reads nothing from the catalog, such as `SELECT 1`, still uses the local state.

## Test

`TransactionTest.droppedUserReadsNothingThroughALaggingFollower`.

## Cost

Each statement in REPEATABLE READ takes a read barrier. `pg_stat_activity`, `pg_cancel_backend` and `pg_terminate_backend` need a
majority of coordinators; a cancel request does not.

## Failed or rejected attempts

None.
