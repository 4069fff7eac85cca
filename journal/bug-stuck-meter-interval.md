# A stuck meter gave intervals of width 0, or NaN

Case `analyst_stuck_meter_interval.py`, found by a model that tested the analyst's functions.

**Symptom.** After 400 equal readings, a 95% interval was 7e-12 wide. After 1,200 zeros, its bounds were NaN.

**Cause.** The guard against a window without errors tested for exact zeros, which rounding errors and a decaying MA term are not.

**Fix.** If the mean squared error of the window's last eighth is below 1e-12 of the pooled variance, at any step, the intervals are the pooled ones.
Testing only the steps that decide the significance was not enough: a pure MA order forecasts zeros exactly after q steps, which left a width of 7e-19.

**Test.** `FittedRowsTest.stuckMeterKeepsAUsableInterval`.

**Cost.** None. Stored models keep their intervals.
