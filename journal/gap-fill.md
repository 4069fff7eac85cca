# Filling missing readings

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

## What misses the goals

- Cost. 16 million rows, 12 orders, two workers, on a machine with a load average near 50; medians of four: a cold search took
  1.68 s with 1% missing against 0.63 s, and a warm one 0.38 s against 0.23 s. The goal was a factor of 1.5. In a profile the
  draws were a fifth of the worker's samples. The rest decodes, scans and copies a chunk to derive its view, as the line did.
- The bias does not shrink with the length, since a window's size is fixed, whereas standard errors do. At 100,000 rows (3
  seeds), an MA root of 0.95 or a seasonal one of 0.85 with 10% missing in runs of 900 was off by 2.2 to 2.4.
- 100,000 rows of merged feeders were off by 2.6 to 4.3 with runs or every tenth missing, and a hole lowered the variance by 13%.
  A few jumps between feeders dominate that sum of squares, and a gap can hide one.
- The double seasonal model of vic_elec had a variance ratio of 1.05 with a hole of three weeks, and 1.12 with half missing.

## Bias or noise

The figures for feeders came from three seeds, and a few jumps decide each. With 300 seeds of 100,000 rows they are noise. A cell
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
