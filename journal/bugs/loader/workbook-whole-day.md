# A workbook's midnight was stored a day late

Found by a model that tested the successor of 0.6.0. Case: `clients_workbook_midnight_is_a_day_late`. In a Time column that was filled past midnight, the cell of 0:00 holds 1.
Beside the next day's date, its reading was stored 24 hours late.

Cause: `WorkbookCells` read 1 as 24:00, as a column of interval ends means it, but dropped the whole day of 1.02.

Fix: the cell is refused unless `--midnight` says which is meant. Deciding by whether the column has a value above 1 was rejected: a sheet that ends at that midnight has none.
The format `[h]:mm` displays 24:00 and needs no option.

Test: `WorkbookTest.wholeDayInATimeOfDayNeedsOption`. Cost: interval ends in the format `h:mm` need `--midnight end`.
