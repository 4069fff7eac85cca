# Expressions with `1 day` and `24 hours` shared one value

No script. A model fixing SQL noticed a different sum across a clock change, and another one reduced it.

## Symptom

In one query, `sum(gap + interval '24 hours')` returned the value of `sum(gap + interval '1 day')`. Windows over
`ts + CASE WHEN ... THEN interval '1 day' END` and its twin in hours were merged too, and a `WHERE` that compared both with a time lost rows.
The same held for `1 month` and `30 days`.

## Cause

DuckDB folds each literal to a constant, to which those intervals are equal, and merges equal aggregates, windows and filter operands.
No setting disables that. [Packing](../../query-translation.md) protected only an interval that is a direct argument of a Java function, and not
one in an operator, `CASE` or array that DuckDB evaluates itself.

## Fix

`ExpressionTranslator.tagIntervals` passes every computed interval through a struct with a hash of its SQL text. Equal text still
gives equal expressions, as GROUP BY needs.

A model testing that fix (`interval_tags_and_object_names`) found that a tagged `interval '1 day'` no longer matched the untyped `'1 day'` in
GROUP BY, so a cast gets no tag. It also found that untyped defaults of `lag` were still merged; a window's arguments are now marked after they have their types.

Another model (`sql_interval_parameters_merged`) found `min(ts - $1::interval)` merged, as were literals. A time minus an interval used DuckDB's negation, the one operator
between a constant and a time that was neither packed nor tagged. It is now a Java function. Tagging each parsed interval did not help: DuckDB folds that tag away.

## Test

"Expressions that differ only in equal intervals" and "Equal intervals that are parsed" in `queries.sql` of `DifferentialQueryTest`.

## Cost

A list and a struct for each row and each operator whose result is an interval. Not timed.
