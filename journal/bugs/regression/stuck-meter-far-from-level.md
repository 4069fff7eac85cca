# A meter that was stuck far from its level widened the intervals

**Found by** a model that rechecked [the fix of the narrow intervals](stuck-meter-intervals.md): `recheckmodels_meter_stuck_off_level_widens_intervals`. After 300 readings of 0.01 on a meter at 10, the default intervals were
6 to 18 times the pooled ones, and 7,373 times with `transform => 'log'`.

**Cause.** `ResidualWindow` omitted the residuals after the first 128 equal readings, but kept those 128.

**Fix.** It removes them once the meter counts as stuck, and a backtest then estimates the variance again. The variance that a fit stores changes from estimator version 3.

Models without regressors had the same fault (17 to 22 times). Their coefficients keep their bits, and so do their stored intervals unless the meter was stuck.

**Test.** `StuckMeterTest.meterStuckFarFromItsLevelKeepsTheWidthOfARegression`; `meterStuckFarFromItsLevelKeepsTheWidthOfAPlainModel`; `RecentVarianceTest.onlyAFitOfVersionThreeStoresAVarianceWithoutTheFirstStuckReadings`.

`stuckReadingsDoNotNarrowTheIntervals` required every width factor to exceed 0.4. For `(1,1,1)` that held only because the stuck residuals forced the pooled variance: the same meter without stuck readings has
0.29 to 0.34, and the stuck one now has 0.25. That order must now keep three quarters of the working meter's factor, which must exceed 0.28. The other orders keep the limit.

**Cost.** None.
