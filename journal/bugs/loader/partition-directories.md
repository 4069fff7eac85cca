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

## Ignored directories that mattered

A model that read the change suspected two silent errors, which 0.6.0 has too.

| Symptom | Fix | Test |
|---|---|---|
| Dates under `hour=05/` were stored at midnight, so 24 hours collided | `TimeColumnCheck` checks directories as it does columns, also those that the table lacks | `refusesDatesWithoutTheTimeOfDayOfTheirDirectory`, `dateOfADirectoryNeedsItsHour` |
| Files under `meter=7/` stored NULL in `meter_id` | `ColumnMapping` refuses to ignore a directory if an absent column has a related name, or is the series column | `refusesToIgnoreDirectoryThatResemblesAnAbsentColumn` |

Refusing every ignored directory beside an absent column would be the simpler rule, but it stops appends under `year=2024/` that omit a column, which 0.6.0 documents. `site=7/` therefore still
stores NULL in a `meter_id` that is not a series column, with two notices. Cost: daily files under the hour of their ingestion need `--time-column`, unless the table has dates.

A model that tested these fixes found needless refusals. For a new table, `period=1/` now counts as a time of day only if the load has one date or a repeated one, a local midnight may lie under its hour of UTC, a directory
such as `day=05/` is never a misnamed `day_type`, and `--columns` can list the directories of a file without a header.

The script `partition_time_stores_footer` rejects a right behavior: its file is refused for lack of `--time-column`, as 0.6.0 did, but it accepts only a refusal that names the total.

## Period directories replaced midnights

Found by a model that tested the exemption for fiscal periods. `load --replace` of dates under `period=11/`, `h=05/` or `period=05%3A30/` overwrote the midnight readings of a half-hourly table.

Cause: one row for each date, or a value that is not a number, counted as evidence of a fiscal period, but a partition by period of the day has the same bytes. Fix: the exemption applies only where no stored
midnight can be replaced, which is in a new table or if the directory is a series column, and never to a clock time. It no longer requires one row for each date, which refused files of several series.
A directory with a date, such as `load_dt=2024-01-05/`, is also no longer a misnamed numeric column, such as `load_factor`.

Tests: `refusesToAppendMidnightsUnderAPeriodDirectory`, `newTableOfSeveralSeriesStoresAPeriodDirectory`, `dateDirectoryIsNoMisnamedNumericColumn`.

Cost: an append to a timestamp column under a fiscal period needs `--time-column`. `week=01/` beside an absent `weekday` stays refused, since an exemption would store NULL in an absent `week_no`.
