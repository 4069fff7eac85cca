# A driver's cached statement failed for good after its table was replaced

Case: `sql_prepared_after_replaced_table`. Found by a model testing SQL.

## Symptom

Every later execution on that connection failed with "cached plan must not change result type".

## Cause

pgJDBC and asyncpg prepare again only if the error names the routine `RevalidateCachedQuery`. INSERT ... SELECT and CREATE TABLE
AS gave the error although they return no rows.

## Fix

The error has that field. The two write statements plan their query again.

## Test

`QueryExecutionTest.driverPreparesAgainAfterItsTableIsReplaced`.

## Cost

One more read barrier for each of those writes.

## Failed or rejected attempts

None.
