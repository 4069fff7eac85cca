# Monthly subtotals were stored as readings

Found by a model testing the loader, as a lead without a script. A row `2024-01` among daily rows was stored on 1 January, since each
cell's format was accepted by itself.

`FormatDetector.checkPeriodLengths` refuses a time column that mixes quarters, months and shorter periods. A last row that `--last-row`
decides is exempt. Test: `AmbiguousInputTest.refusesSubtotalRow`.

Cost: a file that changes from monthly to daily readings must write whole dates. No option skips subtotals within a file.

A model reading the code found the same for `2024-01-01 - 2024-01-31`. A range of a week or more among single dates is now refused, and so is a range of
dates among times of day. Among other ranges of dates it is stored at its start, since billing periods have any lengths; its time then repeats, which
`load` reports and a fit refuses.

A model testing that fix found that a subtotal with times of day has the same form as hourly ranges (`subtotal_range_of_same_form`). If times repeat,
`SubtotalRangeCheck` reads a file of ranges again, and refuses a range of a day or more that has the start of a shorter one. Daily and hourly series in
one such file need `--where`.

A range from `00:00` to `23:59`, or to `24:00` without a second date, counted as 0 days and escaped that check. It now counts as a day
(`SubtotalRangeCheckTest`).

## Resolution

The checks above are replaced by one: a range that contains a shorter range or a time of its file needs `--subtotals skip` or `keep` (`SubtotalRangeCheckTest`).
See [the rules of the loader](../../loader-rules.md).
