# A function read newer rows than its statement

Case: `function_ignores_statement_snapshot`. Found by a model testing SQL beside a concurrent writer.

A forecast from the newest rows started several steps after the `max(ts)` of its own statement, and `arima_gaps` reported a gap at a time that a join found in the table.
Scans read the statement's snapshot, but the leader ran each analysis on the version that was current when the call arrived.

An `AnalysisRequest` now carries the manifest of the statement's snapshot, whose blocks the calling coordinator pins as for a scan. That covers forecasts, backtests, residuals,
correlograms and gaps. If those blocks are already deleted, the call fails with 40001. A search still reads the rows as of its submission, as promised.

Tests: `forecastContinuesTheRowsOfItsStatement` and `gapsOmitRowsThatAreDeletedDuringTheStatement` in `StatementSnapshotTest`.

Cost: each analysis sends the table's manifest, so all coordinators need this release. A statement with several calls pins all tables, since it learns a later call's table only
after the earlier calls have run. Refusing a changed table with 40001 was rejected, since a table under steady writes could then never be analyzed.
