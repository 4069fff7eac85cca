# One DROP TABLE of many tables took minutes

**Found by** a model testing the operator's tools, with `drop_many_tables_is_superquadratic.py`.

**How it showed.** One `DROP TABLE` of 3,000 one-row tables ran for over 11 minutes, beyond its `statement_timeout`.

**Cause.** For each table, `BlockTransaction` replayed all earlier statements, and each replayed DROP scanned the open transactions, which include one pin for each dropped table. The loop had no explicit check for cancellation.

**Fix.** A DROP replays only the statements of its own table. A conflict on another table is thus reported by a later statement or by the commit. Each read of the catalog by a statement checks for cancellation. `DROP TABLE IF EXISTS` and `TRUNCATE` of many tables still replay all statements, so they stay slow.

**Tests.** `TransactionTest.dropDoesNotReplayTheStatementsOfOtherTables` and `interruptCancelsDropAndTruncate`.

**Still open.** The case still fails. On a machine with a load of about 90, the statement is now canceled after 62.9 s by its timeout of 60 s, but does not finish. The remaining cost has not been profiled and has no test. A suspect is the catalog record that `SnapshotPins` writes for each dropped table.
