# Valid queries failed with an internal error of DuckDB's planner

Case: `sql_window_in_list_internal_error`. Found by a model testing SQL against PostgreSQL 15. One form is open.

A subquery with `max(...) OVER (PARTITION BY ...)` failed with XX000 if an IN list filtered it and a range join read the window's result. It takes both of DuckDB's optimizers `window_self_join`
and `in_clause`. `EmbeddedDatabase` disables the first, so such a window is always computed as a window, which keeps its input rows in memory. Test: `QueryPlanningTest.joinsAWindowResultThatIsFilteredByAnInList`.

Open: a LATERAL subquery fails with XX000 if it joins its own WITH query by a condition that has both a subquery and an outer column.
`lateralQueryJoinsItsCommonTableOnASubqueryAndAnOuterColumn` is expected to fail.
