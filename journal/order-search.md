# Random orders, beside release 0.1.0

**Problem.** Release 0.1.0 was tuned on `(0..3,1,0..2)`. On feeders, twelve random orders from `(0..5,0..2,0..3)` took it 4 to 12
times as long when repeated, with 10 to 24 passes for many orders that have d = 2 and an MA part. The [summary](summary.md), the
[starting rule](starting-rule.md) and the [kernels](kernel.md) changed in response. This entry measures their gains and costs.

## Method

| Comparison | Before | After |
|---|---|---|
| A: summary and starting rule | 7ab38b9, the release | 688a89f, which also has all other changes up to it |
| B: kernels alone | 7e34e9a with 7e34e9a, a7cbbe0, 99430c1 and ae5acbb reverted | 7e34e9a |
| C: everything | 7ab38b9 | d9bd66a |

Each comparison ran its two versions alternately, three times each, with new processes and no discarded run, on an otherwise idle
virtual machine with 32 AMD EPYC cores (Zen 3, AVX2). Figures are medians, with the range. With built checkouts in `OLD` and `NEW`:

```sh
export ARIMADB_SKIP_BUILD=1
benchmarks/scripts/export-feeders NEW/bin/arimadb 30000000 feeders.bin
for run in 1 2 3; do
  benchmarks/scripts/time-release OLD/bin/arimadb feeders.bin old-$run
  benchmarks/scripts/time-release NEW/bin/arimadb feeders.bin new-$run
  benchmarks/scripts/compare-fits old-$run new-$run
done
```

The cases of a run execute at once, pinned with `taskset` to disjoint cores, so they share the disk, the last-level cache and the
memory bandwidth. B omitted the loads and small statements, and C added a `bench peer --runs 14` on the spare core.

A search cluster has one worker on one core, a coordinator on four others, and 3e7 shuffled rows, a reference worker's share.
Lists 1 to 5 of [order-lists.txt](../benchmarks/scripts/order-lists.txt) were drawn once at random; list 6 is `(0..3,1,0..2)`.
Three clusters take two lists each, through psql, after a cold search for `(4,1,0)` and once their processes are idle. So the first
times of lists 1, 3 and 5 include the first use of d = 0 and d = 2, and those of lists 2, 4 and 6 do not.

## Searches, in seconds

**A: summary and starting rule.** The 72 fits take 114 passes instead of 302.

| List | First, before | First, after | Repeated, before | Repeated, after |
|---|---|---|---|---|
| 1 | 12.92 (11.79-15.07) | 7.07 (6.75-7.59) | 4.08 (4.00-4.86) | 1.23 (1.16-1.42) |
| 2 | 8.76 (8.26-9.68) | 4.57 (4.12-4.83) | 4.84 (4.66-4.93) | 1.23 (1.18-1.33) |
| 3 | 19.12 (17.58-23.35) | 10.07 (9.82-10.63) | 8.56 (8.27-9.15) | 1.47 (1.37-1.51) |
| 4 | 15.34 (14.93-18.76) | 2.51 (2.46-2.96) | 10.05 (9.48-10.28) | 1.14 (0.98-1.28) |
| 5 | 25.99 (22.94-28.84) | 17.74 (17.04-19.01) | 11.41 (10.86-11.63) | 7.55 (7.35-8.79) |
| 6 | 1.81 (1.68-1.95) | 0.43 (0.43-0.47) | 0.95 (0.92-1.04) | 0.47 (0.44-0.50) |

**B: kernels alone.** The passes fall from 113 to 109, all in list 5. List 6 gains nothing.

| List | First, before | First, after | Repeated, before | Repeated, after |
|---|---|---|---|---|
| 1 | 6.98 (6.26-9.09) | 3.98 (3.68-4.01) | 1.45 (1.29-1.49) | 1.07 (0.90-1.15) |
| 2 | 3.97 (3.75-4.25) | 2.53 (2.51-2.93) | 1.16 (1.05-1.40) | 0.83 (0.79-1.21) |
| 3 | 9.23 (8.70-11.96) | 5.57 (5.53-5.70) | 1.37 (1.36-1.44) | 0.99 (0.96-0.99) |
| 4 | 2.65 (2.39-2.94) | 0.79 (0.78-0.82) | 0.96 (0.96-1.11) | 0.83 (0.76-0.99) |
| 5 | 15.79 (15.67-18.52) | 4.72 (4.43-4.78) | 7.51 (7.14-7.88) | 1.36 (1.35-1.65) |
| 6 | 0.44 (0.44-0.46) | 0.50 (0.48-0.54) | 0.56 (0.46-0.61) | 0.47 (0.40-0.48) |

