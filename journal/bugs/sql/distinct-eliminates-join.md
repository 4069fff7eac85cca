# An outer DISTINCT removed a join whose rows were counted

Case: `sql_distinct_eliminates_left_join`. Found by a model testing SQL against PostgreSQL 15.

**How it showed.** `SELECT DISTINCT` over a subquery with a LEFT JOIN returned other rows if that subquery had a window function, a LIMIT or an OFFSET, and used only the left columns.

**Cause.** DuckDB's `join_elimination` takes a DISTINCT as proof that duplicates do not matter, also below those operators.

**Fix.** `EmbeddedDatabase` disables that optimizer.

**Cost.** A LEFT JOIN whose result is unused is now computed. On 30 million rows, one exceeded the memory limit and another a timeout of 15 s, where both had taken seconds (`sql_unused_left_join_exhausts_memory`).

**Test.** `QueryPlanningTest.outerDistinctKeepsTheDuplicatesOfALeftJoin`.
