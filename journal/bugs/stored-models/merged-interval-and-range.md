# The model of a merged series lost its interval, its range and its series

**Found by** two models that tested 0.6.0.

| Case | It showed | Cause |
|---|---|---|
| `analyst_pooled_model_changes_its_interval` | A model of 30 minutes forecast a new meter in steps of 15 | The fit's grid is that of the positions, so each series inferred its whole grid |
| `merged_diagnostics_read_later_rows` | An append moved Ljung-Box from 10.9 to 1325, and no backtest found rows | The fit stored a position as its last key, so its range had no end |
| `merged_consecutive_reports_interval_one` | `time_interval` was `1` for timestamps | Without an interval of the series, the positions' step was shown |

**Fix.** A series takes the stored `time_interval`, which fits of 0.6.0 have too, and infers only its phase. Passing it as a declared interval was not enough: that rounds the phase of a meter that is always 3 seconds late,
which would change its forecast times, and it refuses rows with advice that the call cannot take.

`SeriesSpan` has each series' calendar and last time, and the fit stores the last time of all and the number of series. Ordinals are never reused or reordered, so that number is the selection.
The ends of single series would take megabytes of the catalog for each fit. An append to a series that ended early therefore lies in the range, as it does with `time_to`, and the diagnostics warn of it. They
also warn for a fit that has no stored end.

**Test.** `StoredModelTest`: the three tests of merged models, and `consecutiveRowsReportTheIntervalThatTheirSeriesShare`.

**Cost.** A stored fit has one more field from cluster version 3, and the coordinator keeps 16 more bytes for each described series. `arima_forecast_each(fit_id => ...)` needs `from_newest_rows` to continue an append, as every other forecast does.
