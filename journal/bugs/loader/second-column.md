# A `Second` column was left out of the time

A known issue that a model found by reading the code. `Year,Month,Day,Hour,Minute,Second` gave all rows of a minute one time.

Cause: the parts of a time ended at the minute. Fix: detection, `--date-columns` and the advice that names it include the second. An existing table that has a column for the seconds
keeps its times without them, so that `--replace` still matches its rows. A model that tested this found that `--replace` doubled the rows that 0.6.0 had loaded into a table without such a
column. The client cannot tell how they were loaded, so it refuses to replace by detected seconds other than 0, and names both values of `--date-columns`.

Test: `TimeLayoutTest.secondsArePartOfTheTime`, `LoadCommandTest.replaceRefusesDetectedSecondsThatStoredTimesMayLack`. Cost: a new table from such a file has no column `Second`, and `--replace` reads
it once more. Seconds that have an exponent, or are missing in only some rows, need `--date-columns` without them.

A `Second` column without any value was then refused, which 0.6.0 loaded. A missing second is now 0 if the sample has no other (`secondsCanBeMissingInAllRowsButNotInSome`).
