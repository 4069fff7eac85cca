# Automatic orders

## Problem

An analyst had to know the periods and the differencing, and a nightly job on many series had to use one list for all. The goals were the held-out error of R's `auto.arima` on short
series, that of the hand-picked `(2,0,1)(1,0,1)[48](0,1,1)[336]` on load, and a choice that costs little beside twelve fits on 3e9 rows.

## Where the choice runs

| Option | Why not |
|---|---|
| An analysis before the submission | The choice and the fits could read different snapshots, and `arima_submit` would block |
| A catalog record of its own | One more commit, and a second task for a short series |
| **With the outcomes** | Chosen |

The search reserves twelve fit ids. Each outcome of the driver that chose carries the list, and the first that is committed writes it into the definition. From then on the search is an ordinary one, also for a
replay. An outcome with another list becomes a failure, so no model is ever stored under a wrong order. The choice reads the reference chunks, since its optimizer stops at 1e-5 and near ties are common.

## Screening

Two periods give 26 x 6 x 6 orders for each of up to seven differencings, and one exact seasonal fit of vic_elec takes about a second. So each factor is fitted alone, by Whittle's method on the spectrum of the
others' residuals, decimated to at most 1,024 lags. That is 38 small fits for a differencing. The spectrum is the transform of the summary's lagged products, with both ends of the series tapered.

## Periods

A period must lower the one-step score by 0.01. I first tested periods on the first level of the summary, and demanded 0.1 of a second one that the calendar did not give. With integer times, that missed the week of four of six load series:

| Gain of the week | vic_elec | taylor | AEP | Great Britain | Ontario | Generated feeders |
|---|---|---|---|---|---|---|
| 1,024 lags | 0.040 | 0.174 | 0.175 | 0.012 | 0.090 | -0.005 |
| **16,384 lags** | 0.287 | 0.343 | 0.268 | 0.102 | 0.114 | 0.036 |

So the first level now only excludes a season, which keeps the second level from plain series. Of ten series with one season, one gets a needless second period: a fixed pattern of 7 rows, 30 times the noise, gains 0.047 at 343.
On R's short series, integer times instead of months raise the error by about 1%.

## The score

Rank 1 of the twelve; MAPE a day / a week ahead:

| Steps in the score | vic_elec, fitted on 2012 | On 2012 and 2013 | AEP | Great Britain | Ontario |
|---|---|---|---|---|---|
| One | 5.21 / 6.99 | 4.74 / 5.93 | 3.99 / 6.23 | 4.96 / 6.94 | 7.48 / 11.16 |
| **A day, equally weighted** | 4.51 / 6.04 | 4.44 / 6.01 | 4.11 / 6.22 | 4.88 / 7.13 | 7.43 / 11.14 |
| A week, weighted by 1 / step | 4.60 / 6.25 | 4.56 / 5.73 | 4.11 / 6.22 | 4.71 / 6.97 | 7.43 / 11.14 |
| A week, equally weighted | 4.55 / 6.25 | 4.54 / 5.86 | 4.11 / 6.22 | | 7.43 / 11.14 |
| The hand-picked order | 4.63 / 6.29 | 4.53 / 5.72 | 4.34 / 6.36 | 5.29 / 7.34 | 7.62 / 10.85 |

On vic_elec, plain factors whose one-step variances differ by 0.3% differ by 5% a day ahead, and the larger are worse. The chosen row is the best in the first column, but I had seen the second too.
It misses the hand-picked order a week ahead in 2014. `rank` stays the one-step criterion, without the cap of the penalty, so that the search equals an ordinary one.

## Cost of the chosen orders

With regressors, that rule chose orders up to `(2,0,4)(2,0,1)[48](2,0,1)[336]`. Their errors differed by under 0.05, but each MA term adds a nested order to a fit by likelihood, and the joint search took 14,322 passes.

| Long seasonal series; MAPE a day ahead | vic_elec on 2012 | On 2012 and 2013 | taylor | AEP | Great Britain | Ontario |
|---|---|---|---|---|---|---|
| `q` up to 5, a coefficient gains 0.044% | 4.51 | 4.44 | 1.04 | 4.11 | 4.88 | 7.43 |
| `q` up to 2 | 4.61 | 4.44 | 1.06 | 4.13 | 4.71 | 7.43 |
| **`q` up to 2, and 0.2%** | 4.51 | 4.44 | 1.06 | 4.13 | 4.71 | 7.43 |
| `q` up to 1, and 0.2% | 4.51 | 4.44 | 1.06 | 4.14 | 5.13 | 7.30 |
| `q` up to 2, and 0.5% | 4.51 | 4.53 | 1.06 | 4.13 | 4.71 | 7.43 |

## vic_elec with regressors

The model is on the logarithm, with `fourier => '48:12; 336:27; 17531.64:3'` in Melbourne's zone, and 72 columns that were fixed before any fit. `h(k)` stands for products with the first `k` harmonics of the day.

| Columns | Count |
|---|---|
| Degrees above 18 and below 16 of the observed temperature and of its mean over 6 hours, each also with `h(2)` | 20 |
| The same of its means over 24 and 72 hours, and the degrees above 26 of all four | 8 |
| A holiday on a workday, also with `h(4)`; a workday from 24 December to 4 January, also with `h(1)` | 12 |
| The sine and the cosine of the year, with `h(8)` | 32 |

| Fitted on 2012 and 2013; MAPE in 2014 of rank 1, a day / a week ahead | Least squares first | Joint |
|---|---|---|
| The larger orders | 2.43 / 2.82 | 2.62 / 3.28 |
| **The present rule** | 2.44 / 2.83 | 2.71 / 3.42 |

## Short series

Error over `auto.arima`'s, on 477 cases of R's packages datasets, forecast, tseries and MASS. The standard error is 0.012 to 0.016. The first four rows rank exact fits of a whole grid.

| Rule | Ratio |
|---|---|
| All differencings compete | 1.033 |
| The same with drifts | 1.012 |
| KPSS and a seasonal autocorrelation above 0.3 | 1.039 |
| The same with drifts | 0.992 |
| Screening, by the rules of long series without drifts | 1.021 |
| Screening with those tests and drifts, scored over a season | 1.006 |
| The same, scored on one step | 0.988 |
| The same with `P` up to 1 / with `p + q` up to 3 | 1.001 / 1.012 |
| **One step, and the score decides the second difference** | 0.985 |

The drift matters most: without it, the Nelson-Plosser series had three times R's error. The orders of a search share `include_mean`, so the choice sets its default.

Wrong guesses:

- I expected one rule for all lengths. A one-step gain missed the season of `ldeaths`, which an ARMA(2,1) imitates, so short series keep the calendar's periods.
- Periods were first tested on first differences alone. A twice-integrated series then got the period 2.
- A drift under the weekly difference was significant on eight weeks of taylor, and raised the errors from 1.04 / 2.14 to 1.16 / 2.67.
- Exact likelihood instead of CSS did not close the gap of 5% on the seasonal series of datasets. The lung deaths and the sunspots have the largest ratios.

## Time of the choice

CPU time of a warm search of 3e7 generated ARIMA(2,1,1) rows on two workers, as the range of three alternating rounds of eight searches on a loaded machine. Each of the twelve fits takes one pass.

| Orders | Coordinator | Workers |
|---|---|---|
| `'auto'` | 365 to 447 ms | 346 to 412 ms |
| `(0..3,1,0..2)` | 180 to 237 ms | 216 to 278 ms |
