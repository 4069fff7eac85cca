# A DELETE of no rows failed madlib.arima_train

Case `madlib_false_conflict_and_row_id`, found by a model testing the MADlib functions.

| Symptom | Cause | Fix |
|---|---|---|
| A retention DELETE that reported `DELETE 0` failed a running `madlib.arima_train` with `40001`, and made forecasts warn that the table had changed | Its commit recorded its range as changed | A DELETE that is its own transaction, and whose range no block has rows in, commits nothing |
| `SELECT *` of a `(0,1,0)` model table returned the hidden `_row_id` | The table had no other column | It gets empty `ar_params` and `ar_std_errors` |

An empty DELETE within BEGIN, or of a gap within a block, still counts as a write. Filtering the ranges in the catalog would cover the first, but a replay of an older log could then accept a commit that was refused.

**Tests.** `FittedRowsTest.repeatedRetentionDeleteKeepsTheSnapshotVersion` and the one before it.

**Appends.** Once analyses read their statement's snapshot, 4 of 30 calls beside one-row appends failed with `40001`: that snapshot preceded the search's. The residuals now read one taken
right after the submission (`madlibSucceedsWhileRowsAreAppended`). So later commits no longer matter, even more than the 4,096 that the change log holds.
