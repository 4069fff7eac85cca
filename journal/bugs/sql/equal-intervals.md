# Equal intervals were confused, and `greatest` compared their fields

Case: `sql_correlated_equal_intervals`, `sql_greatest_least_intervals`. Found by a model testing SQL.

## Symptom

A correlated subquery gave `1 month` the result of `30 days`, and so did a second window. `least(gap, interval '48 hours')` was 48
hours for a gap of 26.

## Cause

DuckDB evaluates a correlated subquery once for equal outer values, and merges windows with equal arguments. Its `greatest`,
`least` and array containment compare the stored fields.

## Fix

A FROM item gets a text copy of each interval column, and a correlated reference parses that copy. An interval argument of a
window gets a marker that depends on its text. `greatest` and `least` fold with the comparison operators. 0A000 refuses `@>`, `<@`
and `&&` on interval arrays, and a correlated reference to an interval that is a USING column or one of several grouping keys.

A model that tested this fix found two remnants, with `sql_correlated_interval_remnants`. `x.*` of an outer relation now uses the
copy, and a reference to the only grouping key is refused if a subquery in an aggregate of that query may read it.

## Test

`queries.sql` of `DifferentialQueryTest`, `QueryExecutionTest.refusesWhatDuckDbWouldComputeDifferently`.

## Cost

A correlated interval is formatted and parsed for each row. The refused forms gave right results unless two of their intervals
were equal.

## Failed or rejected attempts

Making a window's argument volatile did not stop the merge. `list_aggregate` with `max` orders rightly, but returns the last of
equal intervals where PostgreSQL returns the first.
