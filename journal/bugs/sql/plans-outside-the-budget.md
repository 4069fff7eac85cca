# Plans exhausted the coordinator's heap

Cases: `stress_plan_cache_kills_coordinator`, `stress_prepared_queries_kill_coordinator` and `stress_readers_of_large_view_kill_coordinator`. Found by a model that tested 0.6.0.

**How it showed.** The coordinator ended with `OutOfMemoryError` after 90 INSERTs of 1,000 computed rows, after a pool had prepared its queries, or while 40 sessions read a view of 3,000 rows.

**Cause.** A plan kept its syntax trees, and was counted by the length of its text, if at all. Planning reserved by the statement's own text, capped, and nothing for views.

**Fix.**

| While a plan is | Its memory |
|---|---|
| Compiled | `PlanningMemory` reserves each node of each tree before it is built, including those of views, and the translated text. If it cannot grow, the compilation returns everything, waits, and starts again |
| Idle | It is only in `PlanCache`, a `BudgetedCache`. A prepared query keeps its columns and a key, and compiles again after an eviction |
| Running | It is charged to its user until the statement or cursor ends |

A plan keeps an outline instead of its trees, and `HeapSize` measures it by visiting its objects. It measures prepared statements and portals too. Equal texts in a tree share one object.

The plan of the case's INSERT takes 364 KB, and its compilation reserves 22 MB. Of the prepared queries, 85 KB and 2 MB. All 1,280 are now prepared, and all 40 readers succeed.
On a heap of 256 MiB, 99 uses of a view of 8,000 rows ended 0.6.0, and now fail with `54000`. Four other queries near the limits are refused on that heap, as they were by 0.6.0.

**Rejected, without building it.** Charging prepared statements for their plans: a pool's idle statements would fill their user's share, and the user's other work would fail.

**Tests.** In `OverloadTest`: `shortQueryOfALargeViewQueuesWithoutHoldingMemory`, `planIsChargedWhileItsCursorIsOpen`, `shortPreparedQueriesWithManyColumnsAreReserved` and `idlePlanIsEvictedAndCompiledAgain`.

**Cost.** An evicted plan is compiled again. Measuring a typical plan takes under 0.1 ms. In two alternating runs on a busy machine, a point query took 26 to 31 ms against 26 to 29 ms on 0.6.0,
and a query of 2,000 expressions 1.2 to 1.3 s against 1.0 s. That difference was not profiled.

**Open.** The reservation for the copies of a tree is a fixed factor of its measured size.
