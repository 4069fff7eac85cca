# A partitioned data set lost its partition columns

Found by a model that tested 0.6.0. Case: `reports_partitioned_parquet_loses_ids`. The files under `meter_id=4101/` and `meter_id=4102/` were stored without ids.

Cause: only the content of a file was read. Fix: `RowLayout` appends the `PartitionColumns` to each row, for every format, since Spark partitions CSV alike. Only the
consecutive `name=value` directories directly above the file count, so a data set can lie under an unrelated directory of that form. A column of the file takes precedence.
A partition's date is the default time of a file that has none, and is refused as a default beside increasing integers.

Test: `PartitionedFilesTest`, `ParquetTypesTest.readsPartitionColumnFromDirectoryName`.

Cost: a new table has more columns than 0.6.0 gave it. An existing table without them loads as before, with a notice.
