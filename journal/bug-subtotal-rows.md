# Monthly subtotals were stored as readings

Found by a model testing the loader, as a lead without a script. A row `2024-01` among daily rows was stored on 1 January, since each
cell's format was accepted by itself.

`FormatDetector.checkPeriodLengths` refuses a time column that mixes quarters, months and shorter periods. A last row that `--last-row`
decides is exempt. Test: `AmbiguousInputTest.refusesSubtotalRow`.

Cost: a file that changes from monthly to daily readings must write whole dates. No option skips subtotals within a file.

A model reading the code found the same for `2024-01-01 - 2024-01-31`. A range of a week or more among single dates is now refused, and so is a range of
dates among times of day. Among other ranges of dates it is stored at its start, since billing periods have any lengths; its time then repeats, which
`load` reports and a fit refuses.
