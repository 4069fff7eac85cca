# An unused aggregate in a correlated subquery gave XX000

Case: `unused_count` in `sql_valid_queries_fail`. Found by a model testing SQL against PostgreSQL 15.

`(SELECT sum(m) FROM (SELECT max(ts) AS m, count(*) AS n FROM t WHERE ts < outer.ts) q)` failed with an internal error of DuckDB. With each optimizer disabled
in turn, it succeeded without `join_elimination` or without `partial_aggregate_pushdown`. The latter is now disabled.
Test: "An unused aggregate" in `queries.sql` of `DifferentialQueryTest`.

Cost: an aggregate above a join may be slower. Not timed.
