# A stuck meter narrowed the intervals of a regression

**Found by** two models that tested 0.6.0 (`analyst_stuck_meter_collapses_regression_intervals`, `numerics_stuck_meter_narrows_regression_intervals`). The default intervals were 0.11 to 0.018 times
the pooled ones.

**Cause.** `ResidualWindow` finds a stuck meter by [equal values](../time-grid/stuck-meter-interval.md). It got the modeled series, which for a regression is the errors. Those move with the regressors.

**Fix.** A `TimedSeries` knows its readings, and the window counts those: after the recurrence, after the Kalman filter and in a backtest. Forecasts from the newest rows and backtests do so at once. The variance
that a fit stores changes its bits, so it needs estimator version 3.

**Test.** `StuckMeterTest`, with and without a gap.

**Cost.** A regression reads its last few thousand rows twice.
