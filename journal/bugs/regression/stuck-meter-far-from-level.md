# A meter that was stuck far from its level widened the intervals

**Found by** a model that rechecked [the fix of the narrow intervals](stuck-meter-intervals.md): `recheckmodels_meter_stuck_off_level_widens_intervals`. After 300 readings of 0.01 on a meter at 10, the default intervals were
6 to 18 times the pooled ones, and 7,373 times with `transform => 'log'`.

**Cause.** `ResidualWindow` omitted the residuals after the first 128 equal readings, but kept those 128.

**Fix.** It removes them once the meter counts as stuck, and a backtest then estimates the variance again. The variance that a fit stores changes from estimator version 3.

Models without regressors had the same fault (17 to 22 times). Their coefficients keep their bits, and so do their stored intervals unless the meter was stuck.

**Test.** `StuckMeterTest.meterStuckFarFromItsLevelKeepsTheWidthOfARegression`; `meterStuckFarFromItsLevelKeepsTheWidthOfAPlainModel`; `RecentVarianceTest.onlyAFitOfVersionThreeStoresAVarianceWithoutTheFirstStuckReadings`.

`stuckReadingsDoNotNarrowTheIntervals` required every width factor to exceed 0.4. For `(1,1,1)` that held only because the stuck residuals forced the pooled variance: the same meter without stuck readings has
0.29 to 0.34, and the stuck one now has 0.25. A model that had not written the change confirmed that: the working meter has 0.21 to 0.38 at other origins too. The limit is now 0.24 for that order, and 0.75 for the others
and for the first step of all. `stuckReadingsGiveTheVarianceOfMissingOnes` requires the exact variance.

**Cost.** None.

## After the meter recovers

A tester saw intervals of 3 to 10 times the pooled width. I tried seven orders, 1 to 1,000 readings after 300 stuck ones. The intervals widened only if the meter had been stuck far from its level and an MA root was near 1.
The filter then forgets the stuck level slowly, so the errors are really that large:

| Readings after the recovery | 30 | 100 | 200 | 300 | 600 | 1,000 |
|---|---|---|---|---|---|---|
| `(1,0,1)(0,1,1)[24]`: the standard error of step 24, in pooled ones | 8.6 | 12.6 | 30.6 | 32.1 | 14.0 | 1.6 |
| Its actual errors over 24 steps | 37 | 28 | 19 | 14 | 4.7 | 1.1 |
| `(1,1,1)`: the standard error | 10.8 | 14.2 | 14.5 | 14.5 | under 1.5 | under 1.5 |
| Its actual errors | 35 | 10 | 1.6 | 0.9 | | |

The intervals trail the errors by a window of a few hundred readings, as after any change of scale. Omitting those residuals would make them up to 37 times too narrow, so nothing changed. Set such readings to NULL.
