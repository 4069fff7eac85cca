# A `Second` column was left out of the time

A known issue that a model found by reading the code. `Year,Month,Day,Hour,Minute,Second` gave all rows of a minute one time.

Cause: the parts of a time ended at the minute. Fix: detection, `--date-columns` and the advice that names it include the second. An existing table that has a column for the seconds
keeps its times without them, so that `--replace` still matches its rows.

Test: `TimeLayoutTest.secondsArePartOfTheTime`. Cost: a new table from such a file has no column `Second`.
