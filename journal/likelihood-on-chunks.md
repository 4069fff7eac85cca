# The likelihood on a cluster's chunks

## Problem

The [drawn values](gap-fill.md) moved a true model's coefficient by up to 90 standard errors, and no outside program could say what the right draw was.
The likelihood of the readings has R as its reference. Its kernels are [the row filter](row-filter.md) and [the gap solver](gap-solver.md). They must
tell readings from missing rows in a chunk and in the rows before it, while the summaries that find the start need finite values in every row.

## One view with a mask

| Option | Memory for each row of a chunk with gaps | Verdict |
|---|---|---|
| Two views: filled rows, and rows with NaN | 8 + 8 + 8 bytes | Not built. It needs no new message, but each chunk is derived twice, a fit has two series with separate passes and caches, and a long gap needs a second sentinel |
| One view: filled values and a mask of one byte a row | 8 + 9 bytes | **Chosen.** Summaries ignore the mask. The mask is interleaved like the values, so one `long` covers a step of all lanes |
| A list of gaps | 8 + 8 bytes, and the list | Not built. Every slice and concatenation of a history, in four places, would have to cut and shift it |

**The layout decides what a long gap is,** and the mask has a code for it. A kernel thus needs no threshold, and no history to count a gap's length.
Orders with different thresholds get different series, as seasonal orders already did under the draws.

**A long gap still gets rows:** about the square root of its length, from 16 to 256, and enough to keep the season's phase. One row would put a random walk's whole
jump into the summary as an outlier. The rows serve only the start.

**A seasonal gap takes the shape of the previous season,** with that season's own gaps as straight lines. Without that limit a filled value would depend on all earlier
rows. The coordinator sends a season of rows to each chunk that has a gap in its first season, so the filled rows, and the start, do not depend on the chunk size.

**A mistake.** A read of all rows returned the series' own array, and the summary differenced it in place. Only the sequential fit of a series of one chunk went wrong.
Reads now always copy.

**Two crashes, found with small heaps.** A view stored a key for each filled row, so a chunk with 3.2 million missing readings ended a worker with a heap of 110 MB.
A masked view now keeps only its readings' keys. And `rank` ran the dense row filter on the first rows, outside the memory budget, so 32 orders of period 2,016
ended a coordinator with 512 MB. It now reserves memory, and uses the forecasts' filter, whose cost follows the number of missing readings.

## Forecasts

R's `predict` starts its filter from the stationary distribution, even after a CSS fit. The forecasts started from zero residuals, and on 48 months with a seasonal MA
coefficient of -0.68 were 0.31 standard errors from R's. They now agree to the 2e-4 that `ForecastStartTest` asserts.

| Option | Cost for a weekly order (`r` = 386) on three years | Verdict |
|---|---|---|
| The likelihood's row filter | `r^2` a row: about 5 s, from the prototype's 89 µs a row | Not built. Every complete weekly fit would pay it |
| The start as `r` columns of the existing low-rank filter | 1.9 s | Used from the first gap on |
| The Chandrasekhar recursion, `r` a row, in compensated arithmetic | 0.15 s | **Chosen** while nothing is missing. It is skipped if the MA part decays by 1e8 within the series |

**A wrong guess:** that the filter's existing work limit could also cut the start's columns. With a weekly MA coefficient of -0.99 and 1% missing, that moved a forecast by
0.13 standard errors. The limit is now 32 times higher unless the MA part decays by 1,000 before the origin. The end state then takes 3.1 s at -0.99, and still 0.23 s at -0.9.

**A new segment cannot forecast until it has its lag rows,** which for a weekly difference take a week. The previous filter then continues across the gap, as R's would.

## Cost

Twelve orders, `(0..3,1,0..2)`, on 1e8 rows of feeders, with one coordinator and two workers of two cores each. The machine had 2 to 5 times as many runnable threads as
cores, so a cell is the workers' CPU seconds, and then the wall time. Warm cells are the second and the third search. The first search with missing days also compiles the filter.

| Rows | Policy | First search | Warm | Passes for each order |
|---|---|---|---|---|
| Complete | | 3.5; 6.0 | 0.6 to 0.7; 0.4 to 0.5 | 1 |
| 0.5% of days missing | `'draw'` | 9.6; 11 | 0.5 to 0.6; 0.3 to 0.4 | 1 |
| | The likelihood, first vector kernel | 82; 46 | 38 to 41; 14 to 21 | 3 to 4 |
| | The likelihood, [with the lookahead](row-filter.md#cost) | 87; 73 | 30 to 31; 9.3 to 11 | 3 to 4 |
| 1% missing singly | `'draw'` | 11; 11 | 0.6; 0.5 | 1 |
| | The likelihood, first vector kernel | 87; 35 | 83; 36 to 38 | 4 to 5 |
| | The likelihood, with the lookahead | 67; 26 | 57 to 58; 18 to 20 | 4 to 5 |

**The goals are missed.** For the 3e7 rows of a one-core worker, these are 9 s with missing days and 17 s with single gaps, against goals of 1.5 and 3 s. The layout is not
the cause: 91% of a worker's samples are inside `FilterTask`.

| Cost with missing days | Share | What would lower it; none of it is tried |
|---|---|---|
| The last pass of each order, which evaluates the gradient once for each coefficient to get the Hessian | About 30 of 60 evaluations | Correct the summary's Hessian on a sample of the chunks, or compute standard errors on demand |
| The generated loops | 41% of the samples | Sums of the summary for the stretches in which no lane has a covariance |
| Copying, differencing and marking the rows for each evaluation | 31%, half of it the copy from memory | Run the evaluations of all orders on a block while it is in the cache, as the recurrence does |

The weekly order `(2,0,1)(1,0,1)[48](0,1,1)[336]` on the three years of vic_elec, with one worker on the same busy machine, in the third and fourth search. The goal with 1% missing is 1 s.

| Rows | CPU seconds of the worker | Of the coordinator | Wall time |
|---|---|---|---|
| Complete | 0.0 to 0.1 | 0.6 | 1.1 |
| 0.5% of days missing | 0.3 | 0.9 to 1.1 | 2.1 to 2.2 |
| 1% missing singly, `'draw'` | 0.1 | 0.7 to 1.0 | 1.5 to 1.6 |
| 1% missing singly | 0.8 to 1.2 | 1.1 to 1.2 | 3.4 to 3.8 |

## The notice of a slow search

The estimate multiplies a cost for each row and each missing reading by ten evaluations and one for each coefficient, and divides by the workers' cores. It is appended to
the fits' phase, which every client already shows, so it needs no message of its own. It ignores other searches, and roots near the unit circle, which take up to 100 times as long.
