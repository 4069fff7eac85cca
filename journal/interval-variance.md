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

Two faults of the model remained. Origins 48 apart share a time of day, at which a plain order's error is nearly fixed, so
its coverage there depends on that time. And a weekly MA term near -0.93 echoes the jump between two feeders for many weeks;
the echo decays, so past errors exceed future ones and the intervals cover up to 100%.

## Origins in one phase

The table's spread is not sampling error. With the true model of a normal AR(1) series (coefficient 0.94 to 1) and 224 origins, the
48-step coverage has a standard deviation of 0.5 to 0.8, and all 312 measurements lay within 92.5 to 96.6. But the mean over
feeders moves with the origins' time of day: it was 91.4 from midnight and 93.9 from rotating origins. So the second design
measured steps past 16 only from the origins in the current phase of the shortest season, if the window has 16 of them.

A cell has the range and the number of feeders within 92 to 98, of 52 (seeds 1 to 4), for 48 steps from midnight.

| Order | All origins | Origins in phase | Outcome |
|---|---|---|---|
| (2,0,1)(0,1,1)[48] | 88.6 to 94.8, 16 | 94.5 to 97.4, 52 | Chosen |
| (1,1,1)(0,1,1)[48] | | 94.2 to 97.8, 52 | |
| (2,0,1)(1,0,1)[48](0,1,1)[336] | 93.9 to 99.4, 40 | 95.0 to 99.4, 36 | The echo of the jump remains |
| (2,1,2) | 92.7 to 98.8, 49 | 94.3 to 98.1, 51 | A prototype, for all steps, that was given the period. A plain order has none |
| (2,0,1) | 95.8 to 100, 4 | 96.7 to 99.9, 13 | The same prototype. A blend of 30% of all origins was worse: 1 |

A plain order's error at a fixed time of day is mostly bias, so 1.96 times its root mean square covers too much. The next
section corrects that.

## Quantiles, a detected season and a trend

With the second design, 48 steps from midnight still covered 98 to 100% of most feeders for (3,1,0), (2,0,1), (1,0,0) and (0,1,1), and of
some for weekly MA terms. The psi weights were suspected of overstating the growth of the error. They do, but the ratios
already cancel that. The causes are the errors' shape (bias has no tails), the missing period of a plain order, and the decay of the echo.

A cell is the number of feeders within 92 to 98 for 48 steps. Each row adds to the one before. These seeds were used for tuning.

| Design | (3,1,0) | (2,0,1) | (5,1,1) | (2,0,1)(1,0,1)[48](0,1,1)[336] | Of |
|---|---|---|---|---|---|
| Normal bounds, the order's period | 4 | 3 | 23 | 18 | 26 (seeds 1, 2) |
| Quantiles, and a period found in the residuals, for steps past 16 | 26 | 22 | 15 | 20 | 26 |
| Origins in phase for all steps | 39 | 38 | 39 | 31 | 39 (seeds 1 to 3) |
| Trend removed | 39 | 38 | 39 | 38 | 39 |
| All phases up to step 4, and quantiles of standardized errors | 39 | 39 | 39 | 39 | 39 |

Quantiles and the detected period were not measured apart. Together they made (5,1,1) worse, until steps 5 to 16 were in phase
too: too wide later steps had hidden too narrow early ones. The first four steps use all origins, because a bin of one
step has only 42 errors in phase.

- **Storage.** A fit stores five levels for each bin, at most 760 bytes, and interpolates the normal Q-Q plot. Scaling the variance
  to match the 95% quantile would need no new field, but under pure bias its 80% interval would cover nothing.
- **Standardized errors.** I first took the quantiles of a bin's errors as they were. Their growth within the bin then counts twice,
  in the quantile and in the interpolation: 80% intervals of (2,0,1) covered 85.7% of small feeders. Dividing each error by its step's
  standard error first gave 83.0%.
- **Trend.** A line is fitted to the logarithms of eight batch means. Extrapolating it to the forecast's steps, unshrunk, covered as little as
  81.8% over 336 steps, since the echo fades into noise that does not decay. Extrapolating the shrunk slope to the window's end left one
  feeder of `RecentVarianceTest` at 91.9%; stopping at the last batch's center gives 95.0%. A critical value of 5, with half the
  extrapolation, kept 36 of 39 feeders in range.
- **Origins by weekday.** A prototype that was given the week used only its six origins for steps past 48. Over 336 steps it raised
  (1,0,1)(1,0,0)[48] from 15 to 30 feeders of 39 and moved the other orders by -3 to +2. It needs a second detected period
  from six cycles, and was not adopted.

