# One user's cancellation ended other users' cursors

Case: `stress_shared_query_process_kill`. Found by a model testing the system under load.

**How it showed.** With more users than query processes, a statement that ignored its cancellation got its process killed, and the next
FETCH of the other users in that process failed with `53000`.

**Cause.** The kill did not consider who else used the process.

**Fix.** Such a process drains instead: it gets no new statement, is replaced in the pool, and ends with the last statement of the others.

**Test.** `QueryProcessPoolTest.ignoredCancellationEndsASharedProcessOnlyAfterTheOtherUsersStatements`.

**Cost.** The canceled statement computes until then, and there can be twice as many processes. Once that many drain, a further one is killed as before.

A shared process that passes its memory limit is still killed, and its statements are executed again; see [journal/bugs/sql/shared-query-process-memory.md](shared-query-process-memory.md).
