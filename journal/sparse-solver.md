# The sparse solver

## Problem

[Least squares in the corrections](gap-search-speed.md#cheaper-evaluations) needed an overlap, so it stopped at MA roots of 0.99. Of the 72 orders `(0..5,0..2,0..3)`, 13 have a slower root on feeders,
so nearly every random search ran [the row filter's](row-filter.md) scan at 12 to 36 ns a row. `(5,2,3)`, with the roots 0.98 and 0.99998, needed compensated arithmetic at 1,000 to 1,800.
Each long gap cost four scalar filters of an overlap. And a profile of the fast case had 37% of its samples in reading and differencing the rows, twice for each order.

## The basis decides the rounding errors

The solver had to take and return the row filter's boundaries. Then the scan, its check and the starts of segments stay as they are, and the row filter can still take any single chunk.

| State of the filter that visits the missing rows | Verdict |
|---|---|
| The predictions, forward, as in the row filter | Not built. After a gap the covariance falls from 1 to the reciprocal of the memory, and keeps its absolute error |
| The dual process, as before | Not built. A root that cancels a difference is nearly unobservable there, so a stationary start needs the inverse of a nearly singular matrix |
| The information about the predictions, backward | Not built. At the end of a segment, a pivot is a difference of two numbers of the size of the memory |
| **The same in coordinates where endless readings have the identity as their information** | Chosen. Every number is of order 1, and the slow root has an axis of its own |

Only the conversion at the ends of a range is ill-conditioned, and it runs in double-double. In this basis each block of a lane can start from zero in both directions, and a linear scan joins the blocks.
So lanes need no seeds, a short series uses all eight, and a long gap only cuts a block. The second sweep then checks every block's boundaries, and that every corrected row has a score of 0.

700 random cases (p up to 5, d up to 2, q up to 3, 40% of the MA roots from 0.9 to 0.99997, 300 to 30,000 rows, runs of up to 600, up to 12 chunks) were compared with the sequential filter in double-double. The error
is the largest of the sums and the derivatives, each derivative relative to its standard deviation:

| Version | Compensated | Median | 90% | 99% | Largest |
|---|---|---|---|---|---|
| The row filter, and least squares where it applied | 28 | 5e-14 | 2e-10 | 2e-7 | 2e-6 |
| The sparse solver, with checks only in its pass of sums | 22 | 3e-14 | 1e-10 | 3e-7 | 2e-5 |
| **With the checks in the transfers too, and a limit on the blocks' mismatch** | 24 | 3e-14 | 1e-10 | 2e-8 | 1e-6 |

- **A wrong guess:** that the outliers came from sending boundaries as doubles. Double-double changed none of them, and stayed only because the conversion amplifies that rounding by the root's memory.
  The cause was a chunk whose sums fell back to the row filter, while its transfer, which had no check, did not.
- **The limit on the mismatch grows with the root of the series' length,** since it moves a coefficient by standard errors. That lets long series keep MA gains up to 1e13 in doubles, where the row filter ends at 1e8.

## Each change by itself

CPU ns a row for the passes of `(0..3,1,0..2)` on 8e6 feeder rows, on one thread of a machine with two to three runnable threads for each core. Days take 32 evaluations, and single gaps 44.

| Change | 0.5% of days | 1% singly |
|---|---|---|
| Before | 84 to 100 | 120 to 139 |
| The solver, with reads that the orders share | 105 | 133 |
| Runs of one length share their matrices if no other gap is within the decay length; tables end where they decay | 74 | 108 to 125 |
| Blocks of 4,096 steps instead of 2,048; no backward filter without MA terms | 68 | 108 |

The first version was slower than its predecessor. A missing day is 48 steps on the whole state, which has lost the companion form, and each step is five small dense products.

| Tried in a loop alone, ns a row | (5,3) terms | (2,1) terms |
|---|---|---|
| Arrays | 0.255 | 0.206 |
| Native memory aligned to cache lines | 0.211 | 0.179 |

So a loop is bound by the latency of one multiply-add a step, and **loops for each shape were not built**: they would gain a fifth of 40%, for 72 more compilations. [They were later](sparse-sweeps.md), for AVX2.

| Tried on the whole search | Gain |
|---|---|
| The vectors of a run of missing rows in scalar registers | 3%, reverted |
| Gathering the boundaries of a block's pieces | None, reverted |

## Through a cluster

CPU seconds of one worker for `(0..3,1,0..2)` on 3e7 feeder rows: the last five of ten searches, with both versions running side by side on four cores each of a machine with three to six runnable threads a core.

| Series | 56b8c78d | Now | Goal |
|---|---|---|---|
| Complete | 0.3 to 0.7 | 0.2 to 0.7 | |
| 0.5% of days missing | 3.4 to 3.8 | 2.5 to 2.8 | 1.5 |
| 1% missing singly | 4.3 to 5.2 | 3.9 to 4.4 | 3 |
| `arima_fit_each` with days missing, ms for each of 300 series of 30,000 rows, last three of seven calls | 51 to 55 | 37 to 39 | 30 |

An idle machine ran 8e6 rows on one worker with 32 threads, three times for each version. Each cell is the range of the last two of four to six calls. So few calls do not end the compilation, whose time is included,
and **the two versions' plain orders do not differ there.**

| Elapsed s / CPU s of the worker | 56b8c78d | Now |
|---|---|---|
| `(0..3,1,0..2)`, days | 0.36 to 0.42 / 1.8 to 2.7 | 0.38 to 0.86 / 1.9 to 2.6 |
| The same, singly | 0.32 to 0.79 / 2.4 to 5.1 | 0.46 to 0.68 / 2.8 to 2.9 |
| `(2..5,2,1..3)`, days (two of three calls) | Not run | 0.71 to 0.89 / 4.9 to 5.4 |
| The same, singly | Not run | 2.0 to 2.2 / 11.9 to 12.5 |
| A weekly order with days missing, first call | Not run | 10.4 to 11.3 / 82 to 89 |
| A weekly order on three years, 1% singly | 1.4 to 1.7 / 1.4 to 1.7 | 1.1 to 1.3 / 1.0 to 1.2 |
| `arima_fit_each` of 300 series, days | 1.1 to 1.6 / 22 to 30 | 0.94 to 1.2 / 18 to 22 |

The gain is in the slow roots. `(5,2,3)` on 4e6 rows took 18.8 s with days and 40 s with single gaps in one process, and now takes 0.3 s.

## What limits each goal

| Goal | By profile |
|---|---|
| Plain orders, days | 32 evaluations of twelve orders. Each has four vector sweeps, which are bound by latency and take 55 to 60%. The solve at the missing rows takes 25%, and the reads 6%. The sweeps alone are at the goal, so it needs fewer evaluations |
| Plain orders, singly | 44 evaluations, and the solve takes a third |
| `arima_fit_each` | Timed by parts, not profiled: in one warm process a series takes 30 ms, of which 16 are the search of a complete series |
| A weekly order, days | Four evaluations in [the gap solver](gap-solver.md#speed), at 266 ns a row at best, so at least 32 s on 3e7 rows. Matrix products with the state of 386 elements take 60%, and the tile kernel alone 42%. It needs fewer products, since the kernel is near the machine's peak |

## Not done

- **Fewer evaluations.** A sample of each chunk could correct the start and the Hessian, and save one evaluation of three or four. By the gaps' count it needs about 3e8 rows to be accurate enough.
- **Ending with the last step instead of evaluating it** would save nearly one more. A fit must end with a pass at its coefficients.
- **Eight orders in the lanes of a vector** would divide the work for each missing row, which is a third with single gaps. A lone order would pay for all eight.

[Later work](missing-row-work.md) made each gap one step, and raised the limit on the missing rows.

## On the reference cluster

A warm search of 3e9 rows with missing days took 7.7 s, although a worker computed for only 3.1. The table had 6,000 chunks in short runs, and the driver sent each one's 4,096 rows of history in each of three passes: 626 MB.
Workers now read those histories from each other, 32 at a time, and cache them. Five local workers with 1,931 chunks completed such a search with 1.4 MB from the driver. That run's chunks were not checked to be in short runs.

The computation is unchanged. On a busy Xeon its 32 evaluations took 129 to 150 ns a row: the four sweeps 58%, the solve 24%, and the reads 5%. A step of the sweeps takes about three times its 37 vector operations, so the latency above is not
the only limit: a block of 4,096 steps is two unaligned arrays of 256 KB. Aligned native buffers and omitting the first sweep's zeros would gain about 10% and 4%, where the goal needs half. A first sweep without stores, from the partial
fractions of `1 / (theta(B) theta(F))`, might gain a quarter. None is built.

A weekly order with missing days took 800 ns a row and evaluation there, 69% of it in matrix products at 20 multiply-adds a ns. On three years with 1% missing, a warm fit took 1.07 to 1.11 s: 36% for the Hessian's differences, 26% for four steps, and 22% for the forecast state.
