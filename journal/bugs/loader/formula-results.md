# Placeholders and sources of formulas were stored

Found by a model that tested the successor of 0.6.0. Cases: `clients_uncalculated_formulas_load_as_zero`, `clients_formula_source_is_stored_as_text`. XlsxWriter's formulas
loaded as 0. A text column stored `=B2&"-1"`, and so did a calculated formula whose result was the empty string.

Cause: `WorkbookCells` returned a stored number before it tested `fullCalcOnLoad`, and signaled a missing result only by returning the source, which a text column accepts.

Fix: a `Row` marks such cells, and every column type and `--where` refuse them. No result of a workbook with `fullCalcOnLoad` counts unless `--cached-results` is given; testing for
zeros would miss outdated results. An empty result is valid unless the sheet has one that is not a string, as openpyxl writes them. Escapes such as `_x000D_` are decoded too.

Test: `WorkbookTest.refusesResultsThatTheWorkbookMarksAsOutdated`, `neitherStoresNorFiltersByTheSourceOfAFormula` and `storesTheCharactersOfAString`.

Cost: a writer that stores real results and requests recalculation needs the option.
