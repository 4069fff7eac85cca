# The time grid and missing readings

## Problem

Release 0.1.0 took the least spacing as the step and, by default, joined the rows across a gap. Using it as an analyst
would showed wrong answers without any message:

- taylor, cut after 05:30 on 2000-08-22 with one more reading at 08:00, forecast 80,442 MW for 11:00. It never exceeds 38,777.
- vic_elec with every 20th reading NULL had an ACF of -0.08 at lag 336 instead of 0.78.
- A backtest scored interpolated values, months stepped by 28 days, and one late row set the step to 7 seconds.

## What gaps do to the coefficients

The kernels need consecutive finite values, so the candidates were views of the rows. Each was fitted with R's CSS and
compared with the fit of the complete series, as the mean of 5 random placements. A cell gives the largest coefficient
error, the excess one-step squared error on the complete series, and the ratio of the residual variances.

| Series, order | Missing | Join | Interpolate at most 16 rows | Interpolate all |
|---|---|---|---|---|
| taylor (2,1,1) | one run of 4 | 0.033, 0.27%, 1.08 | 0.001, 0.00%, 1.00 | the same |
| | 1%, in runs of 10 | 0.154, 3.5%, 1.41 | 0.003, 0.00%, 1.01 | the same |
| | 5%, in runs of 20 | 1.233, 41%, 3.37 | 0.007, 0.01%, 1.03 | 0.007, 0.01%, 1.02 |
| | every 20th | 0.141, 4.5%, 1.68 | 0.048, 0.19%, 1.10 | the same |
| taylor (2,0,1) | one third, in one run | 0.013, 0.06%, 1.00 | 0.012, 0.05%, 1.00 | 0.023, 1.7%, 1.03 |
| vic_elec 2012 (2,1,1) | 5%, in runs of 20 | 0.236, 5.1%, 1.57 | 0.004, 0.00%, 1.01 | the same |
| AR(1) with 0.5 | every 20th | 0.017, 0.04%, 1.03 | 0.020, 0.05%, 1.01 | the same |
| | one third, in one run | 0.007, 0.02%, 1.00 | 0.006, 0.02%, 1.00 | 0.062, 1.9%, 1.05 |
| IMA(1,1) with -0.7 | every 20th | 0.004, 0.00%, 1.01 | 0.015, 0.04%, 1.02 | the same |

Joining is materially wrong on load: four missing readings in 4,032 raise the variance by 8%. Full interpolation is
wrong on long gaps, and one stray time in 1970 would fail it. A short bridge is never far from the best, so it became the
default. I expected it to harm noisy series; it costs 0.05% at most. The variance ratios divide by the number of readings,
which is why a bridged fit counts only those.

A fixed 16 rows then failed on a long integrated series. With 9e6 of 3e7 rows deleted, the jump was so large that the best
of twelve orders had a Ljung-Box statistic of 595 on 43 degrees of freedom. A bridge of `L` rows over `m` missing steps of a
random walk adds about `m / L` variances and omits `L`, so the limit is now `sqrt(m)`. That gave 44, and left the
excess errors of the long runs above within 0.01%.

Seasonal orders still refuse gaps by default. With every 20th reading interpolated, the double seasonal model of vic_elec
has a day-ahead MAPE of 4.80 instead of 4.53, and a one-step standard error of 45 instead of 30. Skipping residuals inside
the kernel would be better than any view, but makes the recurrence time-varying, and the boundary correction with it. It
was not tried.

## Forecasts

Replacing a missing value by its own forecast was rejected on paper: the next reading's error then enters the MA part as
one step's innovation, which is the original fault. The Kalman filter is exact. A dense covariance costs `r^2` a row for a
state of `r` lags, even for one missing reading. So the filter keeps a square-root factor with one column per missing
reading, drops columns as they decay, and has none while nothing is missing.

On the taylor case it forecasts 38,656.584966609 with a standard error of 4,396.478845024; R's `predict` with the same
coefficients gives 38,656.584966610 and 4,396.478845024. A seasonal model after a gap of 156 readings agrees to 5e-9.

The factor can take a megabyte, so a fit stores only the state and the variance that the gaps add to each step.

Residuals use the same filter. Masking the residuals of an interpolated series would have reused the kernel, but a
seasonal MA term carries the error of a long interpolation into the following weeks. Each chunk warms up its own filter,
which would be quadratic with tiny chunks; that, and reproducibility, is why residuals use the default layout.

