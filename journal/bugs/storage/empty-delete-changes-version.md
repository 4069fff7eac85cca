# A DELETE of no rows failed madlib.arima_train

Case `madlib_false_conflict_and_row_id`, found by a model testing the MADlib functions.

| Symptom | Cause | Fix |
|---|---|---|
| A retention DELETE that reported `DELETE 0` failed a running `madlib.arima_train` with `40001`, and made forecasts warn that the table had changed | Its commit recorded its range as changed | The change log marks a deleted range that no block can match, and those two checks skip it |
| `SELECT *` of a `(0,1,0)` model table returned the hidden `_row_id` | The table had no other column | It gets empty `ar_params` and `ar_std_errors` |

The mark raises the catalog to format version 7, and backups to 6.
Conflict checks ignore the mark, so every log replays with the same outcomes, and a snapshot without it is only conservative.
A DELETE of a gap within a block still counted as a change. Marked ranges also count towards the change log's 4,096 entries.
On real processes (`empty_delete_check.py`), either gave a needless forecast warning, while forecasts, new fits and an open DELETE were unaffected.
Deleting gaps in a tight loop failed 6 of 20 calls of `madlib.arima_train` with `40001`, as any write at its start does. From cluster version 3, the mark
also comes from the statement's row count, if that is 0 and of the version that the commit changes (`FittedRowsTest.deleteOfAGapWithinABlockKeepsTheFitCurrent`,
`CatalogStateMachineTest.deletionThatCountedNoRowsChangesNoneUnlessTheCountIsStale`). Its cost: the count omits a part of a lost block, so a DELETE of only such rows gives no forecast warning.

**Failed attempt.** c03f122a committed nothing for such a DELETE if it was its own transaction. That missed a DELETE within BEGIN,
and broke the set-up of six fault cases, which fill the log with such statements. Omitting the ranges from the change log was
rejected: a replay of an older log could then accept a commit that was refused.

**Tests.** `FittedRowsTest.deleteOfNoRowsKeepsTheFitCurrent` and `madlibModelWithoutCoefficientsHidesItsKey`,
`CatalogStateMachineTest.deletionOutsideAllBlocksChangesNoRowsButConflicts`, and `ManifestHistoryTest`, which checks that no changed row is skipped.
