# The gaps of a few long series among many ended a coordinator

Found by a model that tested 0.6.0 (`stress_gaps_of_skewed_table_kill_coordinator`).

**Cause.** A task's size followed the mean series, and its gaps counted as no bytes. Residuals had the same mistake, and the reservation was capped to fit.

**Fix.** A request bounds the gaps, estimates or residuals of its response. The worker replaces a result that does not fit with its size, and the coordinator reserves that and asks again.

**Tests.** `BatchWindowTest.largeResultsAreReservedBeforeTheyAreComputed`, `SeriesBatchesTest.workerOmitsTheResultsThatExceedItsResponse`, and `SeriesStreamTest` for the rows.

**Cost.** Such a series is computed twice. A worker of 0.6.0 ignores the bound. A series whose result exceeds a share fails the statement with `54000`.
