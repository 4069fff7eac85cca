# A nested fit's current table was reported as replaced

Case: `nested_fit_on_recreated_table`. Found by a model testing the fix in `bug-function-snapshot.md`.

Another session dropped and recreated a table between a statement's snapshot and its nested `arima_fit`. The fit read the new table, but its correlogram failed and its forecast warned
of a replaced table. `StatementScope.getTablesForFit` took a later snapshot only if both tables had the same id.

It now also does so if the snapshot's table has a lower id, since ids increase in commit order. A table that the session's transaction has created has no id yet and keeps the statement's snapshot.

Tests: `nestedFitIsAnalyzedOnATableRecreatedAfterTheSnapshot` and `forecastWarnsOfATableRecreatedInItsOwnTransaction` in `StatementSnapshotTest`.

Open: the analysis still fails if the snapshot has no table of that name, and another session creates it before the fit (`nestedFitIsAnalyzedOnATableAbsentFromTheSnapshot`, expected to fail).
No fix was tried. One must distinguish that table from one that the session's own transaction has dropped, for example by the snapshot's last table id, which `ReadView` does not expose.
