# A stored model could not forecast without workers

Case `history_stored_forecast_needs_workers.py`, found by a model that checked histories of requests.

**Symptom.** If the column ended in a NULL and the workers were down, `arima_forecast` failed with `57P03`.

**Cause.** The warning about those NULLs counts them on the workers.

**Fix.** If the rows are unavailable, the forecast is returned with a warning that has no count.

**Test.** `ForecastWithoutRowsTest`.

**Cost.** The call still waits until the read has failed.
