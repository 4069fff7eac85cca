# Arithmetic on stored numerics had binary errors

A fault without a script, and the check of the epoch in the notes for `sql_small_silent_differences`. Found by models that compared
queries with PostgreSQL.

## Symptom

The rounded difference of two meter totals differed from PostgreSQL's at ties. `price * 3 = 0.3` was false. `floor(extract(epoch
...) / 86400)` was the next day in its last microsecond. `sum(12 / v) FILTER (WHERE v <> 0)` failed with 22012.

## Cause

A numeric of unknown scale is a double, and its operators were binary. Rounding first cut the value to 15 digits, which cannot
repair a cancellation and damages a value that has 16. DuckDB computes an aggregate's arguments before its FILTER.

## Fix

The four operators compute on the shortest decimals of their operands. A sum is compensated, on the workers too, and rounded to
the 15th digit of the sum of its absolute values. Rounding now moves a value to 15 digits only if that is at most one unit in the
last place away. A computed argument is evaluated only where its FILTER holds, unless the filter is volatile or has a subquery.

A guard with a subquery, or around one, has [its own file](guarded-errors.md).

`variance` and `stddev` of totals near 100,000 were wrong from the 12th digit. `DecimalMoments` computes them from exact sums.

A stored numeric keeps its documented limit of 15 digits.

## Test

`NumericArithmeticTest`.

## Cost

Each operator on such a numeric is a Java call with decimal arithmetic, and the argument of `sum` is evaluated four times instead
of twice. On 3e6 rows and a loaded machine, three runs each,
`sum(n * 1.1)` went from 0.7 to 1.1 s to 2.9 to 3.0 s, and a grouped `sum(n)` from 0.6 to 0.7 s to 1.0 to 1.4 s. A sum on the workers
did not change measurably.
`stddev` of an integer or numeric went from 0.4 to 0.7 s to 7.5 to 7.7 s, and over a sliding window from 3.8 to 28.5 s (one run each). That of a
`double precision` is unchanged.

## Failed or rejected attempts

Rejected on paper for the subquery: passing each outer column as `CASE WHEN guard THEN column END` makes DuckDB evaluate the
subquery on NULL for the guarded rows, and `12 / coalesce(v, 0)` would then fail where it works today. DuckDB decorrelates every
subquery, and has no per-row evaluation to fall back on.

Wrapping the subquery in `SELECT * FROM (...) WHERE guard` left 199 of 391 generated queries failing, mostly where the division is below a join
or an aggregate. A guard on further columns would make DuckDB evaluate the subquery once for each of their values.
