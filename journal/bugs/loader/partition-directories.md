# A partitioned data set lost its partition columns

Found by a model that tested 0.6.0. Case: `reports_partitioned_parquet_loses_ids`. The files under `meter_id=4101/` and `meter_id=4102/` were stored without ids.

Cause: only the content of a file was read. Fix: `RowLayout` appends the `PartitionColumns` to each row, for every format, since Spark partitions CSV alike. Only the
consecutive `name=value` directories directly above the file count, so a data set can lie under an unrelated directory of that form. A column of the file takes precedence.

A model that tested a first version of the fix found that a directory's date replaced the file's time or a misnamed one, that it made totals valid rows, and that an ignored directory
refused appends. A directory therefore gives the time only if an option names it, and a row that can be a note then needs `--last-row`. It takes no part in recognizing the layout or the
footer, hides no misnamed column, and is dropped on opening the file if neither the table nor an option has it.

Test: `PartitionedFilesTest`, `ParquetTypesTest.readsPartitionColumnFromDirectoryName`.

Cost: a new table has more columns than 0.6.0 gave it. An existing table without them loads as before, with a notice. If directories give the time, CSV files and worksheets are encoded row by row, which is slower
(not measured). A file with an extra column needs `--columns` if a directory fills another.

The script `partition_time_stores_footer` rejects a right behavior: its file is refused for lack of `--time-column`, as 0.6.0 did, but it accepts only a refusal that names the total.
