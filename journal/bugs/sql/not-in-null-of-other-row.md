# NOT IN lost rows for a NULL of another outer row

Cases: `not_in_with_outer_condition`, `sql_quantified_subquery_null_leak`. Found by two models testing SQL against PostgreSQL 15.

`meter NOT IN (SELECT meter FROM faults WHERE r.ts > (SELECT max(ts) FROM faults))` returned no rows if `faults.meter` had a NULL, even
where the subquery was empty. So did `ALL`, and `<> ALL (ARRAY[column, (SELECT ...)])`. If a correlated subquery has a volatile call, DuckDB
joins it by the outer row's number, and that mark join has one NULL flag for all rows. The check for a second row of a scalar subquery is such a call.

A correlated subquery that has a scalar subquery, a catalog function or a volatile one now becomes [an array](array-comparison-subquery.md), which needs no mark join.
Test: "NULLs in a correlated IN" in `queries.sql` of `DifferentialQueryTest`.

A first version repeated the left operand in an EXISTS, where `count(*)`, a window function and a grouping expression are invalid. Of 856 generated
queries, it failed 74 that 0.5.0 answered rightly. Now 852 give PostgreSQL's result, of which 0.5.0 had 197 wrong, and four are refused as before.

A second version joined the values that are not NULL, and counted the NULLs in a second evaluation. A model testing it saw that the two disagree under `ORDER BY random() LIMIT 1`
("Each volatile subquery" in `queries.sql`), and that each nesting level doubles the SQL: eight levels took 10 s, and now 0.3 s. Arrays for every correlated subquery
with an EXISTS or a UNION exceeded the memory or time limit where the join took 0.07 s.

Cost: 3 million outer rows took 0.23 s instead of 0.15 s, in one run.
No setting of DuckDB 2.0 helped: each of 18 optimizers was disabled in turn, and then all.