## Result

Seeds 11 to 14, which were not used for tuning, with the layout of the first measurement and origins from a Monday's midnight. A cell has the mean
coverage of small feeders (mean load below 1,000) and of large ones, the range, and the number of the 52 within 92 to 98, with that
of normal bounds in parentheses.

| Order | 1 step | 48 steps | 336 steps |
|---|---|---|---|
| (3,1,0) | 94.9, 94.9; 94.4 to 95.5; 52 (52) | 94.3, 94.6; 92.9 to 97.5; 52 (2) | 94.5, 95.1; 92.5 to 98.5; 51 (0) |
| (2,0,1) | 94.9, 94.9; 94.5 to 95.4; 52 (52) | 95.5, 94.0; 92.3 to 97.3; 52 (2) | 95.0, 93.5; 91.9 to 96.9; 49 (6) |
| (2,1,2) | 94.9, 94.9; 94.4 to 95.4; 52 (52) | 94.7, 94.6; 92.3 to 95.7; 52 (49) | 94.1, 93.8; 91.7 to 96.4; 50 (48) |
| (1,0,0) | 94.8, 94.8; 94.0 to 95.7; 52 (52) | 95.1, 94.3; 92.6 to 96.6; 52 (4) | 94.7, 94.7; 90.8 to 97.3; 51 (4) |
| (0,1,1) | 94.9, 94.8; 94.2 to 95.5; 52 (52) | 94.5, 94.3; 92.8 to 96.7; 52 (0) | 94.6, 94.8; 91.9 to 97.6; 51 (0) |
| (5,1,1) | 94.9, 94.9; 94.4 to 95.5; 52 (52) | 94.6, 94.4; 91.7 to 95.6; 51 (46) | 94.2, 93.8; 91.9 to 96.3; 51 (49) |
| (2,0,1)(0,1,1)[48] | 94.8, 94.9; 94.3 to 95.5; 52 (52) | 94.6, 94.6; 93.3 to 95.5; 52 (52) | 94.6, 94.5; 92.1 to 96.1; 52 (52) |
| (1,0,1)(1,0,0)[48] | 94.9, 94.8; 94.2 to 95.5; 52 (52) | 95.2, 94.9; 93.5 to 96.0; 52 (49) | 96.6, 90.2; 85.4 to 99.1; 30 (15) |
| (1,1,1)(0,1,1)[336] | 95.2, 94.9; 94.3 to 96.1; 52 (52) | 94.8, 94.9; 92.6 to 97.5; 52 (50) | 94.6, 94.9; 89.4 to 99.0; 45 (43) |
| (2,0,1)(1,0,1)[48](0,1,1)[336] | 95.4, 95.0; 94.3 to 96.2; 52 (46) | 95.7, 95.2; 94.0 to 97.4; 52 (36) | 95.1, 95.2; 91.8 to 98.7; 49 (34) |

Over 336 steps a feeder has only about 30 origins, all on one weekday. From Thursday at 11:00 (seeds 11 and 12), all 260 cases of 48 steps were in
range, but 204 of 336 steps: (1,0,0) covered 91.3% of small feeders, and (1,0,1)(1,0,0)[48] 99.5% of large ones. [A later fix](bugs/estimator/weekly-coverage.md) matches the weekday.
Over 48 steps, 80% intervals cover 79 to 82% on average for each order and size (75 to 91% with normal bounds), and 99% intervals 98.2 to 98.7%.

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

With normal bounds this added 0.7 to 0.9 ms of CPU time to a (2,1,2) fit, and 1.5 ms until the loop over the steps' errors was vectorized.
With the quantiles, the period and the trend it adds 2.9 ms. All figures are from a loaded machine.

## Coverage with the weekly bias

Coverage of 95% intervals on [52 merged feeders](bugs/estimator/weekly-coverage.md), for each of ten orders and three times of the week:

| Steps | Range over single feeders | Within 92 to 98%, of 1,560 |
|---|---|---|
| 48 | 74.7 to 99.9% | 1,443 |
| 336 | 86.1 to 100% | 1,491 |

The table was measured without the decay. With it, the two orders that have a weekly MA term cover 94.5% of 40 feeders: 87 to 99% of one over 48 steps, and 89 to 98% over 336.
That spread is the sampling error of a feeder's 17 origins, since the errors of one forecast are correlated.
Step 1 covers 94 to 96% over all times of the week, and 93 to 94% where such a term repeats the jump between two feeders.
99% intervals of 48 steps cover about 98.5%. For the first few hundred readings of a feeder, intervals still reflect the change of scale.
