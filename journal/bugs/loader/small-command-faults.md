# Small faults of `load`, `backup` and `restore`

Found by models that tested 0.6.0 or read the code.

| Symptom | Fix | Test |
|---|---|---|
| `--lookup` dropped a row that equals the header | Only a file of readings can repeat its header | `LookupFileTest.keepsRowThatEqualsTheHeader` |
| `load` filled a table with `kW` and `KW`, which no query can read | It refuses to create one, and names `--columns` | `AmbiguousInputTest.refusesNewColumnsThatDifferOnlyInCase` |
| An ambiguous Parquet type was refused in a column that the table lacks | Only the columns that are stored, filtered or part of the time are checked | `ParquetTypesTest.ignoresAmbiguousTypeOfExtraColumn` |
| The exported integer time `20240301` came back as a date | `export` marks its Parquet files, whose integers stay integers. Other writers use such integers for dates | `ExportCommandTest.integerTimesThatResembleDatesStayIntegers` |
| An append of `meter,ts,kwh` at midnight was refused | A series column does not count as one that may hold the time of day | `AppendedTimeTest.seriesColumnIsNoTimeOfDay` |
| A truncated gzip file gave `cannot read FILE: null` | The message names the truncation | `FileDialectTest.readsGzipAndRefusesTruncatedGzip` |
| `backup` and `restore` refused `public.name`, and `restore --check` ignored `--table` | They resolve names as `load` does, and the check requires each table | `BackupCommandTest.backsUpATableByItsQualifiedName` |

Cost: an exported Parquet file has one more metadata key. Concatenated lookup files must not repeat their header.
