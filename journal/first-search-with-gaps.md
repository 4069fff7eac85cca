# The first search on a series with gaps

## Problem

On the reference cluster, the first twelve-order search of 3e9 rows with 0.5% of the days missing took 31.8 s, against a goal of 10 s. Its first filter pass began after 9.6 s, and each one-core worker then spent 4.6 s
on compiling and collecting. This entry covers those two parts. [The cold search](cold-search.md) has the sort.

Unless stated, figures are from one or two workers, each pinned to one core of a busy Zen 5 machine, with 3e7 feeder rows and a heap of 1.2 GB. Equal runs differed by up to 30%. The phases are from
[the call log](where-the-time-goes.md#method), and the compilations from `-XX:+PrintCompilation2`.

## Where the time went

| Phase before the first filter pass | Seconds: first table / later table | Limit for a worker |
|---|---|---|
| Build and describe the chunks | 0.5 / 0.3 | As for a complete series |
| Read a sample of keys, infer the grid and scan it | 0.2 / 0.05 | Two round trips |
| Derive the views, triggered by the reads of their histories | 0.9 / 0.35 | About 0.05: 120 MB in and 150 MB out |
| The first level of the summary | 0.4 / 0.2 | As for a complete series |
| Segment lengths | 0.1 / 0.1 | No pass |
| With a long gap: the mean of the differences, and their summary | Not run / 2.4 | The chunks with a long gap |

In the whole first search, C2 took 3.9 s and the collector 0.1 s. So allocation was no problem, and the heap's settings are unchanged. I had also expected that the unfilled chunks were summarized
during the sort and the results discarded. They were not: chunks with gaps were left out.

## The warm-up

| Option | Verdict |
|---|---|
| Construct the tasks, as `KernelWarmUp` does | Not built. The tasks of such a search changed three times while this was written |
| Fit a `LocalSeries` | Not built. It has other arenas, no cache and no batches, and the compiler specializes on all three |
| **The real estimator, on a series that sends requests to a real `ChunkProcessor`** | Chosen. It covered the sample's and the Hessian's tasks without a change when they were added |

The series repeats six chunks: missing days, single gaps, a long gap, no gap, and values without decimals. Each order gets them under a new version, so views and the statistics of masks are derived 150 times.

| The first search with missing days, side by side | Without the fits of `GapWarmUp` | With them |
|---|---|---|
| Seconds | 20.4, 19.5, 20.4 | 7.4, 6.5, 6.3 |
| The worker's CPU seconds | 17.8, 16.5, 16.4 | 5.1, 4.3, 4.0 |
| of which C2 | 10.0, 9.3, 8.9 | 0.9, 0.8, 0.7 |
| The same search again, seconds | 5.9, 5.3, 5.9 | 3.8, 4.2, 3.8 |

Both had the generated loops compiled. C2's share without the warm-up had grown from 3.9 s, with the sample, the Hessian and the new solver. The coordinator had one core and no warm-up.

- **Calls count, and rows do not.** With 24 chunks of 100,000 rows, the methods that run once for each evaluation reached their threshold of 5,000 calls in the real search, for 0.7 s of C2. With 48 of 66,000 it was 0.35 s, at the
  same cost. In later versions it was 0.7 to 1.3 s again: some method is always near its threshold.
- **Scans of the grid** compiled for 0.2 s in a first search with single gaps, and for 42% of that phase on the cluster. Twelve scans for each order cut the phase from 0.25 to 0.03 s.
- **The first version used the worker's executor, and paused only between passes.** A task waits for the compiler for up to 0.6 s, and a real search would have queued behind it. It now has its own thread, and pauses after eight chunks.

**Cost.** 25 to 29 CPU seconds after each start. It follows the warm-ups that a complete series needs, so those end no later. That of `arima_fit_each` starts that much later. A search within a minute of the start still compiles.

## The start of a series with a long gap

[Its differences](bugs/estimator/jump-in-long-gap.md) took two passes that copied every chunk four times, and any write repeated both.

- **The mean telescopes.** Within a run of defined rows, the sum of the last difference needs one period of rows at each end. Its last bits differ from those of the earlier sum.
- **The summary reads the source's chunk,** and replaces the undefined rows in each tile. Its bits are those of the derived chunk. A chunk without such rows has the first level of the filled series, which the worker has cached.
- Both are summary tasks now, so the driver keeps the sums of unchanged segments, and longer levels are added on the workers.

With ten long gaps in 6e7 rows, the two passes fell from 2.4 to 0.35 s in a first search. After an append the passes before the filter ended at 0.3 s instead of 2.0, and after a correction at 0.5 instead of 1.8. Those are single runs.

A write still changes the mean, so the chunks with a long gap and all longer levels are summarized again. Rounding the mean to a thousandth of the standard deviation would avoid that, but changes the start, and was not built.

## The work for each chunk

| CPU ms for 50 chunks, alternately | Before | After |
|---|---|---|
| The mean of the differences | 283, 263, 273 | 15, 23, 16 |
| Their first level: chunks with a long gap | 365, 421, 534 | 147, 133, 159 |
| The same without one | 393, 339, 352 | 18, 15, 19 |
| Packing and writing a view. Masks are scanned a word at a time, and exceptions found by `Arrays.mismatch` | 129, 134, 202 | 46, 83, 54 |
| Segment lengths | 29, 29, 34 | 13, 12, 13 |
| Placing rows with 1% single gaps in a chunk's slots, a run at a time | 141, 121, 103 | 74, 66, 98 |

**One of these changes was a serious regression.** The new loops of `countFilledRows` over the mask's segment made C2 deoptimize and recompile the method 100 times, in 3 of 18 processes here and probably a tenth of the cluster's workers. Each compilation
blocked the task, for 11 s in all, and a first search with single gaps took 40 s. My runs had shown three or four deoptimizations of that method, and I ignored them. The mask is now copied to arrays.
To find such a loop, count each method's `made not entrant` lines in several processes.

## Barriers and background work

| Change | Why | Its own effect |
|---|---|---|
| No pass of segment lengths without a long gap | Such a gap has fewer rows than missing readings, so the grid's statistics show whether there is one | One barrier less: 0.1 s here, and 1.2 s in one profile of the cluster |
| Views are derived and summarized during the sort | That barrier took 1.7 s on the cluster, half of it for the last tenth of the workers. The grid is predicted from the first chunk's shortest spacing | On four tables of 2e7 rows, the search's own first level took 0.01 to 0.10 s instead of 0.21 to 0.69. One worker has no idle time in its sort, so the searches took 11.2, 4.2, 2.2 and 2.1 s against 10.9, 4.2, 2.4 and 2.5 |
| The move of a fragmented table waits for searches | The blocks of a copy of a clustered table match its ranges, but lie on other workers than their neighbors. Moving them all began 2 s into the first search | Not timed. The exchange took 0.5 to 0.9 s here. It now comes after the search, or within a minute, and so may slow a later one |
| A table of 1e8 rows keeps its driver while no other search runs | Once it was clustered, its next search moved it from the leader to a follower, which repeated five barriers | That took 2.0 s on the cluster. The move is only deferred, until searches overlap |
| The driver's warm-up infers grids | Every worker waits for the inference, which took 0.11 s on the cluster | Not timed |

My first fix for the move changed `isLoadedInOrder`, which that table never reaches: it needs no clustering. A wrong prediction of a view costs its derivation and its memory, and never a bit. Chunks with over a fifth of their times missing are not predicted,
since jittered times have a shortest spacing far below the interval.

## A suspected regression at full precision

The cold search of full-precision values [might have become slower](cold-search.md#third-attempt) since fc1ade4d. It has not, at this size: 8e7 rows, with four workers and three coordinators on four cores, in the sequence of the main job.

| Seconds, alternately | fc1ade4d | 841bae55 |
|---|---|---|
| The first such table | 4.9, 4.6, 4.1 | 4.5, 4.2, 4.1 |
| The workers' CPU in it | 15.6, 14.3, 13.0 | 14.6, 13.5, 13.6 |
| A second table | 3.1, 3.2, 2.5 | 3.2, 2.6, 2.4 |
| The cold search of 1.2e8 feeder rows before those, about 20 s after the start | 8.4, 13.0, 11.2 | 14.8, 14.5, 12.8 |

All runs gave the same sums of log-likelihoods. The last row is slower now. In it the coordinators used 14 to 18 CPU seconds against 7 to 10, with all seven processes still compiling on those four cores. I did not find out why.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The sort of an unsorted table | 5.2 to 5.5 s on the cluster, before any pass |
| A table that was loaded in time order has no early summaries, and derives its views behind a barrier of their own | Building, scanning, deriving and summarizing take about 1 s each on the cluster, with their tails |
| A follower's first search runs uncompiled code, since only the leader rehearses | 0.7 s between the scan of the grid and the summary |
| The reads of keys queue behind the early summaries | 0.1 to 0.45 s here |
| Seasonal orders, regressions and the row filter have no warm-up | About 5 s of C2 in a first weekly or Fourier search |
