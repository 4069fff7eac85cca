# A forecast from the newest rows refused the rows of its own fit

**Found by** a model that tested 0.6.0: `numerics_newest_rows_forecast_refused`, with 36 months and `(1,0,0)(1,1,1)[12]` under `'ml'`.

**Cause.** `ForecastOrigin` required the readings that the recurrence of a conditional sum of squares needs, which include the longest MA lag. A likelihood fit needs fewer.

**Fix.** It requires what every fit has, one reading after the lag rows. The Kalman filter takes a series that is too short for the recurrence. Backtests share the method.

**Test.** `ModelFunctionsTest.forecastsFromTheNewestRowsOfAShortSeries`.

**Cost.** None.
