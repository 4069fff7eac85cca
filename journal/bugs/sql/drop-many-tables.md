# One DROP TABLE of many tables took minutes

**Found by** a model testing the operator's tools, with `drop_many_tables_is_superquadratic.py`.

**How it showed.** One `DROP TABLE` of 3,000 one-row tables ran for over 11 minutes, beyond its `statement_timeout`.

**Cause.** For each table, `BlockTransaction` replayed all earlier statements, and each replayed DROP scanned the open transactions, which include one pin for each dropped table. The loop had no explicit check for cancellation.

**Fix.** DROP, TRUNCATE, CREATE, GRANT, a first write and the check of `IF EXISTS` replay only the statements of their own table. A conflict on another table is thus reported by a later query or by the commit. Each read of the catalog by a statement checks for cancellation. The removals of a transaction share one reader of `SnapshotPins`, which logs at most one record per round. It pins as of the first removal's state, and so can also retain blocks of the later tables that were retired since then.

**Failed attempt.** The first fix changed only the replay of a plain DROP. That took 0.4 s if it ended before its pins became due, after 1.5 s. On a machine with a load of about 90, it still exceeded its timeout of 60 s. A TRUNCATE of the 3,000 tables had not finished after 4 minutes, and each of six thread dumps was in the scan of the open transactions. It now takes 0.6 s, and `DROP TABLE IF EXISTS` 0.9 s.

**Tests.** In `TransactionTest`: `dropDoesNotReplayTheStatementsOfOtherTables`, `truncateCreateAndGrantDoNotReplayTheStatementsOfOtherTables`, `removalsOfManyTablesShareTheirPins` and `interruptCancelsDropAndTruncate`.

**Regression.** `IF NOT EXISTS` had written the buffered rows, and so detected a concurrent DROP of their table. Without that, as with a plain CREATE, the new table was written with the dropped one's schema (`recreated_table_uses_dropped_schema`, found by a model testing the fix). CREATE now writes and removes that buffer. Test: `createConflictsWithBufferedRowsOfAConcurrentlyDroppedTable`.
