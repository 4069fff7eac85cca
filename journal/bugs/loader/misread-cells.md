# Cells were misread

Case: `loader_misread_cells`. Found by a model testing the loader.

| Symptom | Fix | Test |
|---|---|---|
| An unquoted `1,204.5` before an empty last cell became 1 | A row with more cells than the file's shortest whole row is refused if a comma may have split a number | `CellPositionTest` |
| One `30/02/24` moved a file to 2001 to 2031 | Only the ranges of day and month rule out an order | `CellConversionTest.invalidDateNeverSelectsOrder` |
| `--date-order ymd` was ignored for `24-Jan-05` | It applies | `CellConversionTest.appliesDateOrderToMonthNames` |
| `--null=-999` missed `-999.0` | Numeric markers are compared as numbers | `FileDialectTest.readsParquetNumbersWhateverTheSeparator` |
| `--decimal-separator comma` multiplied Parquet decimals; a workbook's 10.125 became the text `10.1250` | `Row` marks the cells that the file stores as numbers | The same, and `WorkbookTest.readsNumericCellWhateverTheSeparatorAndType` |
| UTF-16 without a byte-order mark gave a protocol error; zeros after a truncated reading were trimmed | A zero character is refused | `FileDialectTest.refusesZeroBytes` |

The common cause is that text from different sources was treated alike. A file in which every row has the split number cannot be
told from one with a trailing delimiter.

## Resolution

A row with more cells than the header is now refused unless `--trailing-delimiters` declares them (`AmbiguousInputTest.refusesNumberThatIsSplitInEveryRow`).
See [the rules of the loader](../../loader-rules.md).
