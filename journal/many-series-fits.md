# Searches as worker tasks, and fits of many series

## Problem

Every search ran its optimizer on a coordinator, and made a round trip for each pass. For a series of 30,000 rows the passes take under a
millisecond, so the coordinator did nearly all the work. A utility's table has 100,000 such series. It also could not be fitted as one
sequence without a copy: a merge by `row_number()` ran out of memory at 35 million rows.

## One function for a short series

`ShortSearch` maps a series' readings and a search's options to its results. It presents the rows to the unchanged estimator as one chunk. A
series of at most the cluster's chunk size is one chunk on the other path too, so both give the same bytes; `ShortSearchTest` compares
them under every gap policy. `arima_fit` on a short table and `arima_fit_each` both call it.

| Option for running it on a worker | Outcome |
|---|---|
| One task of the fair executor | Rejected. A seasonal likelihood takes minutes, and two such searches would hold both threads of a one-core worker |
| Run other tasks inline at checkpoints | Rejected. The orders of a search wait for each other's memoized starts, so an inlined task can wait for the one below it on the stack |
| Release a permit at checkpoints | Rejected. A thread that waits for a memo keeps its permit, and the memo's owner may then get none |
| **A thread of its own, and an executor task that only waits for 10 ms** (`TimeSlicer`) | Chosen. A turn expires even if the search is blocked, so nothing deadlocks, and the executor's fairness and priorities apply unchanged |

A task's duration is unknown, and the scheduler penalizes a straggler's worker for all searches. So a fixed hedge delay was rejected. A task is a
straggler only when its worker's processor time has not advanced for a second.

## A model for each series

| Question | Options | Choice |
|---|---|---|
| Who drives | A catalog search; the calling statement | The statement. Its transaction already commits a table atomically and survives a change of leader. The cost is that the call ends with its own coordinator |
| Who writes the rows | Each task a block; the statement's coordinator | The coordinator. Tasks would write 6,000 blocks of 200 rows, and the columns of `arima_fits` would need a second definition on the workers. [Reversed for a million series](million-series.md#the-rows-of-arima_fit_each) |
| Sizing a task's memory | Count all series first; count inside the task | Inside the task, with the existing `CountKeys`. The first needs a barrier and a new call |
| Forecast state | For every order; for the best | The best. It is also computed only for that one |

Tasks take consecutive ordinals, which are adjacent in the blocks, but run in shuffled order, so that no three replicas serve all of them at once.
Forecasts, backtests and gaps are streams with a bounded lookahead: 336 steps of 100,000 series would not fit in a coordinator's budget.

The end state was 29% of a plain search of twelve orders on 30,000 rows, 8% of a daily one and 56% of a weekly one, by sampled CPU time.

| Workers' processor time for twelve orders on 30,000 rows | At first | The goal on 100 cores, for 100,000 series | What limits it |
|---|---|---|---|
| Plain | 23 ms | 15 ms | 45% explores starts on the summary, half of that in `Jet`; 14% is the passes |
| Plain, 0.5% of days missing | 68 ms | 30 ms | The likelihood's passes |
| Daily | 155 ms | 30 ms | 71% is the scalar recurrence with Hessians, on which seasonal starts are explored |
| Weekly | 735 ms | 60 ms | 66% is that recurrence, and 12% the best model's Kalman filter |

Reading is a few percent of a plain search, and the coordinator spent about 0.1 ms on a row of the output, messages included. [Starts on the spectrum](spectral-starts.md) removed most of the rest.

## Merged series

A concatenated series needs keys. Real times shifted end to end overflow at 5e9 half hours, so the keys are positions: a series' first
position plus the grid index of the reading. Gaps inside a series then stay gaps, and the assembler, the passes and the summaries run unchanged.
The chunks are those of a table numbered from 1, so the fit has that table's bits.

The positions need each series' length, so a search first has the workers describe the series. The descriptions are kept, and after a write only
the series in the changed key ranges are read again. A chunk's id has the digest of its series and their positions, and it stays valid while no
commit touches those series in its time range.

| Option for less rebuilding after an append to every series | Outcome |
|---|---|
| A chunk for each series and partition | Rejected. 2.6 million chunks of 1,150 rows |
| Chunks of whole series with local keys | Rejected. An append still changes every chunk, and the fit would not have the merged table's bits |
| **Rebuild all** | Chosen. A correction rebuilds only its series' chunks, and an append beyond `time_to` none |

