# Queries failed only with fragments

**Found by** a model that tested 0.6.0: `sql_join_condition_ignores_guards`, `sql_three_joins_are_refused` and `sql_chained_common_tables_are_refused`.

| Symptom | Cause | Fix |
|---|---|---|
| `JOIN ... ON id = device::int WHERE device <> 'unknown'` failed with `22P02` | The join preceded all filters | `WorkerRelation.addFilter` puts a filter before the joins whose columns it does not read |
| Three joins failed with `53200` after 10 s | Their broadcasts evicted each other from a worker's cache | A broadcast carries the total size, which a worker that cannot hold it refuses at once |
| Ten chained WITH queries failed with `54000` | Inlining their columns tripled the expression at each step | A column is not inlined beyond the limit of a task, and an error of the fragment planner leaves the plain plan |

For whatever remains, such as a guard that only the coordinator can evaluate or [full disks](full-replicas-fail-query.md), `FragmentFallback` runs the query again without fragments. It does so after a limit
of the workers, and after a data error if the query has a join, HAVING or a subquery.

With or without fragments, `WHERE $1 <> 0 AND ts > 10 / $1` failed for 0, since a scan evaluates its constants first. `SelectBlock.guardConstant` now puts such a constant under the earlier terms that test only parameters.

**Open.** The error stands once a row has been returned. An INSERT first removes its blocks from the transaction, since adding them only at the end would [hide them from repair](canceled-insert-commits-rows.md).

**Tests.** `PushdownEquivalenceTest` and `FragmentMemoryTest`. Of the latter's two queries that a worker refuses, one now gives its result, and the other fails at the coordinator's limit.

**Cost.** A real data error in such a query is reported only when the coordinator reaches it too, which takes long on a very large table. A join of 20 million rows with a filter took 0.28 s against 0.32 s.

The fallback hides a worker's task-limit error from the client, so `TaskMemoryTest` checks its message. `PushdownEquivalenceTest` checks the fallback after `54000`, for a query and an `INSERT`.
