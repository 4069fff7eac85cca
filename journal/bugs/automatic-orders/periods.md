# `'auto'` missed the calendar's periods, and invented others

**Found by** two models that tested 0.6.0.

| Case | It showed | Cause |
|---|---|---|
| `merged_auto_ignores_calendar` | Concatenated half hours got no season | The selector read the grid of the positions |
| `merged_auto_pool_invents_period` | Six series of 140 days got the period 396 | That, and lagged products across the 256 filled rows between two series |
| `reports_auto_invents_period` | Random spikes got the period 126 | The threshold of a detected period assumes normal errors |

**Fix,** from estimator version 3.

- A merged plan has the calendar that its series share.
- With long gaps, `ScreenedSeries` computes every statistic of the choice within the segments, and the longest one bounds the periods and the lags. The calendar's periods are tested on rows that are filled for
  them, since a gap of 300 readings ends a segment only for a short season. The `DifferencedSeries` of the starts would not do: its products still pair rows on both sides of a gap.
- A short series keeps the calendar's periods, as the page says. Any other detected period must also exceed the chance gain times the variance inflation of its autocorrelations, which the lagged products of the squares give.

At first that second test let the period compete with six plain coefficients, like the first. That lost the true periods of R's `nottem` and `JohnsonJohnson` on integer times. With two coefficients, one of 240 choices on
R's complete series changes: `lynx` without its last 18 years loses the period 19. With a long gap in their middle and integer times, `nottem`, `JohnsonJohnson` and the first column of `Seatbelts` lose their period, which they had
in 0.6.0. At estimator version 2, all choices are unchanged. R's package `forecast` was not installed, so the accuracy against `auto.arima` was not measured again.

**Test.** `AutomaticPeriodsTest.mergedSeriesGetThePeriodOfTheirCalendar`; `OrderSelectorTest.longGapsGiveNoPeriod` and `chanceDistancesOfSpikesAreNoPeriod`.

**Cost.** With long gaps, the driver reads up to 2^20 rows for each differencing instead of a summary, so a longer series is chosen on a sample. A detected period reads as many once, and is screened twice.
