# Kept spaces split a series

Found by a model that tested [the fix of trimmed texts](padded-text.md). Case: `recheckload_padded_id_splits_series`. A table had the series `M1`, as 0.6.0 stores it from a
`char(5)` export. The same file, loaded again with `--replace`, stored every reading a second time under `M1   `. One stray space in a workbook also made a new series, an id of only
spaces was accepted, and a padded `--time-of-day-column` was stored with its spaces.

Cause: padding was refused only if names, numbers or times had it too, although the table may hold a series in either form.

Fix: a series id with padding in a CSV file or a workbook needs `--text-padding trim` or `keep`. A column of times of day is a time: it is trimmed, and its padding shows a padded layout.

Test: `TextPaddingTest.paddedSeriesIdNeedsOption`, `timeOfDayIsTrimmedAndShowsPaddedLayout`.

Cost: the exported CSV file of a table with padded ids needs `--text-padding keep`. A text column that neither a primary key nor `--series-columns` declares still keeps its spaces without an option.
