# A meter that was stuck far from its level widened the intervals

**Found by** a model that rechecked [the fix of the narrow intervals](stuck-meter-intervals.md): `recheckmodels_meter_stuck_off_level_widens_intervals`. After 300 readings of 0.01 on a meter at 10, the default intervals were
6 to 18 times the pooled ones, and 7,373 times with `transform => 'log'`.

**Cause.** `ResidualWindow` omitted the residuals after the first 128 equal readings, but kept those 128.

**Fix.** With regressors or Fourier terms, it removes them once the meter counts as stuck, and a backtest then estimates the variance again. The variance that a fit stores changes from estimator version 3.

**Open.** Models without regressors have the same fault (17 to 22 times). The same change would alter the stored intervals of complete series, which must keep their bits.

**Test.** `StuckMeterTest.meterStuckFarFromItsLevelKeepsTheWidthOfARegression`; `meterStuckFarFromItsLevelKeepsTheWidthOfAPlainModel` is expected to fail.

**Cost.** None.
