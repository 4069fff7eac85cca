# One user's cursors failed the queries of a user who shared the process

Case: `shared_process_slots`. Found by a model testing SQL and resource limits.

With 255 cursors or 16 long queries of another user in the process of a user's idle cursor, that user's next query failed with 53000, although
other processes were almost empty. `QueryProcessPool` tried only the user's own process, whose limits counted all users.

Both limits now count the user's own statements in all processes, and a statement goes to another process if the own one has no free slot.
Test: `QueryProcessPoolTest.oneUsersStatementsDoNotCountAgainstAnotherUser`.

Cost: a shared process can run more than 16 queries of tables. If they reach its memory limit, they are
[executed again](bug-shared-query-process-memory.md). Several users together can still fill all slots of the pool.
