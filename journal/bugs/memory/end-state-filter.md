# The filter at the end of a fit was outside the memory budget

Case: `stress_end_state_filter_exhausts_heap`. Found by a model testing the system under load.

**How it showed.** A search of 32 orders with a period of 2,016, on a series with a recent outage of six days, ended the leader with
`OutOfMemoryError`, and then the next leaders.

**Cause.** `Forecaster.computeEndState` ran a Kalman filter whose covariance takes up to 32 MiB, for 32 fits at once, with no reservation.

**Fix.** It runs as a step with the estimate that forecasts use. The preloader calls the same method.

**Test.** `FitMemoryTest.filtersAfterARecentOutageFinish`.

**Cost.** On a small heap these filters run a few at a time.
