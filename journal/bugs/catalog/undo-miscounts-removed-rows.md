# Undo took a large mistake for one row, and an empty DELETE for a real one

Cases `operator_undo_evicts_large_mistake` and `operator_undo_point_of_empty_delete`, found by a model that tested 0.6.0.

**Symptom.** An UPDATE of 144,000 rows in a table of many series counted as 1 row, so 100 corrections evicted its restore point. A repeated DELETE that
removed nothing left a point without the rows, which hid the real one.

**Cause.** The catalog estimated the count from 64 evenly spaced keys of each block. Packed keys fill almost none of a block's range, and the estimate ignored earlier tombstones.

**Fix.** The first delete of each statement carries the count that the coordinator has computed anyway (`TableStatement.RemovedRows`). A savepoint's rollback drops it with the statement.
An upsert counts only the rows that it replaces, and ADD COLUMN none. A commit whose keys have no visible row leaves no point.

A DELETE outside BEGIN also removes rows that were committed after its count, so a count of 0 alone does not show that no point is needed. The statement names the version that it has counted,
and the catalog estimates only the keys that have changed since.

**Rejected on paper.** A count in every delete would add about a third to a DELETE of many single keys, and so lower the limit of one record. Counting for TRUNCATE and DROP would make them need the workers:
they count the stored rows of the blocks that are not wholly deleted. Rows that a transaction inserts and deletes again also count, if their keys lie in a committed block's range.

**Tests.** `UndoFunctionsTest.pointsOfATableOfManySeriesHaveTheRowCountsOfTheirStatements` and `deleteWithoutRowsLeavesNoPoint`; `UndoHistoryTest` for the race, TRUNCATE and ADD COLUMN.

**Cost.** About 10 bytes for each statement. Applying an append took 4.2 to 4.8 µs of CPU, against 3.7 to 5.1 before (three alternating runs on a busy machine). It changes which points a record creates, so it applies from cluster version 3.
