# Parquet strings became dates

Found by a model that tested 0.6.0. Case: `loader_parquet_text_becomes_dates`. In a file without a date column, the version `2021.3.15` became a date, and
`2024-01-01 - 2024-03-31` lost its end.

Cause: `SchemaInference` converted every string column that was a candidate for the time column.

Fix: the candidates that are not chosen stay text.

Test: `ParquetTypesTest.textThatIsNotTheTimeStaysText`. Cost: a second column of dates as strings needs `--column-type`.
