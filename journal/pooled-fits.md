# Pooled fits

## Problem

`series_mode => 'pool'` lays series end to end with a long gap between them, and maximizes that likelihood. Twelve plain orders on 2,000 series of 30,000 rows
took 22 to 26 core-seconds warm, against 1 for the concatenated series. The row filter ran a patch around every join, and an MA root above 0.99, which differenced
meter readings usually have, took two passes for each evaluation.

## Options

| Option | Verdict |
|---|---|
| A conditional sum of squares for each series | Rejected. It is the simplest, but another estimator: the bias of the zero start does not shrink as series are added, and one missing reading in one series would switch the whole fit back to the likelihood |
| A summary with the first and last rows of all series, for an exact start and one pass | Rejected on paper. Slow roots need the products of all pairs of 216 filter outputs, or of 1,024 rows: megabytes for each summary |
| Transpose eight series into the lanes | Rejected on paper. About 2.5 ns a row for each batch of passes, as much as the passes |
| A coefficient vector in each lane | Rejected on paper. As fast for twelve orders, but eight times slower for the one order that needs more passes |
| **Run each series in the lane in which it ends** | Chosen |

A lane starts at a negative step, in the previous lane or in the chunk's history, so no state crosses a boundary and slow roots need no scan. That costs about a quarter more steps.
A series' stationary start is a least-squares problem in `max(p, q)` unknowns. Its right side needs one more sweep, until the MA roots have decayed. That sweep is the
precompiled gradient kernel again: an impulse of 2^500 in its AR derivative turns that signal into the impulse response. So no new loop is compiled.

The likelihood is unchanged: 24 fits of 3e6 rows moved by at most 1e-12, and the sequential fit still checks it with the row filter.

## Results

| Twelve plain orders, warm | Before | After | Concatenated |
|---|---|---|---|
| 6e7 rows, core-seconds of three workers on a busy machine | 22 to 26 | 2.8 to 4.1 | 0.9 to 1.6 |
| 1.2e8 rows on four one-core machines, seconds | | 1.6 to 2.3 | 0.30 to 0.46 |

**The goal of 1 s for 3e7 rows a core is missed.** The start is the minimum of the filled series, whose joins look like level shifts. So an order takes 2 or 3 evaluations, and one with
an MA root of 0.998 took 6: 30 evaluations in 6 scans, against 12 in one. In a worker's profile the kernels were 26%, decoding and differencing the chunk for each scan and sweep 23%,
the small matrices 9%, and copying the histories 5%. A start from lagged products that skip the joins would save about a third of the evaluations, and is not built.

A series with a short gap, and a seasonal order, keep the general solvers. Twelve daily orders on 200 series took 76 to 81 core-seconds pooled, against 0.3 concatenated.

## Seasonal orders

The gap solver seeded every chunk from up to four earlier ones, although a long gap makes all of them irrelevant. A chunk now solves the whole segments that end in it, with or without short gaps. The orders of a search then share
a pass and one read of the rows. A segment is solved by itself, so its filtered rows stay in the cache between the two sweeps, and the filters got loops for their usual shapes. Those changes keep the bits of version 1.

The passes of twelve daily orders on 70 series took 16,000 CPU ns a row before and 6,100 after, in three runs side by side on a busy Xeon. The changes were not timed singly. **That is still about 100 times the concatenated search.**

| What limits it | Measurement |
|---|---|
| The number of evaluations | 180, against 12. The filled series' joins put its minimum far from the likelihood's, so an order takes 8 to 15 steps and a Hessian from differences |
| The filters of an evaluation, about 14 of its 34 ns a row | About 14 passes over a segment in the level 2 cache. The four scalar recursions of a plain MA term are 16% |
| A segment's matrices, about 12 ns | Five products and a factorization of 56 rows. They grow with the cube of the season |
| The response tables of each chunk, about 4 ns | |

| Option | Verdict |
|---|---|
| A start and a Hessian from a sixteenth of each chunk | Not built. By its counts it saves a third of the work, and adds a dozen round trips |
| A solver for complete segments alone, whose matrix has a displacement structure | Not built. It removes the products but not the filters, and real meters have gaps |
| Generated kernels with eight segments in their lanes, as for plain orders | Not built. It is the only option that would reach a few ns a row |

The plain orders' passes took 60 ns a row on that machine, for 28 evaluations in five passes. The kernels were 46%, decoding and differencing 26%, and the starts' matrices 20%. No order can take fewer than two evaluations, so the goal of 33 ns needs cheaper ones.
