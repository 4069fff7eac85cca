# A subquery with `random()` was evaluated for each outer row

Case: `sql_random_subquery_repeated`. Found by a model testing SQL against PostgreSQL 15.

A query for one random day returned rows of many days. DuckDB evaluates everything volatile inside a correlated subquery for each outer row, where
PostgreSQL evaluates an uncorrelated subquery once. Release 0.5.0 did so inside EXISTS, LATERAL and a recursion. The [guarded form](guarded-errors.md) wraps a subquery
in a correlated one, and so had turned an error into this wrong answer.

`VolatileSubqueries` makes such a subquery a materialized common table of the innermost query that runs once. That covers subqueries in expressions, nested common tables
and the FROM items of an EXISTS. Other FROM items stay, since PostgreSQL repeated them too. A guard does not enter a nested volatile subquery.
Test: "An uncorrelated volatile subquery" in `queries.sql` of `DifferentialQueryTest`.

A first version named the common table by the position of the call, which a function in FROM lacks, so two subqueries shared one result. A model found that by reading the fix.
The name is now a hash of the syntax tree and the SQL. Test: "Each volatile subquery" in `queries.sql`.

A volatile subquery cannot move out of a correlated or recursive query if it reads a nested common table, or only columns of a query further out, and release 0.5.1 still repeated it.
`VolatileSubqueries` now tracks the innermost query whose rows each subquery reads, also through common tables. If a query around a volatile one depends on a deeper
query than that one does, the statement fails with 0A000. Tests: `refusesAVolatileSubqueryThatWouldBeRepeated` and `drawsAVolatileSubqueryAsOftenAsPostgres` in `GuardedEvaluationTest`.

Two copies of a hoisted subquery have different names, so a nested GROUP BY that repeated a select item failed with 42803. `RepeatedKeys` replaces such a key with the item's position,
which is also how PostgreSQL reads it. That fixed the same error for any key whose subquery reads a table. Tests: `matchesARepeatedVolatileSubqueryWithANestedGroupingKey` and
`matchesAKeyWhoseSubqueryReadsATable`.

Failed attempts: a materialized common table inside a correlated query was still evaluated for each row. Moving the nested common table out too fixed only a direct
reference to one that is not recursive. It was dropped, since it keeps all rows of that table in memory, also where the result was right.

Cost: the subquery's rows are kept in memory.

Any further copy of such a key, as in HAVING or inside a larger expression, still failed in a nested query, which was a regression from 0.5.0. `RepeatedKeys.replaceCopies` now makes
the copy identical to the key, also if its subquery reads a table. Tests: `matchesANestedVolatileGroupingKeyInsideAnExpression`, `matchesAKeyWhoseSubqueryReadsATable` and `drawsSeparatelyWhereACopyOfAKeyNeedsNoMatch`.

A volatile copy thus has the key's value, as in release 0.5.0, in a query that is not nested, and in PostgreSQL 18.6. PostgreSQL 15 draws it separately, from the ungrouped columns of some row of the group.
Emulating that with an aggregate was considered and not tried. With several grouping sets, PostgreSQL 15's separate evaluation can change the result of any subquery, so a copy that failed there still fails.
