# A subquery with `random()` was evaluated for each outer row

Case: `sql_random_subquery_repeated`. Found by a model testing SQL against PostgreSQL 15. One form is open.

A query for one random day returned rows of many days. DuckDB evaluates everything volatile inside a correlated subquery for each outer row, where
PostgreSQL evaluates an uncorrelated subquery once. Release 0.5.0 did so inside EXISTS, LATERAL and a recursion. The [guarded form](bug-guarded-errors.md) wraps a subquery
in a correlated one, and so had turned an error into this wrong answer.

`VolatileSubqueries` makes such a subquery a materialized common table of the innermost query that runs once. That covers subqueries in expressions, nested common tables
and the FROM items of an EXISTS. Other FROM items stay, since PostgreSQL repeated them too. A guard does not enter a nested volatile subquery.
Test: "An uncorrelated volatile subquery" in `queries.sql` of `DifferentialQueryTest`.

A first version named the common table by the position of the call, which a function in FROM lacks, so two subqueries shared one result. A model found that by reading the fix.
The name is now a hash of the syntax tree and the SQL. Test: "Each volatile subquery" in `queries.sql`.

Open: a volatile subquery inside a correlated one is still repeated for each of its rows if it reads a common table of that correlated query, or only columns
of a query further out. `evaluatesAVolatileSubqueryOfANestedCommonTableOnce` and `evaluatesAVolatileSubqueryOnceForEachRowThatItReads` in `GuardedEvaluationTest` are expected to fail.

Failed attempts: a materialized common table inside a correlated query was still evaluated for each row. Moving the nested common table out too fixed only a direct
reference to one that is not recursive. It was dropped, since it keeps all rows of that table in memory, also where the result was right.

Cost: the subquery's rows are kept in memory. Inside another subquery, a GROUP BY must name such an expression by position or alias, or it fails with 42803.
That is an open regression; `matchesARepeatedVolatileSubqueryWithANestedGroupingKey` is expected to fail.
