# Filling missing readings

**Superseded** as the default by [the likelihood](likelihood-on-chunks.md). The draws remain as `on_gap => 'draw'`.

## Problem

The summary and the passes need consecutive values. In 0.2.0 a gap got a straight line, shortened if it was long. A line is
too smooth: with 1% missing an MA coefficient of 0.427 became 0.391, and 0.173 with 10%. A shortened line also multiplies a
drift: one hole of 1,000 in 10,000 rows turned -0.5 into +0.35, and a variance of 1 into 3.6. The
[earlier study](time-grid.md) judged by forecast error, which hides a bias of many standard errors.

## Options

| Option | Result |
|---|---|
| Skip the residuals in the kernel | Exact, but the recurrence becomes time-varying, and the summary no longer applies. Not built |
| The conditional mean under a local autoregression | In a prototype, ARIMA(2,1,1) with 10% missing was off by 0.091; the line by 0.257 |
| A draw from that conditional distribution | 0.001 in the prototype. It has the series' autocovariance, so it serves every order. Chosen |

A cell gives the largest mean coefficient error, in standard errors of the complete series' fit, and the variance ratio.
Each series has 10,000 rows; means are of 8 seeds. The line's figures follow the slash.

| Series | 1% | 10% | 10% in runs of 48 | Hole of 10% | Hole of 50% |
|---|---|---|---|---|---|
| ARIMA(2,1,1) | 0.1, 1.00 / 2.1, 1.03 | 0.3, 1.00 / 15, 1.23 | 0.3, 1.00 / 0.6, 1.01 | 0.2, 1.00 / 0.3, 1.00 | 0.1, 0.99 / 1.0, 1.00 |
| White noise | 0.0, 1.00 / 1.1, 1.00 | 0.3, 1.00 / 10, 1.04 | 0.3, 1.00 / 1.9, 1.02 | 0.1, 1.00 / 0.3, 1.00 | 0.4, 0.99 / 0.7, 1.00 |
| (0,1,1) with drift | 0.1, 1.00 / 0.6, 1.00 | 0.2, 1.00 / 6.3, 1.01 | 0.3, 1.00 / 42, 1.46 | 0.2, 1.00 / 97, 3.6 | 0.2, 0.99 / 194, 28 |
| (0,2,1) | 0.1, 1.00 / 0.5, 1.00 | 0.1, 1.00 / 4.2, 1.00 | 0.3, 1.00 / 54, 59 | 0.2, 1.00 / 51, 371 | 0.1, 0.99 / 56, 2949 |
| vic_elec, (2,1,1) | 0.0, 1.00 / 0.1, 1.01 | 0.1, 1.00 / 1.5, 1.04 | 0.3, 0.98 / 0.4, 0.99 | 0.3, 1.01 / 0.4, 1.01 | 2.6, 1.01 / 3.0, 1.02 |
| Airline model, period 12 | 0.1, 1.00 / 18, 2.1 | 0.1, 1.00 / 36, 10 | 0.2, 1.00 / 67, 11 | 0.2, 1.01 / 79, 6.1 | 0.5, 0.99 / 105, 29 |

## The draw

Least squares on complete tuples, as in the prototype, has no tuple when every tenth reading is missing. So fitting and
drawing alternate, from the line. These steps followed from measurements:

| Change | Before | After |
|---|---|---|
| 32 lags instead of 16 where over 3% is missing | MA of -0.95 with a hole of 1,000: 2.9 standard errors | 0.8 |
| The first rows are drawn in reversed time. I first applied the forward weights backwards, which gives a drift the wrong sign | Drift, 100 rows: variance ratio 1.105 | Within 2% |
| Iterate while the residual deviation falls, not a fixed number of times | Cumulative vic_elec without every tenth: 4.7 | 1.9 |
| A seasonal line starts with a nearby season's shape. More iterations did not help: the line's errors recur every 60 rows, and the model had learned them | Airline model, 100,000 rows without every tenth: 45, variance ratio 4.1 | 0.5, 1.00 |
| One residual for each row, and the precision matrix from the weights' autocorrelation, with reversal only at a series' start (together) | 1,780 ns a row with 10% missing | 250 |

I expected a window that spans two feeders to need a local variance. But least squares depends only on the pooled
autocovariance, which a pooled draw keeps, so none was built.

## Breaks

Drawing a long hole in full would let one window's model outweigh the readings, and any shorter fill carries a trend's jump.
So a break gets few rows, and all earlier readings are shifted to meet the later ones. The last readings keep their values,
which forecasts need. A shift would damage the mean of a stationary series, so it needs a jump of 10 local standard deviations.
Choosing by the order's `d` would be exact, but would split a search's shared passes even without gaps.

A seasonal order has its own series anyway. A threshold for its shape missed the airline model at period 48 (9.4 standard
errors with half missing), and would fire on a persistent stationary season. Shifting exactly when the order has a seasonal
difference gave 2.3.

## Distribution

