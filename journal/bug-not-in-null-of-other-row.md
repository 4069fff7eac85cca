# NOT IN lost rows for a NULL of another outer row

Cases: `not_in_with_outer_condition`, `sql_quantified_subquery_null_leak`. Found by two models testing SQL against PostgreSQL 15.

`meter NOT IN (SELECT meter FROM faults WHERE r.ts > (SELECT max(ts) FROM faults))` returned no rows if `faults.meter` had a NULL, even
where the subquery was empty. So did `ALL`, and `<> ALL (ARRAY[column, (SELECT ...)])`. If a correlated subquery has a volatile call, DuckDB
joins it by the outer row's number, and that mark join has one NULL flag for all rows. The check for a second row of a scalar subquery is such a call.

For a correlated subquery that has a subquery, a catalog function or a volatile one, `SubqueryTranslator.formatAny` joins only the values that
are not NULL, and an aggregate tells whether there is a NULL or no row. [An array](bug-array-comparison-subquery.md) needs no join.
Test: "NULLs in a correlated IN" in `queries.sql` of `DifferentialQueryTest`.

A first version repeated the left operand in an EXISTS, where `count(*)`, a window function and a grouping expression are invalid. Of 856 generated
queries, it failed 74 that 0.5.0 answered rightly. Now 852 give PostgreSQL's result, of which 0.5.0 had 197 wrong, and four are refused as before.

Cost: such a subquery is evaluated twice. If `random()` decides whether it has a NULL, the two evaluations can disagree.
No setting of DuckDB 2.0 helped: each of 18 optimizers was disabled in turn, and then all.
