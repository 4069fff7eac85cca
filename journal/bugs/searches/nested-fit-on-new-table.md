# A nested fit's current table was reported as replaced

Case: `nested_fit_on_recreated_table`. Found by a model testing the fix in `journal/bugs/sql/function-snapshot.md`.

Another session dropped and recreated a table between a statement's snapshot and its nested `arima_fit`. The fit read the new table, but its correlogram failed and its forecast warned
of a replaced table. `StatementScope.getTablesForFit` took a later snapshot only if both tables had the same id.

It now also does so if the snapshot's table has a lower id, since ids increase in commit order. A table that the session's transaction has created has no id yet and keeps the statement's snapshot.

Tests: `nestedFitIsAnalyzedOnATableRecreatedAfterTheSnapshot` and `forecastWarnsOfATableRecreatedInItsOwnTransaction` in `StatementSnapshotTest`.

The analysis still failed with 42P01 if the snapshot had no table of that name, and another session created it before the fit. Release 0.5.1 had analyzed it.
A later snapshot is now taken if the fitted table's id exceeds the snapshot's last table id. That distinguishes it from a table that the session's own transaction has dropped.
Tests: `nestedFitIsAnalyzedOnATableAbsentFromTheSnapshot` and `tableDroppedInItsOwnTransactionKeepsTheSnapshot`.
