# FILTER did not guard sort keys, and broke a percentile's fraction

Case: `sql_filter_guards_only_arguments`. Found by a model testing SQL; the column named `p` by a comparison with PostgreSQL 15.

## Symptom

- `mode() WITHIN GROUP (ORDER BY 12 / v) FILTER (WHERE v <> 0)` failed with 22012, as did `array_agg` with such a key.
- `percentile_cont(ts / 2.0) ... FILTER (...)` with `GROUP BY ts` failed with 42803, a regression of [the guard](numeric-arithmetic.md).
- A percentile failed with 42601 on a table with a column named `p`.

## Cause

The guard covered exactly the expressions in the parentheses, but a fraction is computed for each group and a sort key for each row.
DuckDB resolves `p.v` to a column before a lambda parameter.

## Fix

The guard covers what is computed for each row. The percentiles' lambdas use subscripts.

## Test

`NumericArithmeticTest.filterGuardsSortKeysButNotFractions` and `percentileIgnoresAColumnWithTheNameOfItsLambdaParameter`.

## Cost

The condition is evaluated once more for each computed sort key.

## Failed or rejected attempts

None.
