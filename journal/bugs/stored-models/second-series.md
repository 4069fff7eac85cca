# A second id made the fit of a table's only series unusable

**Found by** a model that tested 0.6.0 (`merged_second_series_breaks_stored_fit`). After a rolled-back row of another meter, forecasts from the newest rows, backtests and diagnostics failed with `22023` for good.

**Cause.** The fit names no series, and each later call counted the ids of the current dictionary, which never shrinks.

**Fix.** Such a fit completes only on a dictionary of one id, so its series has ordinal 0. `SeriesSelection.resolveOnlySeries` gives it to the analyses, the warnings and the reader of regressors, which
repairs the stored fits too. A new search or `arima_acf` on a table with several ids looks for rows of a second one, and without any stores the only id as the default of `series_ids`.

**Test.** `StoredModelTest.modelOfTheOnlySeriesIgnoresLaterSeries` and `idsWithoutRowsDoNotCountAsSeries`.

**Cost.** Two scans of one row, for a call that was refused before.
