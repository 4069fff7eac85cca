# The first fixes of the loader brought new faults

Found by a model testing those fixes, with one script each.

| Case | Effect | Fix | Test |
|---|---|---|---|
| `loader_footer_decides_format` | A skipped total with two numbers chose the separator or a column's type | A final labelled row counts only if it has a time where the data has one | `CellPositionTest.skippedFooterAndNullMarkerDecideNoFormat` |
| `loader_late_cell_decides_column` | One `1.5` turned every `1,234` into thousands; one `-1` made identifiers numbers | Thousands against the dialect need a number that has both separators. Identifiers need a majority of digits, not all | `CellPositionTest.movingRowKeepsResult` |
| `loader_numeric_null_marker` | `-999.0` was NULL in the table, but a reading for detection and at clock changes | `LoadOptions.isMissing` is the only test | `ClockChangeTest.numericNullMarkerIsNoReadingAtSkippedTime` |
| `loader_time_suffix_ignored` | Detection overrode `--time-suffix` | The option wins wherever the cells can mean it | `CellConversionTest.timeSuffixOverridesDetection` |
| `loader_tls_paused_coordinator` | With TLS, closing the connection waited for the blocked write | The driver's sockets do not linger | `ConnectionOptionsTest` |
| `loader_many_files_exhaust_heap` | Each file kept a part for each core in memory | All files share one pool without a queue | Only the script, since it measures a heap |

The lesson of the first two is that evidence from a whole file must not let a single cell reinterpret all others.

Still refused with a message, although 49b30cdc loaded them: a gzip file with zeros after its end, and a workbook with cells beside the table
that are merged across its rows.
