# `pg_terminate_backend` ignored a LIMIT

Case: `terminate_ignores_limit`. Found by a model testing SQL and resource limits.

`SELECT pg_terminate_backend(pid) FROM pg_stat_activity ... ORDER BY xact_start LIMIT 1` returned one row and terminated all matching sessions. So did a call
after `AND`, and one in an unused column of a subquery terminated none. DuckDB evaluates a select list before the sort and for whole
vectors, and removes unused columns.

`SignalCalls` allows both signal functions only in the outermost select list, alone or in a `CASE`, a cast or an aggregate, and refuses the
rest with 0A000 before any session is signaled. Tests: `refusesASignalThatCouldReachOtherSessionsThanInPostgres` and `signalsFromTheOutermostSelectList` in `SessionControlTest`.

Another model (`sql_signal_distinct_on`) found the same with `DISTINCT ON` and `LIMIT (SELECT 0)`. Only ORDER BY, a plain DISTINCT, and a positive literal LIMIT
on a query of one row are now allowed.

Cost: some forms that worked are refused too, such as a call in a subquery whose column is used. A cursor still signals more rows than it has fetched.

**Cursors, fixed later.** `FETCH 1` ended four sessions, where PostgreSQL 15 ends one. `SignalUse` now refuses both functions in a cursor, and in a portal with a row limit
unless the first row needs every call. Refusing those too would break `SELECT pg_terminate_backend(123)` in clients that always set a limit. Test: `refusesASignalForRowsThatMayNotBeFetched`.