A worker draws the windows inside its chunk. The coordinator reads 4,608 readings on each side of a chunk boundary, draws the
windows there, and puts their values into the view. Views name every cache entry, so a neighbor's write needs no invalidation.
Sending the neighbor's readings instead would have put 70 KB into every request.

## Sections

That distribution does not scale. At 3e9 rows the coordinator would read 9,216 keys and values at each of 5,030 boundaries, 16 at a
time, and again after every round of scattered corrections: about 750 MB, by computation.

| Option | Outcome |
|---|---|
| Read only where an edge window has a gap | Not built. It saves half with 0.5% of days missing, and nothing with isolated gaps |
| Workers read their neighbors' rows | Not built. A view would no longer be a function of one chunk |
| Windows end at chunk boundaries | The draws would depend on `--chunk-rows`, and be poor in small chunks |
| Windows end at aligned boundaries of keys, which default chunks never cross | Chosen. The coordinator reads nothing, and the bits still do not depend on the layout |

One window in 32 or more loses a margin. Three processes of 300,000 rows with 1% missing stay within the same bounds as before.

Scans also skip runs of regular keys now. Processor time for one chunk with 0.5% of its days missing, best of 30 on a loaded machine,
in ns a row: the grid scan fell from 8.2 to 1.2, the selection from 2.8 to 0.5, and the straight lines from 6.4 to 2.8.

## What missed the goals in 0.3.0

- Cost. 16 million rows, 12 orders, two workers, on a machine with a load average near 50; medians of four: a cold search took
  1.68 s with 1% missing against 0.63 s, and a warm one 0.38 s against 0.23 s. The goal was a factor of 1.5. In a profile the
  draws were a fifth of the worker's samples. The rest decodes, scans and copies a chunk to derive its view, as the line did.
- The bias does not shrink with the length, since a window's size is fixed, whereas standard errors do. At 100,000 rows (3
  seeds), an MA root of 0.95 or a seasonal one of 0.85 with 10% missing in runs of 900 was off by 2.2 to 2.4.
- 100,000 rows of merged feeders were off by 2.6 to 4.3 with runs or every tenth missing, and a hole lowered the variance by 13%.
  A few jumps between feeders dominate that sum of squares, and a gap can hide one.
- The double seasonal model of vic_elec had a variance ratio of 1.05 with a hole of three weeks, and 1.12 with half missing.

## Bias or noise

The figures for feeders came from three seeds, and a few jumps decide each. With 300 seeds of 100,000 rows I took them for
noise, which the next section corrects. A cell
is the largest mean coefficient error, in standard errors, and the variance ratio, each with its own standard error.

| Feeders, missing | Error | Variance ratio |
|---|---|---|
| (2,1,1), 1% | 0.0 ± 0.1 | 1.000 ± 0.001 |
| (3,1,0), 10% | 0.6 ± 0.7 | 1.006 ± 0.004 |
| (2,1,1), 10%, without 11 seeds | 0.6 ± 0.5 | 1.008 ± 0.004 |
| (2,1,1), 10% in runs of 48, and of 900 | 0.8 ± 0.4, 0.4 ± 0.5 | 1.001 ± 0.004 |
| (2,1,1), a hole of 10%, without 2 seeds | 0.8 ± 0.1 | 1.008 ± 0.008 |

The omitted seeds change to another local minimum, over 100 standard errors away; with them the two means are 61 and 5. Load has
two minima at (2,1,1). On all of vic_elec their variances are 9,065.5 and 9,076.4, and 10 of 48 patterns of runs of 900 reverse
that order; the other 38 are off by 0.1. R's exact likelihood, with NA in a hole of 10%, also preferred the other minimum for one of
six holes. In all 21 cases that I examined, the fit had a lower sum of squares on its rows than the complete series' coefficients.

## Level shifts

That conclusion was wrong. With 2 million rows, and with runs that start at midnight as the feeders do, the bias is plain. A cell is
the largest mean coefficient error of (2,1,1), (3,1,0) and (0,1,2) over 12 seeds, in standard errors, and the largest error of the variance.

| Draw | 1%, isolated | 10%, isolated | 1%, days | 10%, days |
|---|---|---|---|---|
| One model for each window | 1.4, +0.2% | 10.4, +1.4% | 1.1, -0.3% | 13.1, -3.4% |
| Split at level shifts | 0.3, 0.0% | 1.8, +0.2% | 0.3, -0.1% | 5.1, -0.7% |
| Also five lags around the gap's length | The same | The same | 0.2, 0.0% | 0.8, -0.1% |
| Also the fit to complete equations, and its start | 0.2, 0.0% | 1.6, +0.2% | 0.1, 0.0% | 0.7, -0.1% |

By the lost variance, the jumps between feeders are about a third of the sum of squares. A pooled model smooths a jump that a gap hides, and compensates by
spreading a visible jump's energy over the window's gaps. That balances only if a jump is hidden as often as any step. But a
midnight is hidden if either of its days is missing: 19% of the time, against 10%.

