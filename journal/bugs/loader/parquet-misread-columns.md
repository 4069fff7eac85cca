# Parquet bytes, names, durations and periods were misread

Found by models that tested the successor of 0.6.0. Each load exited with 0.

| Symptom | Cause | Fix | Test in `ParquetTypesTest` |
|---|---|---|---|
| Unannotated `Süd-1` was stored as `S\xC3\xBCd-1`, and became another series | DuckDB escapes a BLOB that is cast to text | The bytes are decoded. A cell that is not UTF-8 is refused, unless the table lacks its column | `decodesBinaryStrings`, `refusesInvalidUtf8UnlessTheTableLacksItsColumn` |
| The column `p` got the values of `P` | DuckDB renames `p` to `p_1` | The names come from the footer | `keepsNamesThatDifferOnlyInCase` |
| A duration of 1,800 s was the time of day 18:00 | Parquet stores a duration as a plain integer | `ArrowField` reads the type from `ARROW:schema` | `readsDurationAsTimeOfDay` |
| A pandas period was stored as its ordinal | The same | `PandasPeriods` converts it to its start | `readsPandasPeriodAsItsStart` |
| After that fix, a period outranked an integer `ts` as the time, which 0.6.0 chose | Any date precedes integers | Integers with a time's name are the time if they increase within the periods. Otherwise the load names both options | `pandasPeriodDoesNotOutrankAnIntegerTime` |

DuckDB's `binary_as_string` was rejected, since one binary column that the table lacks would fail the load. pandas' JSON metadata would be simpler to read than
FlatBuffers, but pyarrow and Polars do not write it.

Cost: a new table refuses a column of arbitrary bytes, which it used to store escaped. A period no longer fits an integer column.
