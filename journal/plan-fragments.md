# Plan fragments on the workers

## The problem

Only fits used the cluster. On 3.5e7 rows and four cores, an analyst's filter into a new table took 32 s, a join with weather 27 s, and
`meter_id IN (77, 78)` 10.6 s against 0.7 s for `meter_id = 77`. Finding or removing duplicates failed at the coordinator's 1 GiB. All of
those rows passed through one thread of DuckDB.

## Decisions

**An evaluator in Java, not DuckDB on each worker.** A query process takes 160 MB to 1.5 GiB outside the memory budget, on machines of 4 GiB, and more than half of
the function templates call back into Java anyway. DuckDB on the workers was not built.

**Two layers of evaluation.** `RowEvaluator` interprets a `BoundExpression` on boxed values, and defines what a worker can evaluate. It reads the
templates of `functions.txt` that only nest Java functions, so those are still defined once. `VectorEvaluator` has primitive loops for predicates, CASE and
arithmetic. Any other subtree is evaluated once for each distinct argument, through the hash table of GROUP BY. Meters share their times, so
`(ts AT TIME ZONE 'Australia/Melbourne')::date` is 7% of its aggregation's profile, without a kernel for any time function.

**A pass after the translation.** The query is first compiled as before, which reports every error and fixes the result's types. A copy then loses its clauses to the
workers in their order of evaluation, and the rest goes through the same translator. The first plan remains as the fallback: for a broadcast that turns out too large, for a
window's partition that does not fit a task, and for a data error in a subquery that a condition may guard. Tables under 100,000 rows skip the pass.

**Aggregates always end on the workers.** Letting DuckDB merge few groups would save one round of calls, but every merge would be written twice, and the planner would have to guess the number of groups.

**The exchange is the spill.** A task writes its partitions to a temporary file. The coordinator then knows their sizes, joins small ones and slices large ones by
further hash bits, so that each task of the next fragment holds about 32 MiB. No operator spills by itself. A slice reads its whole partition, and a window's partition cannot be sliced at all. An external sort would lift that limit, and
is not built. Exchanges that stream between running tasks were rejected, since a failure would repeat the whole statement.

**A task is a function of its request.** It reads one block, or partitions in the order of their producers, and every threshold that shapes its output is a constant, never the
worker's memory. So a lost output is computed again to the same bytes, even under a cursor that has read half of it, and sums do not depend on placement. They
do depend on the blocks. Compensated summation makes that rare but not impossible; an exact accumulator would need several times the state for each group.

## What each change gained

Processor time of one worker for each input row, after two warm-up runs. The machine was heavily loaded, so differences under a third are noise. The first two
columns are of 2e7 rows of 20,000 meters, and the others of 1e8 rows of 100,000 meters, with a profiler attached for feeders and duplicates.

| ns for each row | First version | Hash table in loops over columns | The same, on 1e8 rows | Dictionaries, runs, dense join, local I/O |
|---|---|---|---|---|
| Clean into a table | 104 | 74 | | 58 |
| Meters to feeders | 105 | 45 | 54 | 28 |
| Half hours to days | 122 | 45 | 84 | 66 |
| Join weather | 84 | 56 | | 42 |
| Remove duplicates | 643 | 318 | 522 | 286 |

The second column also includes larger batches for short texts. The last has four changes, which were not timed apart. Their shares of the profiles were:

| Change | Before | After |
|---|---|---|
| Texts as codes into a dictionary. Arrays of a million strings are humongous objects, which G1 scans at every collection | 17% of removing duplicates | 2% |
| A worker reads its own spool and writes its own replica without gRPC | 6% of removing duplicates | 1% |
| An array instead of a hash table for a join on one dense integer | 26% of feeders | 3% |
| Only the first row of a run of equal keys is hashed | 11 ns of feeders | 4 ns |

Wrong guesses:

- The first hash table held each key's words side by side, to take one cache miss for each row. Its three short loops over the words cost more than the misses, and a miss could
  not overlap the next row's.
- The calls of a worker to itself looked harmless at 6% of the profile. But one network thread serves a connection, so on 32 cores they alone would take 10 s of 3e8 rows.
- A partition for each 500,000 input rows gave frames of 17 rows when 100 meters make one feeder. A large aggregation now runs one task as a sample first.

## Beside DuckDB

`arimadb bench prepare --rows 3e8 --meters 100000 --workers 1 --runs 2 --systems ARIMADB,DUCKDB` on an idle 32-core AMD EPYC machine, before the last column's changes:

| Seconds, first and second run | arimadb | DuckDB |
|---|---|---|
| Clean into a table | 9.0, 2.4 | 1.9, 1.5 |
| Meters to feeders | 2.9, 1.5 | 0.29, 0.29 |
| Half hours to days | 3.5, 3.1 | 4.3, 2.8 |
| Join weather | 2.3, 2.2 | 2.1, 1.8 |
| Remove duplicates | 20.1, 15.6 | 21.1, 11.9 |
| Differences by `lag` | 16.2, 13.8 | 6.3, 6.1 |

