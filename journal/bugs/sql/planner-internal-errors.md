# Valid queries failed with an internal error of DuckDB's planner

Case: `sql_window_in_list_internal_error`. Found by a model testing SQL against PostgreSQL 15. Both forms are open.

A subquery with `max(...) OVER (PARTITION BY ...)` failed with XX000 if an IN list filtered it and a range join read the window's result. It takes both of DuckDB's optimizers `window_self_join`
and `in_clause`. `QueryPlanningTest.joinsAWindowResultThatIsFilteredByAnInList` is expected to fail.

Failed attempt: disabling `window_self_join` fixed it, but the usual query for the latest row of each meter then exceeded the memory limit on 5 million wide rows
(`sql_partition_aggregate_exhausts_memory`), so that was undone. Disabling `in_clause`, which turns long IN lists into joins, was not tried.

A LATERAL subquery fails with XX000 if it joins its own WITH query by a condition that has both a subquery and an outer column.
`lateralQueryJoinsItsCommonTableOnASubqueryAndAnOuterColumn` is expected to fail. It also fails with `MATERIALIZED`, with `NOT MATERIALIZED` and with the condition in WHERE.

**Closed.** DuckDB 2.0.1.0 plans the LATERAL form. The other form, like any internal error of DuckDB, now fails with `0A000` and a way around it. Disabling `in_clause` gives its rows,
but an IN list of 2,000 values on 3 million rows then took 3.4 s instead of 0.3.

**Fixed later.** After `0A000`, a query runs in its [guarded form](guarded-errors.md), whose subqueries with window functions have `OFFSET 0`, so the IN list stays above the window. Such a query is
translated twice. `QueryPlanningTest.computesARangeJoinOfAWindowResultThatIsFilteredByAnInList` shows it.
