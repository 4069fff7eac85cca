# The manual's nightly job stored no forecast if one series failed

A tester of the clients ran the job on meters of which one had no model. `CREATE TEMPORARY TABLE tonight AS SELECT * FROM arima_forecast_each(...)` failed with `23502`, although the manual says that the other series go on.

**Cause.** The first timestamp of a new table is its time column, which is never NULL, and an error row has no time. Every feeder of the sample has a model, so the test of the examples never met such a row.

**Fix.** The job creates a table without a time column, and the manual's other INSERT filters the error rows. The error of any CREATE TABLE AS now names the time column as the cause, with the remedy.
Another default was rejected: the same call with `WHERE error IS NULL` must keep its time column, or the stored forecasts could be neither indexed nor fitted.

**Cost.** A copy of the earlier job still fails until it is edited.

Test: `FitEachTest.nightlyJobOfTheManualKeepsTheForecastsBesideAFailedSeries`, which reads the statement from the manual.

## Other series that failed all forecasts

The same tester found two more. Both now give an error row, and the other series go on.

| Series | Cause | Test |
|---|---|---|
| Its rows in a keyed `future_table` have a refused grid | Only a missing value was caught. The refusal of a table that all series share still fails the call | `RegressionEachTest.refusedTimesOfAFutureTableFailOnlyTheirSeries` |
| Its forecast ends after the year 9999, or beyond an `integer` | The times were converted only with the rows. The last one is now checked first, which costs one more conversion for each series | `SeriesStreamTest.forecastBeyondTheLastTimeFailsOnlyItsSeries` |
