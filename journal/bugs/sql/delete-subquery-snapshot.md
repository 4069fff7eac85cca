# A DELETE took its bounds and its rows from two snapshots

Case: `sql_delete_subquery_snapshot`. Found by a model testing the fix for removals of unseen rows.

## Symptom

`DELETE FROM t WHERE ts < (SELECT max(ts) FROM t) - 9` emptied the table when another transaction replaced its rows with earlier
ones.

## Cause

The subquery read one catalog state and the removal a later one. A single DELETE was then committed without any check.

## Fix

A DELETE with computed bounds holds one snapshot. If it has read a table, its commit is checked, and outside BEGIN the session
runs it again after a conflict, at most 100 times, unless a function in it has changed a search.

## Test

`TransactionTest.deleteThatHasReadATableIsCheckedAgainstThatRead`,
`ConcurrentRemovalTest.boundsAndRowsOfADeleteComeFromOneSnapshot`.

## Cost

Such a DELETE can fail with 40001 outside BEGIN if rows keep arriving inside the range that it deletes.

## Failed or rejected attempts

None.
