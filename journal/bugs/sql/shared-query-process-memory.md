# One user's query failed those that shared its process (fixed, except for cursors whose rows do not repeat)

No case script. Noticed by a model while it fixed [the same effect of a cancellation](shared-query-process-kill.md).

**How it showed.** While more users have open queries or cursors than the pool has processes, some share one. A statement that took it past
1.5 GiB got it killed, and the others' statements failed with `53200`. An idle cursor over a large sort also made another user's sort fail at DuckDB's 1 GiB.

**Cause.** DuckDB does not count all of a statement's memory, so only the process can be limited.

**Options.** Never sharing was not built. Queueing for a process would let three idle cursors block all queries, an administrator's
`pg_terminate_backend` included, and a process for each of 500 sessions does not fit the memory. Draining does not help, since the memory keeps growing.

**Fix.** `RetryingStatement` executes a statement again if its process ends or runs out of memory after another user has shared it. The sources keep their
snapshot, and functions with side effects have already run in the coordinator. A statement that was computing may be the cause, so it gets a new, dedicated process,
where a failure is final. A cursor skips the rows that it has returned, and continues only if their CRC32C is the same. Its result is thus always that of one execution.

**Tests.** `SharedProcessTest`. It replaces `QueryProcessPoolTest.usersNeverShareAProcess`, which was expected to fail, and required one design instead of the outcome.

**Cost.** The coordinator encodes each result row once more, for the checksum. A retry waits for a JVM to start, and the statement at fault runs twice.
Dedicated processes count among the draining ones, so there are still at most twice as many processes as the pool's maximum.

**Second fix.** `random()` and `gen_random_uuid()` draw from a generator that the coordinator seeds for each statement, so a retry repeats them
(`SharedProcessTest.cursorOfRandomValuesSurvivesAKill`). DuckDB's `setseed` has 32 bits, with which UUIDs would collide. Each value now costs a call to Java.

A view is [read once for each execution](common-table-in-argument.md), so a retry reads the same rows of it. No test kills the process of such a cursor.

**Still open.** A cursor that has returned values of `clock_timestamp()` cannot continue, and fails as before. Nor can one with several
random expressions if the retry reads its table in pages of another size. `SharedProcessTest.cursorOfClockTimesSurvivesAKill` is expected to fail. A statement that has signaled a session is not repeated. While idle cursors hold all
extra processes, a retry shares a process again, and the fourth failure in a row is final.

**Closed as a documented limit.** `SharedProcessTest.cursorNeverMixesTheRowsOfTwoExecutions` checks the error of a cursor whose rows do not repeat.
