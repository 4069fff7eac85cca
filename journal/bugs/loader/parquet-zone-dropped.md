# Parquet instants were stored in UTC among local times

Case: `loader_parquet_zone_dropped`. Found by a model testing the loader. A correction with times in Sydney, loaded with `--replace`
into a `timestamp` column, overwrote the rows 11 hours earlier.

Parquet stores instants in UTC, and `TimeParser` dropped an offset of zero as harmless. It is not: the column may hold local times.
A CSV file with `Z` had the same effect. Every offset now needs `--time-zone` for a `timestamp` column, as the manual said.
Test: `AmbiguousInputTest.refusesToDropZoneOfParquetInstant`.

Cost: UTC times for a `timestamp` column need `--time-zone UTC`. A `date` column still takes midnight in UTC.