| Option | Outcome |
|---|---|
| Split at a large residual | Not built. It finds visible jumps that it would miss inside a gap, which removes the compensation alone |
| Split at a change of variance | Not built. A smooth series changes its steps' variance all the time, and a false split in a gap adds a huge residual |
| Split where block means that are further apart than the longest gap differ by 4 deviations, lastingly | Chosen. A threshold of 3 changed nothing |
| 52 or 100 consecutive lags for missing days | 0.8 and 0.5, but 52 raised isolated gaps from 1.8 to 4.7 |
| Three lags from the gap's length instead of five around it | 3.4 |

What remains: 10% in runs of 25 is off by 2.2 and +0.8%, probably because the rows do not show that a hidden
jump was at midnight, where load is low. A window with a gap of over 320 rows is not split, and runs of 900 gave 4.3 ± 3.5.

A sibling showed in white noise with one spike of 3,500 deviations in 2,000 rows. A line to a spike has a lag-one correlation, and the
alternation keeps it: 8.1 standard errors with 10% missing. Starting from a draw under a short model of complete equations gave 0.2.
That series' variance is still 2.8 ± 0.8% too high with 10% isolated.

## Cost

The goal was 1.5 times a search without gaps. I expected the draws to dominate a cold search, and more passes to slow a warm one. But the draws were
two fifths of the extra time, and the passes were the same.

| Cause | Cure |
|---|---|
| Each scan, key sample and view decoded all keys, and a view copied the chunk several times | A chunk stores runs of keys, and a view has one reused buffer |
| Two threads derived one view, for its rows and for the next chunk's history | A lock for each view |
| Each fit read up to 2^18 readings and keys for its end state | The fits of a series share a short and a long read |
| It filtered them row by row: 45 ms with isolated gaps and 55 with days, for an MA root near 1 | One regression for each run of readings: 26 and 10 ms, with the shared read |

Processor time for a chunk of feeders in ns a row, best of 30 to 150 on a loaded machine. Each row adds one change. The scan fell from 4 to 0.4 or less.

| Lines and draws | 1%, isolated | 1%, days | 0.5%, days | 10%, isolated | 10%, days |
|---|---|---|---|---|---|
| With level shifts | 49 | 57 | 39 | 353 | 1,038 |
| Runs of keys, reused buffers, vector products, the gradient as one symmetric filter | 10.7 | 22 | 8.9 | 136 | 556 |
| One fit to the complete equations where they are two thirds, instead of alternating | 8.6 | 9.7 | 4.5 | 162 | 164 |
| The Schur algorithm for a long gap | 8.4 | 6.9 | 3.6 | | 81 |

A window without a gap costs nothing, and a write changes only its own window and a margin's. A cache of windows would save at most
those 3.6 ns after a settlement, less a hash of the values, beside 2.3 for reading and writing the view. It was not built.

`bench gaps --rows 1.6e7 --workers 2`, on 8 cores of a quiet machine. A cell is the ratio of medians to the complete series, in each of three runs.

| Design | Cold, isolated | Cold, days | Warm, isolated | Warm, days |
|---|---|---|---|---|
| With level shifts | 2.3, 2.8, 2.7 | 3.8, 2.9, 2.8 | 1.7, 1.7, 1.5 | 1.7, 1.8, 1.8 |
| All but the Schur algorithm and a warm-up of the draws | 1.9, 1.8, 1.9 | 1.9, 1.8, 1.8 | 1.2, 1.2, 1.1 | 1.1, 1.1, 1.1 |
| All, with four timed series instead of two | 1.9, 1.7, 1.6 | 1.3, 1.6, 1.6 | 1.2, 1.1, 1.1 | 1.1, 1.1, 1.1 |

On four one-core workers with 3e7 rows, the medians of five or six series were 1.06 s cold without gaps, 1.91 with isolated ones and
1.79 with days; warm, 0.31, 0.31 and 0.34.

So a cold search still misses the goal; on one machine, gaps add 0.2 s to 0.35. The views' processor time explains only part of that; I did not separate the first
touch of their memory from the extra rounds of messages. Filling the gaps in the stored chunk would avoid the second copy.

## The bias that remains

With up to 10% missing, draws keep simulated series of
10,000 rows within one standard error on average, and the variance within 2%. Their bias does not shrink with the length, and is larger in these cases:

| Series | Bias of `'draw'` with 10% missing |
|---|---|
| An MA root above 0.95 | At 0.98, up to 8 standard errors at 10,000 rows, and 30 at 50,000. At 0.995, 90 at 100,000 |
| A seasonal MA term at a period above 512 | Up to 4 standard errors at 30,000 rows |
| Two seasons or fewer | Up to 2 standard errors, and 3 times the variance |
| Jumps hidden in gaps of 100 to 1,024 readings | Up to 6 standard errors on 2 million rows of merged feeders. A counter's reset can move an AR coefficient to 1 |
