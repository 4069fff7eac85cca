# Small silent differences from PostgreSQL

Case: `sql_small_silent_differences`. Found by a model testing SQL.

## Symptom

A statement after ANALYZE or CREATE INDEX without a semicolon was skipped. `width_bucket` and RANGE frames had binary errors on
exact numerics. A user's `_row_id` column was hidden. A forward reference in WITH RECURSIVE read a table. `regclass` printed as an
oid. A function in a simple CASE or a named window ran once for each copy.

## Cause

The parser skipped the rest of those statements. Both numeric operations used doubles. Any last time column of that name counted
as MADlib's. DuckDB's tree drops RECURSIVE, and copies operands and windows.

## Fix

`MaintenanceParser` reads those statements to their end, and their tables must exist. The numeric operations use decimals.
`_row_id` is hidden only after the first columns of MADlib's tables, COPY TO hides it too, and CREATE TABLE refuses that shape. A
forward reference is refused with 0A000. A `regclass`, `regtype` or `regnamespace` gives its name as a result column or in a cast
to text. Calls at one position of the text share one source.

## Test

`WriteStatementTest`, `QueryExecutionTest`, and `queries.sql` of `DifferentialQueryTest`.

## Cost

ANALYZE and VACUUM of a table that does not exist now fail, as in PostgreSQL.

## Failed or rejected attempts

None.
