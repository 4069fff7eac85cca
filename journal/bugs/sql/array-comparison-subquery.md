# `count(*)` and window functions were wrong in the array of ANY

No script, except for `any_cast_subquery` in `sql_valid_queries_fail`. Found by a model fixing SQL, which compared queries with PostgreSQL 15.

`v > ALL (ARRAY[lag(v) OVER w, lead(v) OVER w])` was always NULL, and `20 = ANY (ARRAY[count(*)])` compared with 1. The left operand of `LIKE ANY` had
the same fault, and `random()` in the array was drawn once for all rows. DuckDB expands `ANY (array)` to `ANY (SELECT unnest(array))`, so
these calls belonged to a query of one row. A [guard](guarded-errors.md) with `count(*)` that was copied into the array gave false too.
`ANY ((SELECT ...)::integer[])` failed, because without the cast DuckDB read a subquery.

`SqlParser` restores the operator, so that every later pass sees the array in its own query. `ArrayComparisons` uses the join only for an array
that is the same for all rows, and list functions otherwise. Tests: "Aggregates, window functions and volatile calls in the array" in `queries.sql` of
`DifferentialQueryTest`, and `GuardedEvaluationTest.guardsAClause`.

Cost, in one run each on a loaded machine: 30,000 rows with a column of 3,000 elements took 1.2 s instead of 1.0 s, and 3 million rows with two elements
0.4 s instead of 1.9 s.
