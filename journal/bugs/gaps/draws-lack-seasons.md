# Draws that reached too few seasons multiplied a seasonal fit's variance

**What remains is a stated limit of `'draw'`. The default is now [the likelihood](../../likelihood-on-chunks.md).**

Found by models that tested the draws beside jumps and of slow MA roots. A cell has the largest mean shift of a coefficient in standard errors, and the variance ratio to the complete series.

## Between two level shifts

**Symptom.** With both jumps of a temporary shift in gaps, `(1,0,0)(0,1,0)[336]` had up to three times the complete series' variance.

**Cause.** Each side of a level shift gets its own autoregression. A segment of under three seasons got no seasonal lag, so its draws lacked the seasonal shape.

**Fix.** Such a segment is drawn around a `SeasonalProfile` of up to eight seasons of its window's longest segment. The profile must remove a quarter of the segment's steps, which that of a much larger or smaller feeder does not.

| 10,000 rows with an irregular weekly shape | Before | After |
|---|---|---|
| A shift of 1,000 rows, its jumps in gaps of 49, and 5% missing singly | -9.6, 3.03 | 0.1, 0.98 |
| A shift of 400 rows, its jumps in gaps of 120 | -7.2, 2.46 | 0.0, 0.99 |
| A shift of 400 rows, and 8% missing singly | -3.7, 1.77 | 0.0, 1.01 |

The last column includes [the test of two jumps together](jump-after-stray-readings.md#two-jumps-in-one-window), before that was limited to short gaps.

**Test.** `GapRobustnessTest.segmentBetweenTwoShiftsKeepsItsSeasonalShape`.

**Cost.** Two copies of such a segment, and one of the longest.

## Short series

**Symptom.** With 10% missing, a seasonal fit of about three seasons was off by up to 11 standard errors, with 2 to 10 times the variance. At periods up to 48, so was one of six seasons.

**Cause.** A window has one lag for each eight readings, reaching over a third of them at most. It took the first lags, so none reached the season.

**Fix.** `redrawWithSparseLags` draws such a window again with two to seven lags from 0 and from the season. Those draws stay if their model has the lower AIC, and they lower its residuals by more than the missing share.

| Series, with 10% missing singly | Before | After |
|---|---|---|
| Three weeks of vic_elec, `(2,0,0)(0,1,0)[336]` | -7.1, 1.85 | 0.2, 0.98 |
| `(0,0,1)(0,1,0)[336]`, three seasons | -11.0, 10.4 | 0.0, 1.00 |
| `(0,0,1)(0,1,0)[12]`, six seasons | -3.6, 8.8 | -0.4, 1.02 |

**Failed attempts.** Always keeping those draws made 20 of 147 families of short series worse, mostly sums of sines, which the first lags predict better. The AIC alone left 9.

**Tests.** `GapSamplerTest.gapsDoNotBiasASeriesOfThreeSeasons` and `gapsDoNotBiasASeriesOfFewSeasons`.

**Cost.** Such a window is drawn twice.

**Limit.** With two seasons or fewer, or about 20 rows after the first season, the variance can still be 1.1 to 3 times too large. Some rows then have no equation in either direction of time. With under 12 readings
beyond one season, nothing changed. `gapsDoNotBiasASeriesOfUnderTwoSeasons` is expected to fail.

## Slow seasonal MA factors

**Cause.** The lags reach back three seasons at period 336, and one from period 513. A seasonal MA coefficient of -0.9 averages over about twenty.

**Fix.** From period 171, a segment of twelve seasons with 2% missing is drawn again around its own `SeasonalProfile`, if that lowers the AIC. Gaps of up to 64 readings take those draws.

| `(1,0,0)(0,1,1)`, 30,000 rows with 10% missing singly | Before | After |
|---|---|---|
| Period 336, -0.9 | 2.6, 1.01 | -0.2, 1.01 |
| Period 336, -0.8 | 2.4, 1.01 | 0.5, 1.01 |
| Period 1,440, -0.8 | 3.3, 1.03 | -0.8, 1.02 |
| Period 1,440, -0.6 | 5.8, 1.02 | 1.5, 1.02 |
| Period 1,440, -0.3 | 4.8, 0.99 | 3.0, 1.00 |

**Failed attempt.** Taking those draws in all gaps also helped solar output with runs of 150. But where two gaps of 120 hid an undetected shift, the variance ratio fell from 0.52 to 0.37.

**Test.** `GapSamplerTest.gapsDoNotBiasASlowSeasonalMaFactor`.

**Cost.** Two more fits for each such segment, and twice the draws if the profile wins.

**Limit.** The last two rows, which neither one season nor a fixed profile describes, and longer gaps. `gapsDoNotBiasAWeakSeasonalMaFactorOfAVeryLongPeriod` is expected to fail.
