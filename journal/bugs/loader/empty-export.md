# The export of an empty table could not be loaded

Found by a model that tested 0.6.0. `load` failed with `found no data rows to load`, so a script that restores each table from its Parquet file stopped.

Cause: `LoadPlan` took the schema only from a file with rows. Fix: if no file has rows, a first file that `export` wrote creates the table, or appends nothing.
Other files without rows are still skipped beside others, and refused alone: a CSV file declares no types, and pandas gives an empty frame arbitrary ones.

Test: `ParquetTypesTest.exportOfAnEmptyTableCreatesIt` and `skipsFileWithoutRows`. Cost: a load that finds no rows opens its first file twice.
