# A guarded expression raised its error

No script. Found by models that compared queries with PostgreSQL 15. It continues [the guarded divisions](numeric-arithmetic.md). Some forms are open.

## Symptom

`n > 0 AND ln(n) > 1` failed with 22003 in a select list, under `NOT` and in a `FILTER`. So did any function that can fail in a subquery
under `CASE` or `coalesce`, and `(SELECT sum(12 / n) FROM t WHERE n = outer.k)` although no `k` is zero. None gave a wrong result.

## Cause

DuckDB evaluates both operands of `AND` for a whole vector, turns each subquery into a join that runs before the expression around it,
and moves conditions between query levels.

## Fix

`GuardRewriter` derives a second form of the query from its syntax tree, whatever its functions:

- An operand of `AND`, `OR`, `BETWEEN` or `IN` becomes `CASE WHEN skipped THEN NULL ELSE operand END`.
- A subquery becomes the select list of a query that has a row only where the guards hold. DuckDB removes duplicates at each
  level, so the subquery still runs once for each value of its own outer columns. An uncorrelated one is filtered by that row.
- A correlation through plain columns, and the boundary of a subquery in `FROM`, are hidden from the optimizer.

`RetryingStatement` runs that form only after the first one has failed with a data error, and continues a cursor if the rows
already sent are the same. This replaces `CaseGuard`, which knew only divisions.

Of 700 generated queries with nested guards, two failed where PostgreSQL did not. One led to the boundary of a subquery in `FROM`.
In the other, DuckDB could not bind the second form. 27 succeeded where PostgreSQL failed; in those that were read, it had reordered a `WHERE`.

Open: a guard cannot move into a subquery if it is volatile, or has a window function, `count(*)` or a grouping expression. And a column of a
subquery in `FROM` is computed for all its rows, whereas PostgreSQL may inline it into the outer query's `CASE`. Both give an error, never a
wrong result.

A model testing the fix (`guarded_division_regressions`) found divisions that `CaseGuard` had guarded. A long WHERE no longer discards all guards, and
a volatile WHEN keeps the outer ones. If the operand of IN or ALL cannot move into a subquery, as `count(*)` and `random()` cannot, it is compared
with the elements of a guarded `ARRAY(subquery)`. All copies of a grouping key are rewritten alike, since DuckDB matches them by their text.
Of 480 generated queries of these kinds, 168 had regressed since 0.5.0; now none has.

## Test

`GuardedEvaluationTest`, in which two open forms are expected to fail.

## Cost

A query with a guard is translated twice. One that meets a data error runs twice, also if the error is real, and the second run may keep the
outer rows of a subquery in memory. A query of 40 guarded subqueries took twice as long as before.

## Failed or rejected attempts

- Using the second form always: in 200 MB, a correlated subquery on 1e8 outer rows ran out of memory, where the first form took 1.9 s. Disabling
  DuckDB's `deliminator` had the same effect on `EXISTS`.
- `TRY(expression)`, with the error raised where the value is used: DuckDB refuses it around an aggregate, a window or a subquery.

**Closed as a documented difference.** No guard is promised across a subquery. The errors name `nullif`, and `GuardedEvaluationTest` and `QueryPlanningTest` check them.

**Narrowed later.** In the second form, a plain subquery in FROM or WITH computes its columns under `TRY`, and the outer query raises the error where it reads one (`DeferredColumns`). That is skipped
if the statement has a subquery in an expression, where DuckDB would no longer match such a column with its grouping key. A query with a computed column in FROM is now translated twice, and runs twice for a real error.
`GuardedEvaluationTest.outerQueryGuardsAColumnOfItsFromItem` shows it.

**Narrowed again.** Intervals were not deferred, as a model found by comparing with PostgreSQL, and now are. So are the columns of a statement with a subquery in an expression, unless that reads one or needs a guard.
Deferring beside a guarded subquery broke a query that had worked: each term gets a CASE of the earlier ones, and one with `count(*)` cannot move into the subquery. Such a statement is translated a third time, without deferral.
`outerQueryGuardsAnIntervalColumnOfItsFromItem` and `outerQueryWithASubqueryGuardsAColumnOfItsFromItem` show both, and `outerQueryGuardsAColumnThatItsSubqueryReads` is expected to fail.

A column with the string literal `'random()'` then counted as volatile and lost its guard. The pattern now skips quoted text, at no other cost (`outerQueryGuardsAColumnWhoseLiteralNamesAVolatileFunction`).
