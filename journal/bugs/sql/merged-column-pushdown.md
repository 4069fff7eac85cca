# A condition on a USING column was pushed into a table of another type

Case: `sql_join_using_pushdown`. Found by a model testing SQL.

## Symptom

`readings JOIN holidays USING (ts) WHERE ts < '2024-01-03 12:00'` lost the match of January 3, because `holidays.ts` is a date.

## Cause

The pushdown took the merged column for the table's own, and read the literal as a date.

## Fix

`MergedColumns` allows the pushdown of an unqualified USING or NATURAL column only if every FROM item is a table and all have one
type for it.

## Test

`PushdownEquivalenceTest.comparesAMergedColumnInItsCommonType`.

## Cost

With a subquery or a column of another type in such a join, the table is scanned whole unless the condition names it.

## Failed or rejected attempts

None.
