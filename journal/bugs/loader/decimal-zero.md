# A Parquet decimal's zero became NULL

Found by a model that tested [the fix of number spellings](number-spellings.md). Case: `recheckload_decimal_zero_becomes_null`. 0 in a `DECIMAL(18, 18)` column was stored as NULL.

Cause: DuckDB writes it as `.000000000000000000`, so removing the final zeros and the point left an empty cell.

Fix: `ParquetColumn` restores the integer part if the scale equals the precision. Test: `ParquetTypesTest.newTableHasTheTypeOfTheFile`. Cost: none for other columns.
