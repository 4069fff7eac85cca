# NOT IN lost rows for a NULL of another outer row

Case: `not_in_with_outer_condition`. Found by a model testing SQL against PostgreSQL 15.

`meter NOT IN (SELECT meter FROM faults WHERE r.ts > (SELECT max(ts) FROM faults))` returned no rows if `faults.meter` had a NULL, even
where the subquery was empty. So did `ALL`, and `<> ALL (ARRAY[column, (SELECT ...)])`. If a correlated subquery has a volatile call, DuckDB
joins it by the outer row's number, and that mark join has one NULL flag for all rows. The check for a second row of a scalar subquery is such a call.

For a correlated subquery or array that has a subquery, a catalog function or a volatile one, `SubqueryTranslator.formatAny` takes only
true from that join, and an EXISTS decides between NULL and false. Test: "NULLs in a correlated IN" in `queries.sql` of `DifferentialQueryTest`.

Cost: such a subquery is evaluated twice, and its left operand cannot be `count(*)`, a window function or a grouping expression; that is an error.
No setting of DuckDB 2.0 helped: each of 18 optimizers was disabled in turn, and then all.
