# A cast to `interval day` ignored the field

Case: `sql_interval_cast_fields`. Found by a model testing SQL.

## Symptom

`DELETE ... WHERE ts < now() - CAST('30' AS interval day)` used 30 seconds, and emptied the table.

## Cause

DuckDB's parser accepts a field after the type `interval` and leaves no trace of it in the tree.

## Fix

`TokenRewriter` refuses every field word that the parser would drop, plurals included, with 0A000. Other type syntax that was
dropped is now read or refused: surplus modifiers, `SETOF`, and the implicit length of `nchar`.

## Test

`AssignmentTest.refusesACastToAnIntervalWithFields`.

## Cost

`'1.6'::interval second`, which happened to be right, is refused too.

## Failed or rejected attempts

None.
