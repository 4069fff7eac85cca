# One user's query can exhaust a query process that others share (open)

No case script. Noticed by a model while it fixed [the same effect of a cancellation](bug-shared-query-process-kill.md).

**How it shows.** While more users have open queries or cursors than the pool has processes, some share one. A statement that takes it past
1.5 GiB gets it killed, and the others' statements fail with `53200`. No data is lost, and no answer is wrong.

**Cause.** DuckDB does not count all of a statement's memory, so only the process can be limited.

**Attempts.** None was built. Queueing for a process of one's own would let three idle cursors block all queries, and a process for each of 500
sessions does not fit the memory. Draining is no option here, since the memory keeps growing.

**Test.** `QueryProcessPoolTest.usersNeverShareAProcess`, which is expected to fail.
