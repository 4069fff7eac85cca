# DuckDB's type names hid Parquet's types

Found by a model that tested 0.6.0. Cases: `contracts_wide_decimal_merges_series`, `contracts_spark_timestamps_are_shifted`, `contracts_pyarrow_time_of_day_is_shifted`.
Two ids of DECIMAL(40, 0) became one series. With `--time-zone Europe/Berlin`, Spark's timestamps were stored two hours early, and pyarrow 19's times of day two hours late.

Cause: the loader took types from `DESCRIBE`, which reports DOUBLE, TIMESTAMP and TIME WITH TIME ZONE for these.

Fix: `ParquetSchema` reads the footer. A precision above 38 is refused unless `--column-type` asks for floating-point numbers. INT96 and timestamps without a logical type are instants
in a file with Spark's metadata, and a time of day is local in one with Arrow's. Other writers use these types for both, so converting them from a zone other than UTC needs `--parquet-times`.
Without a zone they are stored as written.

Test: `ParquetTypesTest.refusesDecimalThatIsOnlyApproximated`, `int96IsAnInstantOfSparkAndOtherwiseNeedsOption` and `timeOfDayIsLocalInArrowAndOtherwiseNeedsOption`.

Cost: two more queries of each file's footer. Spark's files need `--time-zone` for a `timestamp` column, like any instant.
