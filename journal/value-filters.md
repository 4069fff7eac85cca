# Value filters and the list of gaps

`SELECT count(*) FROM t WHERE value <= 0` on 3e9 rows did not finish in 40 s, because any filter but a time range streamed
every row through one coordinator thread. The goal was 2 s on 100 one-core workers, which hold 3e7 rows each. Listing gaps
needed `lag()`, which exceeds the query memory at 2e8 rows.

All figures come from a shared 32-core machine with a load average of 20 to 130, so they are processor times and not
elapsed times. They were not repeated on 100 workers.

## A filter is a set of ranks

Workers could have interpreted comparisons, with a rule for each pair of types. Instead the coordinator turns a term into
ranges of 64-bit *ranks*, by the binary search that already served time conditions. A double's rank is its bits in
PostgreSQL's order, with one zero and one NaN. So `real` against `numeric`, an integer against 2.5, and a `timestamp` against
an instant at a clock change need no code on the workers. `<>` and `NOT BETWEEN` are complements.

An operand of the wrong type stays in the query, so that the error does not change. Filters in joins are not pushed down:
`IS NULL` would be wrong under an outer join, and an unqualified name can be another table's.

A scan continued at an offset among its returned rows. With a filter, that would test the block again from its start for
every page. The offset therefore counts rows before the filter, and a suspended scan asks for its last page again, less the
matches that it has consumed.

Three workers with 3e7 full-precision rows each, in seconds of processor time:

| Query | Each worker | Coordinator |
|---|---|---|
| `count(*) WHERE value + 0 <= 0`, which takes the old path | 1.1 to 1.3 | 4.9 |
| `count(*) WHERE value <= 0`, first call | 1.0 to 1.2 | 0.4 |
| The same, next three calls | 0.24 to 0.35 | 0.1 to 0.2 |
| `sum(value) WHERE value <= 0`, first and second call | 1.4 to 2.1, then 0.4 to 0.5 | 0.2, then 0.1 |
| `SELECT * WHERE value <= -5.5`, two calls | 0.3 to 1.3 | 0.3 to 0.5 |

First calls include JIT compilation. The coordinator's 54 ns a row on the old path would be 160 s for 3e9 rows.

## The inner loop

The first version took 17 to 30 ns a row in the cluster. I expected decoding to dominate, but a profile showed as much time in
growing and copying arrays. One thread on a block in memory, medians of three alternating runs, each change added to the last:

| Change | ns a row | Bytes allocated a row |
|---|---|---|
| First version | 10.3, 8.4, 10.7 | 33 |
| Size the column once, and decode whole pages into it | 8.0, 6.0, 9.0 | 25 |
| Compute ranks while testing, without a branch on the sign | 5.3, 5.3, 8.9 | 17 |
| Reuse the array of row indexes, and select no rows for a count | 5.2, 7.6, 8.4 | 10 |

The last change's gain in time is within the noise. A minimum and maximum for each page would let a selective filter skip
decoding. That needs a new block format, and was not tried.

## Sharing blocks between replicas

Aggregates sent groups of 8 blocks to a random replica. With under four groups for each of 100 workers, chance gives some
worker twice the mean. An aggregate is now one scheduler job, in which a worker takes more blocks when a request ends,
first those whose replicas have the most work left. The three workers' times for a warm count were within 0.1 s of each other.
This change was not measured alone, and three workers cannot show its gain.

## arima_gaps

Blocks overlap until a table is clustered, and the grid needs a sample of the sorted series. So the function opens the series
as a fit does, and a later search reuses its chunks. Their statistics already count gaps and duplicates, which gives the
totals and names the chunks that hold the earliest 100,000. Only those are read again, each up to its share of the limit.

A silently truncated list would make `count(*)` wrong, so more defects are an error unless `max_rows` asks for the earliest.

| 3e7 rows for each worker | Seconds of processor time on each |
|---|---|
| No defect, chunks not yet built | 1.0 to 1.1 |
| The same, just after a shuffled load, beside its clustering | 2.2 to 2.4 |
| A gap in almost every chunk, after the DELETE that made them | 1.3 to 1.4 |
| A duplicate too, after the INSERT | 1.9 to 2.6 |
| A repeated call | Under 0.1 |

The third case took 1.8 to 2.9 s before the listing skipped runs of regular times and the reader allocated less. That run
had a higher load, and those changes were not measured apart. A chunk with a duplicate is copied without it before its
gaps are counted, which a scan of the keys alone would avoid.