The first rebuild after an append took 10 to 12 core-seconds on 60 million rows, and a third of the samples were in copies: into a growing buffer
for each range, row by row into series, twice in the selection, and row by row into the chunk. Decoding straight into each series' buffer and copying runs
left 5 to 7, measured at a lower load of the machine. Inferring the grid of a series with gaps took 1.25 ms, as long as reading it; stopping at the
first weekend, and at a phase that all rows share, left 0.53 ms. Describing a series and building its chunk still read it twice.

A pooled series is the same layout with a long gap between the series, which the likelihood already treats as independent segments. That took no
change to the estimator. I expected the sparse gap solver to make it nearly as fast as a concatenated one. It takes 22 to 26 core-seconds warm against 0.7:  three passes
for each order, and a third of their time in the patches around the joins. [Pooled fits](pooled-fits.md) now have an evaluator of their own.

## Failures

A statement cannot outlive its session, so only its work can. Keeping results on the workers would cache models. A hidden staging table would keep the commit atomic, but could only
be resumed on the same snapshot, which nothing pins once the coordinator is gone. So `resume` is a choice of the caller: the output table is committed in steps, and is its own checkpoint.

A task that ended its worker was retried forever, since each attempt's activity ended the outage. Attempts whose worker stops responding are now counted. A retry first probes its worker, so the dead
workers of a lost zone do not count. The limit is 8, not the 3 of a coordinator's crashes: nothing tells a kill for memory from a failed machine here, and a fault test must not fail a search.

## On one-core workers

Question for real machines: how long does a call take on workers that compile the estimator on their only core, and does the coordinator keep up with their rows?
Four one-core workers had 1,000 series each, as on the reference cluster. [The figures](release-0.6.0.md#tables-of-many-series) are in another entry.

The first plain call took 14 to 17 s more than the second. In one process, the first 1,000 searches cost 10 s of C2, 2 s of C1 and 5 s of slow code. The coordinator used 1.1 ms a series, of which about a quarter
was the rows and their messages, and the rest compilation, collection and background work. That quarter would be 25 core-seconds for 100,000 series, 5 of them on the session's thread.

| Goal that is missed | What limits it, by sampled processor time |
|---|---|
| Plain, in a worker's first two calls | The compiler, which still took 8% of the fourth call. In that call the spectral runs were 24%, the exact runs 14%, the final passes 15%, and reading and messages about 14% |
| Plain with gaps: 40 ms against 30 | 23% was still the compiler in the fourth call of 250 series, 39% the likelihood's 87 passes, of which two fifths are for Hessians from differences, and 13% the starts |
| Daily: 40 against 30 | In one process: 34% is about 57 exact Hessians on the rows, 13% the spectral runs, 9% the final passes and 9% the forecast state |
| Weekly: 128 against 60 | 39% is about 140 exact Hessians, 26% the Kalman filter of the best model's forecast state, in compensated arithmetic, and 14% the spectral runs |
| 50 times statsforecast, on real demand with plain orders: 35 times | The exact exploration, which runs where the spectrum is not confirmed, doubles the exact evaluations |

The weekly goal needs fewer exact evaluations: the approximation omits the start of a slow seasonal root, so a run takes five or six. A correction for that term is not built.

## A last round of profiles

Milliseconds of one thread for a series, side by side on a busy Xeon, where a plain search takes 15.

| Change | Case | Before | After |
|---|---|---|---|
| The AR filter of the exact Hessians in one loop | Daily | 45 | 43 to 44 |
| | Weekly | 201 to 206 | 188 to 200 |
| Also the forecast state in doubles, after the stationary variance is subtracted | Weekly | 186 to 193 | 169 to 171 |
| The same recursion without its copies, still compensated | Weekly | | No gain, reverted |
| The filled series' Hessian instead of differences from 16,384 rows on, if the steps confirm it | Plain with missing days | 46 | 37. **Rejected:** 2 of 431 standard errors were 1.6% and 2.6% off, both at an MA root above 0.99 |

In doubles, a forecast moved by up to 6e-6 standard errors. I blamed AR roots near 1, but the cause was mainly two MA roots of 0.995, so both are now limited.

The daily and weekly goals stay missed. An order takes a run of 3 to 4 exact evaluations and 1 more to refine it, and orders with canceling seasonal roots take runs of 7 to 15 from further starts. The approximation's seasonal MA coordinate is
0.45 from the exact one for daily orders, but only 0.05 for weekly ones, so correcting it would save about one evaluation in five of the daily orders alone. No other part is above 15%.
