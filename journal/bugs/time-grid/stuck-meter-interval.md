# A stuck meter gave intervals of width 0, or NaN

Case `analyst_stuck_meter_interval.py`, found by a model that tested the analyst's functions.

**Symptom.** After 400 equal readings, a 95% interval was 7e-12 wide. After 1,200 zeros, its bounds were NaN.

**Cause.** The guard against a window without errors tested for exact zeros, which rounding errors and a decaying MA term are not.

**Fix.** If the mean squared error of the window's last eighth is below 1e-12 of the pooled variance, at any step, the intervals are the pooled ones.
Testing only the steps that decide the significance was not enough: a pure MA order forecasts zeros exactly after q steps, which left a width of 7e-19.

**Second fix.** A model that tested the first saw a half-width of 2 for `(1,0,0)(0,1,1)[48]` after 1,000 stuck readings. A mean or a seasonal MA term
leaves errors far above 1e-12, and so do five readings after the meter's repair. Intervals were down to 5e-5 of the pooled width.
`ResidualWindow` now looks at the readings: after 128 equal ones, and a season of the order, further ones count as missing. That is half of the shortest window.
Solar nights of half hours stay in it. With minutes, 95% intervals of `(2,0,1)` over 47 steps went from 87.7 to 93.3% coverage.

**Test.** `FittedRowsTest.stuckMeterKeepsAUsableInterval`, and `RecentVarianceTest.stuckReadingsDoNotNarrowTheIntervals`, whose four orders failed before the second fix.

**Cost.** None. Stored models keep their intervals.
