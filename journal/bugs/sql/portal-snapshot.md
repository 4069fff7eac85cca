# A portal took its snapshot at its first fetch

Cases: `portal_snapshot_at_first_fetch`, `missing_pg_cursors`, `cached_forecast_fails_permanently`. Found by a model testing the clients.

An asyncpg cursor that was opened before a DELETE of its transaction returned no rows, and one that was opened before a savepoint could
return rolled-back rows. A query started at its Execute message, and PostgreSQL starts it at Bind. Bind now takes the snapshot of a
query that reads tables, and Execute calls its functions. The snapshot is held from Bind until the portal is read or closed.
Test: `ProtocolTest.portalReadsTheSnapshotOfItsBind`.

A model testing that fix (`portal_function_snapshot`) saw one statement read a table at Bind and `arima_gaps` at Execute. A query that
calls a function therefore takes its snapshot at Execute, as before. Test: `portalWithAFunctionReadsOneSnapshot`.

It also found that a DELETE after a refused `BEGIN ISOLATION LEVEL SERIALIZABLE` autocommitted, so ROLLBACK could not undo it. That is PostgreSQL's
behaviour too: a standby of version 15 refuses that BEGIN with 0A000 and stays idle. Starting a failed block instead was tried and undone. psycopg2 sends no ROLLBACK after a
failed BEGIN, so a pooled connection kept failing with 25P02 (`refused_begin_fails_pooled_connection`, found by a model testing that change).
Test: `refusedSerializableBeginLeavesTheSessionUsable`.

psycopg 3 reads `pg_cursors` when it closes a cursor that it has not declared, so a streaming `pandas.read_sql` aborted its transaction.
That view now lists the session's cursors. Test: `ProtocolTest.pgCursorsListsTheOpenCursors`.

`SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ` left a failed block, where PostgreSQL is idle. BEGIN now applies its modes first.
Test: `ProtocolTest.failedBeginStartsNoBlock`. In a psycopg pipeline, an error at Sync surfaces as "cannot exit pipeline mode while busy"
with PostgreSQL too.

A prepared forecast whose fit had another time type than before failed without the routine name on which drivers prepare a statement
again. `TimeConverter` now uses the same error as [other changed results](cached-statement.md).
Test: `ModelFunctionsTest.driverPreparesAForecastAgainWhenItsTimeTypeChanges`.