**C: everything.** Repeated random lists are 4 to 12 times as fast, and first ones 2.8 to 18 times.

| List | First, before | First, after | Repeated, before | Repeated, after |
|---|---|---|---|---|
| 1 | 11.98 (11.37-12.83) | 4.34 (4.30-4.98) | 4.07 (4.07-4.20) | 1.04 (0.85-1.14) |
| 2 | 9.29 (8.76-10.80) | 3.04 (2.76-3.08) | 5.03 (5.00-5.07) | 0.94 (0.88-1.04) |
| 3 | 19.08 (18.01-20.08) | 6.62 (6.51-6.91) | 9.27 (8.24-9.33) | 1.04 (1.04-1.07) |
| 4 | 15.77 (15.49-16.29) | 0.87 (0.85-0.90) | 10.34 (9.94-11.28) | 0.85 (0.77-0.86) |
| 5 | 25.78 (25.55-25.91) | 5.10 (5.09-5.34) | 11.38 (10.53-11.74) | 1.44 (1.36-1.56) |
| 6 | 1.82 (1.57-1.87) | 0.47 (0.46-0.50) | 0.93 (0.92-1.15) | 0.46 (0.43-0.67) |

In A and C, 71 of the 72 log-likelihoods agree within a relative 1e-9. That of `(5,2,3)` is 9.1e4 higher with the new start. In B
all agree. Each version returned the same log-likelihoods, to the last digit, in all its runs and repetitions.

## One core for everything: a regression

`taskset -c N bin/arimadb bench peer --workers 1 --runs 6 --r-runs 0`, in seconds:

| Version | Search 1 | Search 2 | Search 3 | Search 6 |
|---|---|---|---|---|
| A, before | 8.72 (7.89-9.59) | 1.55 (1.54-1.92) | 0.97 (0.91-1.48) | 0.77 (0.72-0.84) |
| A, after | 8.33 (8.01-9.32) | 1.67 (1.48-1.75) | 1.44 (1.23-1.48) | 1.01 (0.94-1.12) |
| B, before | 9.14 (7.86-10.44) | 1.46 (1.44-1.73) | 1.06 (1.02-1.19) | 1.04 (0.87-1.09) |
| B, after | 8.29 (7.90-8.89) | 2.39 (2.30-2.54) | 2.47 (2.46-2.58) | 1.03 (0.98-1.05) |
| C, before | 7.36 (7.32-7.70) | 1.57 (1.38-1.65) | 0.88 (0.86-0.91) | 0.66 (0.65-1.10) |
| C, after | 13.73 (12.62-15.36) | 2.53 (2.36-2.60) | 2.55 (2.47-2.55) | 1.16 (0.88-1.19) |

R 4.2.2 took 176 s in one run (`--r-runs 1`, during B). That is 113 times the release's second search and **70 times** that of
d9bd66a, against a goal of 200. The second search's loss comes with the kernel commits; the probable cause is their longer warm-up,
which shares the core. The first search's loss appears only in C, and its cause was not found. Warm-up is not the whole cost:
searches 12 to 14 took 0.58 (0.53-0.77) s before and 1.33 (1.25-2.01) s after, although searches 8 to 11 were level.

## Other costs

`bench copy --rows 2e7` on 15 cores, in million rows/s; nine figures each, since a run repeats each case three times:

