# Translating queries

## Problem

DuckDB's dialect looks like PostgreSQL's, so version 0.1.0 passed it the parsed tree with macros for the functions that
were known to differ ([query-engine.md](query-engine.md)). A fixed list of queries agreed with PostgreSQL. Statements
written as an analyst would write them did not: about 60 were silently wrong and 40 failed. They had four causes.

| Cause | Examples |
|---|---|
| The tree has no types, so DuckDB chose casts and overloads | `real = 0.1`, `smallint * 1000`, ties in `round`, `'1.5'::int`, NULLs in row comparisons |
| Two sets of time zone rules: the JDK's printed values and DuckDB's computed them | Vancouver in 2027 differed by an hour; `BST` was Bangladesh |
| DuckDB merges equal expressions, and 1 month equals 30 days | `ts + interval '30 days'` took the value of `ts + interval '1 month'` |
| The pushdown removed a sort that a join then disturbed | A correlated `ORDER BY ts LIMIT 1` |

DELETE also had its own translation of comparisons, and disagreed with SELECT around clock changes.

## Options

- **More macros.** Not tried again. DuckDB resolves a macro's overload wrongly when the argument is an aggregate, a macro
  cannot tell a numeric from a double, and each copy of an argument multiplies the cost of nesting.
- **Asking DuckDB for each subexpression's type.** Not built. It takes one binding per node, and gives DuckDB's type where
  PostgreSQL's is needed.
- **A translator with PostgreSQL's type rules.** Chosen. It resolves names, types and overloads in Java and prints SQL in
  which every conversion is explicit. It replaced the macros, the probe for numeric columns, the retries for interval
  division and DuckDB's inference of parameter types. A new function is one line of `functions.txt`.

DuckDB's time zone is now always UTC. Whatever needs a zone or a text format is a Java function that DuckDB calls per row,
so a value is parsed and printed by the same code in a query, in COPY and on the wire.

Disabling the optimizers that merge expressions covers `CASE` and aggregates, but filters and windows also compare
expressions. So an interval reaches a Java function as its 16 bytes, in which 1 month and 30 days differ. Marking interval
constants volatile was rejected without a trial, as it would stop them from being folded.

`numeric` stays a double where its scale is unknown. Rounding such a value first takes it to 15 digits, which makes
`floor(0.29 * 100)` 29. Doing that after every operation was rejected: it costs a Java call per row and a digit per result.

## Cost

3e6 rows, zone Australia/Melbourne, one worker, psycopg2 on loopback. The two versions alternated, three runs each after
a warm-up, on a 32-core machine with a load average near 60, so differences below about 30% are noise. Median (worst), in ms.

| Query | 0.1.0 | Translator |
|---|---|---|
| `sum(v * 2)` | 415 (919) | 456 (645) |
| Group by `date_trunc('month', timestamptz)` | 950 (953) | 964 (1,085) |
| Group by `extract(hour FROM timestamptz)` | 553 (574) | 674 (734) |
| Group by `date_trunc('month', timestamp)` | 412 (514) | 585 (726) |
| Group by `extract(hour FROM timestamp)` | 313 (345) | 580 (608) |
| A small aggregate with `round` and a division, 21 runs | 32 (58) | 28 (38) |

A Java call costs about as much as DuckDB's own time zone code, and 60 to 90 ns a row more than its arithmetic on a plain
`timestamp`. Those could go back to DuckDB field by field, at the price of a second implementation.

## Tests

`GeneratedQueryTest` draws typed queries from a grammar and compares names, types and rows with PostgreSQL 15. It runs 500
in CI; `-Darimadb.queryCount` and `-Darimadb.querySeed` give longer runs. Its first 3,100 queries found what the fixed list
had missed:

- An untyped literal with an offset went through local time in the pushdown, and lost an hour in the repeated hour.
- DuckDB reads a constant argument of `mode` as an option.
- `NULL @> '{NULL}'` was false.

