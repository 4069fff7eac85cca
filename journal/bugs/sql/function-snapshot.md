# A function read newer rows than its statement

Case: `function_ignores_statement_snapshot`. Found by a model testing SQL beside a concurrent writer.

A forecast from the newest rows started several steps after the `max(ts)` of its own statement, and `arima_gaps` reported a gap at a time that a join found in the table.
Scans read the statement's snapshot, but the leader ran each analysis on the version that was current when the call arrived.

An `AnalysisRequest` now carries the manifest of the statement's snapshot, whose blocks the calling coordinator pins as for a scan. That covers forecasts, backtests, residuals,
correlograms and gaps. If those blocks are already deleted, the call fails with 40001. A search still reads the rows as of its submission, as promised.

Tests: `forecastContinuesTheRowsOfItsStatement` and `gapsOmitRowsThatAreDeletedDuringTheStatement` in `StatementSnapshotTest`.

A model testing the fix found that `madlib.arima_train` failed during appends (`madlib_train_fails_during_appends`), since its fit is newer than the statement's snapshot. Its residuals
now come from a snapshot after the submission. A call also failed if its table was dropped or truncated after the snapshot (`function_snapshot_not_retained`).
Tests: `madlibTrainsWhileRowsAreAppended` and `analysisReadsASnapshotWhoseTableIsDropped`.

The same model found that, during appends, a forecast from the newest rows of a nested `arima_fit` started inside the fitted rows in 5 of 20 runs, and that `arima_residuals` lacked a fitted row
in 4 of 20. The cause was again a fit that is newer than the statement's snapshot. `StatementScope.getTablesForFit` now gives the calls on such a fit, and the forecast's warnings, one later
snapshot for each search. Tables in `FROM` keep the statement's. Fitting the statement's snapshot instead was not tried, since the catalog pins a search's rows at its submission.
Tests: `forecastOfANestedFitStartsAfterTheFittedRows` and `residualsOfANestedFitCoverTheFittedRows`.

Cost: each analysis sends the table's manifest, so all coordinators need this release. A statement with a call and any other source pins all tables, since it learns a call's table only
when that runs. Refusing a changed table with 40001 was rejected, since a table under steady writes could then never be analyzed.
