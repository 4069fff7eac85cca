# The variance of prediction intervals

## Problem

Users merge feeders of scales from 1e2 to 1e4 into one series. One residual variance is pooled over all of them, so a 95%
interval is far too wide on a small feeder and too narrow on a large one.

## Measurement

400,000 rows of `shape => 'feeders'`, seeds 1 and 2, fitted on the first half. Each of the last 13 whole feeders of each seed
was backtested from about 3,000 rows after its start. A cell is the range of the 26 coverages, in percent, of 95% intervals.

| Order | Steps | Pooled | Recent residual variance | Recent errors of each step |
|---|---|---|---|---|
| (2,1,2) | 1 | | 94 to 96 | 94 to 96 |
| | 6 | | 88 to 97 | 92 to 98 |
| | 48 | 15 to 100 | 81 to 99 | 94 to 99 |
| (2,0,1)(0,1,1)[48] | 1 | | 94 to 96 | 94 to 96 |
| | 6 | | 90 to 96 | 94 to 96 |
| | 48 | 25 to 100 | 78 to 98 | 89 to 98 |
| (2,0,1)(1,0,1)[48](0,1,1)[336] | 1 | | 95 to 99 | 95 to 99 |
| | 48 | 32 to 100 | 70 to 100 | 95 to 100 |
| (3,1,0) | 48 | 37 to 100 | 76 to 100 | 84 to 100 |
| (2,0,1) | 48 | 18 to 100 | 19 to 100 | 74 to 100 |

I expected the variance of the recent residuals to suffice. It does at step 1 only. The coefficients come from the largest
feeders and the jumps between them, so the growth of the error with the step is wrong for the others, and a stationary
model pulls every feeder towards one mean. The errors of all steps from all origins in a window are sums of its residuals
times the psi weights, so measuring them needs no further rows. A fit stores one ratio for each of at most 19 bins of steps.

Two faults of the model remain. Origins 48 apart share a time of day, at which a plain order's error is nearly fixed, so
its coverage there depends on that time. And a weekly MA term near -0.93 echoes the jump between two feeders for many weeks;
the echo decays, so past errors exceed future ones and the intervals cover up to 100%.

## Origins in one phase

The table's spread is not sampling error. With the true model of a normal AR(1) series (coefficient 0.94 to 1) and 224 origins, the
48-step coverage has a standard deviation of 0.5 to 0.8, and all 312 measurements lay within 92.5 to 96.6. But the mean over
feeders moves with the origins' time of day: it was 91.4 from midnight and 93.9 from rotating origins. So the second design
measures steps past 16 only from the origins in the current phase of the shortest season, if the window has 16 of them.

A cell has the range and the number of feeders within 92 to 98, of 52 (seeds 1 to 4), for 48 steps from midnight.

| Order | All origins | Origins in phase | Outcome |
|---|---|---|---|
| (2,0,1)(0,1,1)[48] | 88.6 to 94.8, 16 | 94.5 to 97.4, 52 | Chosen |
| (1,1,1)(0,1,1)[48] | | 94.2 to 97.8, 52 | |
| (2,0,1)(1,0,1)[48](0,1,1)[336] | 93.9 to 99.4, 40 | 95.0 to 99.4, 36 | The echo of the jump remains |
| (2,1,2) | 92.7 to 98.8, 49 | 94.3 to 98.1, 51 | A prototype, for all steps, that was given the period. A plain order has none |
| (2,0,1) | 95.8 to 100, 4 | 96.7 to 99.9, 13 | The same prototype. A blend of 30% of all origins was worse: 1 |

A plain order's error at a fixed time of day is mostly bias, so 1.96 times its root mean square covers too much. Empirical
quantiles might correct that, but a fit would have to store them for every `level`. They were not tried.

## The test

Where the variance is constant, the pooled one is more precise and equals R's, so the recent one must differ significantly.
Load has heavy tails and clusters of large errors, for which a chi-squared test would nearly always reject. The standard
error is therefore the largest of the normal one, that from the window's kurtosis, and that from eight batch means.

The same test shortens the window, from 2,048 readings down to 256. A fixed long window would hold the jump between two
feeders for 15% of a typical feeder. A fixed short one has five disjoint origins for step 48. Neither was measured.

## Residuals without a pass

A pass per order would lengthen every search. So a fit filters its last 9,216 rows on the coordinator, from one read that
the plain orders of a search share. A start from zero residuals never decays if an MA root is on the unit circle, where it
doubles the variance on average. The Kalman filter with unknown residuals handles that at `r^2` operations a row, which is
too slow for a weekly model. But the fit knows its true last residuals, hence the error at the end. Only the slow modes
survive the warm-up, and for those the backward recurrence is stable over one window. `RecentVarianceTest` compares the
result with the residuals of all rows, for roots within 1e-5 of the circle.

This adds 0.7 ms of CPU time to a (2,1,2) fit, on a loaded machine. It was 1.5 ms until the loop over the steps' errors was vectorized.
