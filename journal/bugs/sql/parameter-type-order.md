# A parameter had different types in SELECT and DELETE

Case: `sql_parameter_type_order`. Found by a model testing SQL.

## Symptom

With an untyped `$1` in `ts < $1 AND ts >= $1::date`, SELECT returned no rows and DELETE removed 25.

## Cause

Four places inferred types, each in its own order: casts first, then the pushdown, then WHERE before the select list; INSERT and
DELETE typed bare parameters before computed expressions.

## Fix

The first use decides, in PostgreSQL's order of clauses. A query with undeclared parameters is first translated without pushdown,
only to find their types. If INSERT or DELETE uses a parameter in a computed expression and elsewhere, `SharedParameters` gives
all those uses to the same translator. A parameter for a `numeric` column in INSERT is now `numeric`, as in a comparison.

## Test

`ParameterTypeTest`.

## Cost

A query with undeclared parameters is analyzed twice, and a subquery that gives a `fit_id` to `arima_forecast` is then evaluated
once more.

## Failed or rejected attempts

Rejected on paper: refusing a parameter whose uses suggest different types would refuse statements that PostgreSQL runs.
