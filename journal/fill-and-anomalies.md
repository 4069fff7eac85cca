# Smoothing gaps and listing anomalies on chunks

## Problem

No function returned filled values, and `arima_residuals` covered only the fitted range. Both results can have tens of millions of rows on a long series, so neither the rows nor the result may pass through one
process's memory.

## The smoother

The forecast filter keeps its covariance as columns, one for each recent missing reading. With `m` state elements, `r` columns and `k` missing readings within the model's memory:

| Option | Cost of a row | Why not |
|---|---|---|
| The usual backward recursion | `m^2`, also far from any gap | `m` is 720 for a weekly order, and the gains of all rows must be stored |
| Least squares for the missing values | `k^2` for each gap | It needs the stationary start as `m` more unknowns, and its condition number grows with a gap's length to the power `2d` |
| A backward pass on the columns' variables | `r^2` | It stores `r` numbers for each row of the memory, up to 700 MB |
| **Each missing value as one more row of the factor** | `k r` | Chosen. It needs no history, and is a square-root form |

A value is final once the columns explain less than 1e-12 of its variance. On five orders with 12% missing, values and standard errors agree with R's `KalmanSmooth` to 1e-5 without differences and to 1e-4 to 2e-3 with them.
The largest difference is R's: for `(0,2,2)` with rows 2 to 5 missing, a dense solution gives the standard error 0.821886, as we do, and R's prior of variance 1e6 gives 0.820658.

## Chunks

A task gets the rows before its chunk, but not those after it. Instead of a second kind of history, each chunk reports the missing rows that lie one warm-up length before its own, and reads twice that length.

The task then lacks the times of those rows, and under a regression it sees only the errors. So it outputs row indexes, and a second, light task looks up their keys and readings. Deriving times from the grid failed for
readings off the grid and for irregular times.

## Pages

| Option | Why not |
|---|---|
| An output table that the workers write, as for residuals | A dashboard could not call it in a read-only transaction |
| A cursor on the driver | State that a failover loses |
| **Row ranges as independent analyses** | Chosen. The first pass counts each chunk's results, and returns them if they are few |

## Long series with a long season

The residuals of such a series use a filter of rank 32, and I first used it here too. On vic_elec with `(2,0,1)(1,0,1)[48](0,1,1)[336]`, treated as part of 3e9 rows; CPU time on a loaded machine:

| Filter | 2% missing: shift of the fill in standard errors, rms / max | CPU | Five gaps of three days | CPU |
|---|---|---|---|---|
| Exact | 0 | 7.4 s | 0 | 6.7 s |
| Rank 32, dropping columns below 0.03 | 0.23 / 1.1 | 0.23 s | 0.51 / 1.7 | 0.09 s |
| Any rank, dropping below 0.03 | 0.20 / 0.94 | 0.29 s | 0.26 / 0.79 | 0.19 s |
| Below 1e-3 | 0.044 / 0.26 | 1.4 s | 0.063 / 0.23 | 1.0 s |
| **Below 1e-4** | 0.013 / 0.065 | 2.1 s | 0.020 / 0.072 | 1.8 s |

Rank 32 raised the fill's mean absolute error in the long gaps from 149 to 197 MW, and listed 703 anomalies instead of 676. Both functions now use the last row, at about 40 microseconds a row for such an order.
From estimator version 2, so do residuals, their correlogram and backtests, which must agree with the anomalies and with the fit. A stored model carries its version for that.

With 2% of vic_elec deleted at random, the fill's MAPE against the deleted readings was 0.20%, and its 95% intervals covered 95.6% of 1,066.
