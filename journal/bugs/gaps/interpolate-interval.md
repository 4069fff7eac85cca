# Stored intervals were too wide after interpolation

Case `analyst_interpolate_interval.py`, found by a model that tested the analyst's functions.

**Symptom.** With `on_gap => 'interpolate'` and 40% missing, `std_error` was 1.29 times that of `from_newest_rows`.

**Cause.** The fit measured the recent errors against the variance that the interpolated rows dilute, and the forecast applied the ratio to the undiluted one.

**Fix.** Both use `FitResult.toForecastModel`.

**Test.** `FittedRowsTest.interpolatedRowsDoNotWidenStoredIntervals`.

**Cost.** None. Stored models keep their ratios.
