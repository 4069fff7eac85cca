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
