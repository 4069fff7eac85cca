# Suspected errors of the estimator, against an exact maximum and R

## Problem

Release 0.6.0 listed four suspected faults that the sequential fit cannot show, since it shares the estimator's path. `SurveyOracle` works in doubles, so its differences are noise next to a unit root.

## Method

I wrote a separate Kalman filter in double-double arithmetic, for the conditional start and short gaps. It took up to three Newton steps from each fit, by central differences of 1e-11, and held a mean that was at its bound. Fits with a root at its
bound were not compared. The program is not in the repository. Its first version differenced the logarithm of the sum of squares, whose fourth derivative made right standard errors look 12 times too large.

| Order | Series, with 10 gaps | Compared | Largest error of a coefficient | Of a standard error |
|---|---|---|---|---|
| `(2,0,1)` | Integrated, 16,500 rows | 99 | 9.3e-8 | 3e-6 |
| `(2,0,1)` | Twice integrated | 12 | 6e-8 | 4e-6 |
| `(2,0,1)` with a regressor | Integrated | 29 | 7e-8 | 2e-6 |
| `(1,0,1)(1,0,0)[12]` | Integrated | 30 | 1.1e-7 | 2e-6 |
| `(1,0,1)(1,0,0)[12]` | Twice integrated | 20 | **1.8e-5**, and 2.5e-8 after [a fix](bugs/estimator/noisy-gradient-at-mean-bound.md#against-an-exact-maximum) | 9e-4 |
| `(1,0,1)(1,0,0)[48]` with a regressor | Twice integrated, 20,000 rows | 12 | **9 did not converge.** After [a fix](bugs/estimator/regression-on-trend.md), one has 1.1e-5 and the others 1.2e-7 | 2e-4 |
| `(3,0,2)` with a regressor | The survey's `TREND`, complete | 109 | 8.2e-8, in at most 858 passes. One on a ridge of canceling roots has 1.5e-4, which is 0.001 standard errors | 2e-4 |
| `(2,0,1)` with a regressor | The same kind, with gaps | 34 | 1.1e-7 | 3e-4 |
| `(1,1,1)(0,1,1)[12]` | The survey's `LEVEL_SHIFTS`, 3,000 rows | 53 | 8.9e-8 | 4e-5 |
| The same | 12,000 rows with 60 gaps | 75 | 9.4e-8 | 2e-4 |
| `(1,1,1)(0,1,1)[4]` | The same kind, 2,600 rows | 170 | 9.8e-8 | 3e-4 |
| `(0,0,0)(0,1,1)[12]`, which has no check of symmetry | The same kind, 5,000 rows with 30 gaps | 100 | 9.8e-8 | 5e-7 |

The standard errors that were once 9% off with canceling roots did not recur.

## The limit of the compensated filter

A noisy ridge continues in the compensated row filter only if one evaluation takes about a second. The limit assumed that every row updates the whole covariance, but only those after a missing reading do.
With a period of 48, such a row took 96 µs on a loaded machine, and any other 12 µs. From estimator version 3 the estimate counts both, so that period is covered up to about 90,000 rows with 30 missing readings, instead of 14,000.

I fitted each series twice, once scaled by 3, and compared the coefficients:

| Series, with 10 gaps | Order, with `(1,0,0)[48]` | Difference in doubles | Compensated | Processor time of a fit |
|---|---|---|---|---|
| A counter, 20,000 rows | `(1,0,1)` | 9e-10 | 9e-10 | From 0.6 to 4 s |
| A counter, 90,000 rows | `(1,0,1)` | 1.6e-6 | 2e-11 | From 3 to 16 s |
| The same | `(2,0,1)` | 4e-7 | 6e-11 | From 2 to 28 s |
| Twice integrated, 150,000 rows | `(1,0,1)` | 9e-5 | 3e-10 | From 3 to 113 s, so the limit stays below it |

On the counter, `(2,0,2)(1,0,1)[48]` took 58 s instead of 9 and still differed by 6e-6. Under both limits, a seasonal coefficient of 0.0025 in `(1,0,1)(0,0,1)[48]` differed by 9e-7. I did not find out why.

## Local minima

I fitted 480 plain orders up to `(4,1,3)` to 96 of the survey's series, of 4,200 to 12,200 rows, and ran R's `arima(method = "CSS")` on each. R ended at a stationary and invertible model in 429.

| Difference of the log-likelihoods | R is higher | R is lower |
|---|---|---|
| Over 1 | 6, by at most 9.2 | 85 |
| Over 10 | 0 | 39 |

The [losses of the spectral starts](spectral-starts.md) are too rare for so few fits. I did not change the starting rule: the exact exploration loses as often as it wins, takes two to six times as long, and would change the bits of complete series.

## Bits and time of the fixes

72 fits of the survey's dirty series at estimator version 2, with six orders and up to 140,000 rows, kept their bits and pass counts. Twelve regressions of 200 to 300,000 rows at version 3 took no more passes than before, and
0.8 to 1.2 times the processor time, on a loaded machine.
