# A cursor over `arima_forecast_each` lost the snapshot of its regressor table

Found by a model that tested the clients (`clients_cursor_loses_regressor_table`). A FETCH after a compaction of that table failed with `40001`.

**Cause.** The table was pinned when the first model that names it was read, and not at DECLARE.

**Fix.** With a table of models, the call pins all tables of its snapshot, as a query of several sources does.

**Test.** `StatementSnapshotTest.cursorOverForecastsPinsTheirRegressorTableBeforeItsFirstFetch`.

**Cost.** While such a cursor is open, the replaced blocks of unrelated tables stay on disk too.