A run after those changes, with searches beside it, is not comparable: its processors waited 1,640 s for their host, and it was stopped at its timeout. It took 6.0 to 8.1 s to clean,
2.1 to 3.7 s for feeders, 4.9 to 6.1 s for days, 3.1 to 5.4 s for weather and 16.3 to 20.5 s for duplicates.

That code had no timing on 32 idle cores. On four cores of a heavily loaded machine, `--rows 1e7 --workers 1 --runs 2 --search-rows 1e6` gave these seconds, with equal checksums. Only
arimadb had searches beside it, whose p95 rose from 0.41 s to 0.86 s.

| | arimadb | DuckDB | PostgreSQL 15 |
|---|---|---|---|
| Clean into a table | 0.96 to 1.27 | 0.61 to 0.68 | 4.5 to 4.7 |
| Meters to feeders | 0.68 to 1.11 | 0.08 | 0.96 to 1.14 |
| Half hours to days | 0.57 to 0.66 | 0.25 to 0.30 | 6.6 to 7.0 |
| Join weather | 0.57 to 1.54 | 0.27 to 0.33 | 6.2 to 6.3 |
| Remove duplicates | 1.18 to 2.01 | 1.91 to 2.25 | 11.6 to 11.9 |

## Meters to feeders

This step was furthest from DuckDB, at 2.9 times. The worker's processor profile was flat: decoding, runs of keys, the join and the sum. Its allocation profile was not: 58 bytes a row, or 17 GB a statement,
of which 44 were arrays of one batch that died with it. The scan, the join and the group table now overwrite theirs. That needed only a rule, since every operator already copied the rows that it kept.

`bench prepare --rows 3e8 --meters 100000 --workers 1 --runs 8 --steps FEEDERS`, alternately on an idle 32-core machine, three times each. The later version also has the new [assignment](#assigning-tasks) and unrelated changes.

| Seconds | First run | Second | Third to eighth: median (range) |
|---|---|---|---|
| Before | 1.5 to 1.8 | 5.2 to 8.6 | 0.70 (0.63 to 0.90) |
| After | 1.1 to 1.4 | 3.9 to 6.9 | 0.45 (0.39 to 1.19) |
| DuckDB, once | 0.38 | 0.30 | 0.30 (0.30 to 0.31) |

With the join's output array still new for each batch, one run on another machine showed no gain, and that allocation then headed the profile. The slow second run was not profiled; the clustering of the new table is the likely cause.

What limits the remaining goals:

| Goal | Measurement |
|---|---|
| The first run as fast as later ones | It is three times slower while the operators are compiled. Lower thresholds for the storage code did not change it in one trial. No warm-up of fragments is built |
| 2e7 rows in twice DuckDB's 0.04 s | A warm statement and its DROP take 0.20 s of the session: the scan and exchange 64 ms, merging and writing durable blocks 45, two commits 41, planning 27, the broadcast 17. These follow each other, so a scan in no time would leave 0.14 s. Tasks smaller than a block were therefore not built |
| A tenth of PostgreSQL's 1.3 s there | The same fixed costs |

## Assigning tasks

On 100 workers, an aggregate of 3e9 rows in 5,030 blocks took 9.7 to 12.2 s, and the workers were idle for 79% of it. After each result, the job looked up the replicas of every unassigned task until no worker had
capacity left. One worker without a remaining block made that all of them. Results that arrive during an assignment now share the next, and a task is skipped while its last known replicas are busy. The aggregate then took 4.8 s at first and 2.7 s again.
A task for several blocks would also cut the calls, but a sum's bits would then depend on placement.

## Upserts

The workers write the proposed rows as blocks of the table, as for an INSERT. What follows depends on the keys:

| Case | The coordinator |
|---|---|
| No stored row lies within the blocks' bounds | Adds the blocks |
| The conflict replaces whole rows | Reads the keys in order, probes them for the tombstones, and adds the blocks |
| It keeps a column, computes one, or does nothing | Reads the rows in key order, and edits them as before |
| `DO NOTHING` meets a repeated key | Runs the statement again with the operators of `DISTINCT ON`. Always using them would cost an exchange, five times the plain copy |

For 4.8e6 rows into 3e8 rows of 1e5 series, on 32 cores without another writer, a new day took 0.6 to 1.2 s. A stored day took 1.8 to 3.5 s once the table was clustered, and 7.6 to 14 s during its clustering. In the
fastest of those, half was probes, one batch after another. Giving 2.4e7 rows with repeats a key took 4.2 and 2.3 s.

`load --replace` used to try a plain INSERT first, to get the workers. If another load committed the same keys first, that failed as a duplicate instead of as a conflict.

Rows from `generate_series` still come from DuckDB as boxed values, at 0.8 µs each: 3.9 s for the same day. The profile is flat across the two processes' codecs, the conversion, the sort and the probes. A worker's source of
series, with a cross join, is not built.

## Not built

Joins of two large tables, ordered-set aggregates, windows without PARTITION BY, and the final sort run in DuckDB, which now spills to disk. Rows for a table with a
series column passed through the coordinator until [parallel loads](parallel-loads.md). An exchange by time range would let most duplicates be removed without moving them.
