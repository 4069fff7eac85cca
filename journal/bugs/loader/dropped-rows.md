# Readings were skipped as totals, footers or unread content

Case: `loader_dropped_rows`. Found by a model testing the loader.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The last row of feeders 1, 1, 1, 3 was skipped as a total | A sum alone decided | Such a row is refused unless `--last-row` says what it is | `RowSelectionTest.skipsTotalThatHasTimeOnlyOnRequest` |
| Short rows labelled `Exported` were skipped as a footer | The width check failed before the time was read | A row with a time and a number is never a note | `FileDialectTest.neverSkipsTimeAndReadingAsFooter` |
| Bytes after a gzip member were ignored | The JDK's decoder stops silently | Commons Compress, which refuses them; zero bytes are padding | `FileDialectTest.refusesBytesAfterGzipMember` |
| A sheet with 1,000 leading blanks was ignored | Only the sample was examined | All rows are, and ignored sheets are named | `WorkbookTest.examinesAllRowsOfOtherSheets` |
| `--where` on a merged cell loaded one row | Only the first row stores the value | A cell of the table that is merged across data rows is refused | `WorkbookTest.refusesCellThatIsMergedAcrossDataRows` |

The first versions of two fixes refused files that 0.4.0 loaded correctly: a gzip file padded with zero bytes, and a workbook with a merged
cell beside its table (`WorkbookTest.ignoresMergedCellBesideTheTable`). A model testing the fixes found both.

Ignoring identifier columns in the sum was rejected, since nothing shows which columns those are. Filling a merged cell down was
rejected, since a merged reading would be multiplied. The test of totals expected a skip without an option; it now expects the
refusal, and the same rows with the option.
