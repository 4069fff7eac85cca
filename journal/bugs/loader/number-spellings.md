# A numeric id had several texts

Found by models that tested 0.6.0 and its successor. Cases: `contracts_decimal_series_id_is_changed`, `reports_parquet_decimal_ids_change`, `clients_parquet_double_ids_change`,
`clients_workbook_integer_ids_change`. The id 1001 became the new series `1001.0`, so `--replace` kept the old readings, and `--where meter=1001` matched nothing.

Cause: `ParquetCells` appended `.0` to a whole double, so that inference would not take it for an integer. Wide decimals kept their scale, and workbook cells their writer's spelling.

Fix: a stored number has no final zeros in its fraction, and an exact integer has no exponent. Inference asks the file's type instead. An id beyond the exact integers of its
floating-point type is refused, since its digits are already lost.

Test: `ParquetTypesTest.numberHasOneTextInEveryType` and `refusesRoundedIdentifier`, `WorkbookTest.readsFractionsAsTheShortestDecimalOfTheirDouble`.

Cost: a table that has ids such as `1001.0` needs them renamed before the next load. `10417.0` in a CSV file is text, and stays as written.