| Case | A, before | A, after | C, before | C, after |
|---|---|---|---|---|
| CSV COPY, `bigint` | 9.6 (4.7-18.0) | 9.5 (6.9-16.0) | 8.6 (4.7-15.8) | 10.1 (8.5-15.4) |
| CSV COPY, `timestamptz` | 23.8 (14.5-30.7) | 20.2 (15.5-31.0) | 21.4 (16.1-30.2) | 30.0 (21.4-33.8) |
| Binary COPY, `bigint` | 24.1 (10.7-28.2) | 23.9 (21.0-28.1) | 21.4 (19.6-28.1) | 26.0 (24.6-27.3) |
| Binary COPY, `timestamptz` | 29.9 (27.0-32.1) | 30.6 (22.4-33.1) | 27.1 (24.7-30.9) | 31.5 (30.8-32.6) |
| `arimadb load`, `bigint` | 6.0 (3.6-6.5) | 5.7 (5.0-6.7) | 5.5 (4.1-6.9) | 5.5 (4.3-7.0) |
| `arimadb load`, `timestamptz` | 6.2 (4.6-7.4) | 5.2 (4.8-6.1) | 6.5 (4.8-7.3) | 5.6 (4.7-6.6) |

COPY did not slow down. `arimadb load` of timestamps, which now [checks the time column](file-loading.md), is 14 to 17% slower in
both comparisons, although the ranges overlap.

Small statements in C, with three coordinators and three workers, in ms; 200 executions after 100 that are not counted:

| Statement | p50, before | p50, after | p95, before | p95, after |
|---|---|---|---|---|
| `SELECT 1` | 0.9 (0.9-1.0) | 2.8 (2.4-3.3) | 1.6 (1.5-2.0) | 7.3 (6.8-7.5) |
| `GROUP BY` of 10,000 rows | 20.6 (20.4-21.4) | 25.8 (24.2-26.1) | 28.0 (27.3-29.0) | 33.8 (33.2-34.0) |
| One-row `INSERT` | 26.8 (23.8-28.3) | 27.1 (24.6-27.1) | 42.4 (41.0-43.4) | 54.5 (43.6-69.3) |

Queries take 2 to 5 ms more, which matches DuckDB's move to a child process: at 688a89f, before it, the two medians were 0.9 and
18 ms. The log's additional `fdatasync` does not show in the INSERT's median, but the p95 is higher.

Two untested explanations of the one-core losses: the spare query process starts a JVM during the first search, and the coordinator's
warm-up, now 432 fits, begins once enough blocks exist, which may be near search 12. Pausing both warm-ups while a search runs is the
next thing to try.

## On the reference cluster

3e9 feeder rows, in 5,030 tiles. [Performance](../docs/performance.md) has the last two runs in full.

| Commit | Warm p50, s | Warm p95, s | After an append, s | Also measured on it |
|---|---|---|---|---|
| A working version of a7cbbe0: precompiled shapes | 1.35 | 4.3 | 1.73 | The time split below |
| d83bff2: a realistic warm-up, summary segments | 1.17 | 4.4 | 1.20 | Over-differenced orders |
| d9bd66a: histories between workers, a bound on confirmed starts | 1.51 | 6.8 | 1.39 | Seasonal orders, analysts, the sequential fit |

Part of the last run overlapped a survey on 104 further cores, probably on the same hosts, so it does not show a regression, nor
exclude one. Its model digests equal those of d83bff2.

| Phase of a warm search | Seconds | Floor |
|---|---|---|
| Starts, optimizer and two catalog commits | 0.11 to 0.2 | Not computed |
| Pass 1: sums of the fast orders, end states of the others | 0.42 to 0.65 | Both passes: 0.16 with AVX-512 ([kernel](kernel.md#remaining-headroom)) |
| Pass 2: sums of the others | 0.36 to 0.65 | |
| Two compensated passes, in about one search in six | 1.5 to 3 | |

A typical worker computed for 0.35 s of a search and was idle for the rest, so the slowest of the 100 sets the time, and it probably stays
below the hedging threshold of 2.5 times the others. Not tried: a lower threshold, scans shared between searches, and a
factored MA polynomial, whose gradient would be well conditioned in doubles.

The over-differenced (3,1,2) took 17 compensated steps, at 2 to 2.7 s each, to lower the SSE by 1.5 in 3e9. Its fourth step, from
a start that the summary had called exact, overshot by 27% of the SSE, and six more shrank the trust region.