### The filter's cost

With 1% of 2e6 half hours missing, a weekly model's Ljung-Box test took 42 s in one process. Its MA coefficient of -0.93 makes
a missing reading's column shrink for years, so the factor was always at its limit of 88 columns. The options below were
compared with the exact filter on 60,000 simulated rows, in CPU time on a loaded machine. A cell gives the microseconds a row
and the root mean square change of the residuals, in standard deviations.

| Filter | 1% missing | 5% missing | 2% in runs of 40 |
|---|---|---|---|
| Exact | 42, 0 | 60, 0 | 48, 0 |
| At most 88 columns, as before | 13, 0.0001 | 14, 0.004 | 9.3, 0.001 |
| At most 32 columns | 4.3, 0.0008 | 4.3, 0.007 | 4.4, 0.009 |
| Skip columns whose weight in a row is below 0.01 | 6.4, 0.002 | 4.2, 0.006 | |
| Drop columns whose squared norm is below 0.003 | 4.7, 0.0006 | 12, 0.004 | 6.3, 0.002 |
| Below 0.03 (chosen) | 1.5, 0.003 | 3.0, 0.009 | 1.2, 0.004 |
| Below 0.1 | 0.7, 0.003 | 2.2, 0.009 | 0.9, 0.004 |

I expected skipping small weights to be the cure, but it saved only half and moved a day-ahead forecast by up to 0.05. A lower
limit harms long gaps, whose columns are all large. At 0.1, the forecast after runs moved by 0.07 instead of 0.02.
The threshold applies only where the work limit was an approximation already, so shorter series still equal R's. The test then
took 4.3 s, and its statistic moved by 0.02%; on a true model it was 702 at lag 700. A forecast fell from 8.2 s to 0.8 s.
Tracking the missing values instead of the state would cost `k^2` instead of `r k` a row for `k` columns, and was not tried.

The filter also ran on virtual threads, which are not preempted. On a four-core cluster of a loaded machine, in one run each, six
short searches beside 24 forecasts took up to 15 s before, and up to 0.3 s with platform threads and two slots for each user. They
take 0.2 s alone. `FairExecutor` was not used, since it neither interrupts nor preempts a task.

## Partial autocorrelations

R's pairwise ACF need not be positive definite. On vic_elec with every 20th reading missing, the PACF is 1.57 at lag 7 and
-37 at lag 336. Two other estimators were tried: the variogram, and normalizing each lag by the variance of its own pairs.
With 5% missing at random, the three broke down at lags 4, 15 and 14 on vic_elec, and at 52, 11 and 13 on taylor. None is
safe, so R's definition stayed, and the PACF is NULL from its breakdown on.

## Inferring the grid

A histogram of all spacings is unbounded when times jitter, and a truncated one per chunk depends on the chunks. A sample
chosen by row index has neither fault. Keys of equally spaced chunks are computed, so a regular series sends no additional
message. It also skips the inference, which took 0.6 to 4 ms on a busy machine.

Rounding each spacing to whole steps needs no phase, but gives every quarter-hour in an hourly series zero steps. Absolute
grid times handle that, and make a row's fate depend only on its two neighbors.

The session's time zone would be the natural source of clock changes, but the command line uses UTC, and the same rows
must give the same fit. So the zone is inferred from the times.

## Weekdays and schedules

Release 0.2.0 chose Monday to Friday whenever that grid had more adjacent pairs in the sample. One pair sufficed, so a
single weekend outage in twelve days of taylor chose it silently. And with 32 weeks of weekday half hours, the 32 windows
were 243.6 rows apart against a week of 240, so none spanned a weekend and the two grids tied. Now the evidence is the
dates themselves: three weeks, four days of the week, and no weekend. That needs a sample that cannot alias with the week,
or a seven-day series could show only weekdays, so the windows have fixed pseudorandom offsets. Requiring all five days
would fail by chance on 0.4% of series with short windows; four fail on one in a million.

Office hours could have become a kind of grid. That would change the estimation, the workers' scans and the gap counts for
what is only the time column of a forecast, and the sample is too sparse to show the closing time of a series of seconds.
So a schedule is inferred from the last rows, and only under `'consecutive'`. Two first attempts failed their tests. Preferring
UTC on a tie lost the autumn clock change, since the last eight weeks had none. And measuring integer cycles from the last gap
failed when that gap was a missing reading, so they are measured between gaps of the length that skips the most times.
