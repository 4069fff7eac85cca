# One user's cursors failed the queries of a user who shared the process

Cases: `shared_process_slots`, `cursors_fill_query_pool`. Found by a model testing SQL and resource limits.

With 255 cursors or 16 long queries of another user in the process of a user's idle cursor, that user's next query failed with 53000, although
other processes were almost empty. `QueryProcessPool` tried only the user's own process, whose limits counted all users.

Both limits now count the user's own statements in all processes, and a statement goes to another process if the own one has no free slot.
Test: `QueryProcessPoolTest.oneUsersStatementsDoNotCountAgainstAnotherUser`.

Three users with 256 cursors each also locked out an administrator. Each process now has 64 further slots for users with fewer than two
statements of that kind. Test: `usersAtTheirLimitsLeaveSlotsForAnotherUser`.

Cost: a shared process can run more than 16 queries of tables. If they reach its memory limit, they are
[executed again](shared-query-process-memory.md). Filling the further slots too takes 48 users.