Of 4,500 further queries, two differed. One was the column name of `date(ts)`. The other had `RANGE '182 days' PRECEDING`:
the rows of the repeated hour have bounds that go backwards, and PostgreSQL's frame, which only advances, counted 9 rows
where the definition gives 10. The same happens at the end of a month, without any zone. Refusing such frames would have
refused every rolling week of a year's readings, so `FrameBounds` computes each bound's running extreme in a subquery.

A second reading of the translator, with statements aimed at each function's edge cases, found what the grammar cannot
draw: overflow to infinity, `1_000` read as 1, `interval '1:2.5'` read as an hour, `WITH "A"` hiding `WITH a`, and
non-greedy regular expressions. DuckDB has no checked floating-point arithmetic. A check of the result alone cannot tell an
overflow from an infinite operand, so `FloatOperators` repeats short operands in a `CASE` and calls Java only for a result
near the limits or zero. On 3e6 rows and a loaded machine, `sum(v * 2)` took about 0.5 s, as `sum(abs(v))` did, but a
formula of eight operators, most of them in Java, took 2.5 s. The generated test had also passed any query on which PostgreSQL raised a data error; it now
requires an error from both.

`DeletePropertyTest` compares DELETE, the pushed-down SELECT and the per-row SELECT. It showed that DuckDB's `BETWEEN`
converts all three operands to one type. Two guesses were wrong there:

- The keys that match a comparison are not always one range. In the skipped hour, local 02:30 is a later instant than
  03:00, so `KeySet` searches each side of the clock change, and a scan takes several ranges.
- `IN` is not a disjunction of `=`. PostgreSQL converts the whole list to one type first. The test had only lists of one
  value, and the history checker found DELETE removing rows that SELECT did not return.

## Percentiles

DuckDB interpolates as `low * (1 - w) + high * w`, which between equal values is not that value. On vic_elec, 5,218 readings
exceeded their day's 90th percentile instead of 5,137. Its discrete rank also rounds differently. The differential test
had missed the first, since it compares doubles with a tolerance; its percentiles are now compared as text.

| Option | 1e7 doubles, DuckDB alone | Result |
|---|---|---|
| DuckDB's `quantile_cont` | 0.5 s | Wrong last digit |
| Two calls of `quantile_disc` for the neighbours | Not built | The fraction must be constant, but the neighbours' ranks depend on the count |
| The list passed to Java | Not built | Boxes every value on a small heap |
| A sorted list in DuckDB; Java computes ranks and interpolates | 2.0 to 3.0 s | Chosen. It also takes a fraction that is not constant |

The sort has a price. On a table of 3e6 rows, alternating four runs each on a loaded machine, one percentile took 0.9 to
3.0 s instead of 0.5 to 1.2 s, and 62,500 groups took 1.1 to 1.3 s instead of 0.6 to 0.8 s. In 1 GiB, 2e7 values fit and
2.5e7 do not, whereas 3.3e7 did. A selection on DuckDB's unsorted list in native memory would recover both: building that
list of 3e7 values took 0.45 s. It was not built, as it needs a second calling convention for Java functions.

## Parameters

A `numeric` is exact only where its scale is known at compile time, so `$1 + $2` was a double. One wide scale for all
parameters would print wrong trailing zeros and overflow in products. A statement is instead compiled again when the
scales of its values differ from those of its last execution. Statements without such parameters are unaffected.

## Groups of regular expressions

Java keeps the first division of a match that it finds, and PostgreSQL gives each part in turn its longest or shortest
text. Refusing every pattern that might be ambiguous would have refused most that have an alternative. `RegexNode` divides
the match instead, with Java's matcher on regions. Patterns of greedy single-character quantifiers skip that, since their
first division is also the longest in every part. Of 2,000 random patterns, on 8 texts each, version 0.2.0 refused 1,190
and differed from PostgreSQL 15 on 53. `RegexNode` agreed on all of them. Of 2,000 more, 2 differed because Java stops
repeating after an empty repetition, so that `(^|a){2}` cannot match `a`. Such a group is refused.

## Settings

Refusing a `search_path` without `public` was the first plan, but postgres_fdw sets it to `pg_catalog`. So a statement
records whether it names a table without a schema, and each execution checks that against the path.
`extra_float_digits` below 1 is refused: it would have to reach every formatter, and none of the tested drivers sends it.
