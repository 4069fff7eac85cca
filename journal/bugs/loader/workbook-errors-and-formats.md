# Errors, headers, sheets and formats of workbooks

Known issues that models found by reading the code.

| Symptom | Cause | Fix | Test in `WorkbookTest` |
|---|---|---|---|
| A text column stored `#N/A`, and `--where` dropped its row | An error was only its name | A `Row` marks it. It is refused, or NULL with `--null` | `errorIsNoText` |
| A header's formula without a result gave its source as the name | The header lost the marks of its cells | It is refused unless `--columns` names the columns | `refusesFormulaWithoutResultInHeader` |
| `--lookup` loaded a sheet of prices beside the intended one of texts | Only a sheet with numbers counted as a table | Several sheets need `--sheet` | `lookupNeedsTheNameOfOneOfSeveralSheets` |
| Dates in East Asian built-in formats or in `mmmm` were numbers | The reader has no codes for those ids, and `m` did not count as a date | Both are dates | `readsLocalizedAndMonthFormatsAsDates` |
| A workbook without styles failed | The reader was asked for formats | It is asked only if they exist | `readsWorkbookWithoutStyles` |

Cost: a lookup workbook with a sheet of notes needs `--sheet`. A formula's string that spells an error counts as one.
