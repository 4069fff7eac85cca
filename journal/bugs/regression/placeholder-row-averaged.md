# A row with a NULL value changed the regressors of a reading

**Found by** two models that tested 0.6.0 (`analyst_placeholder_row_changes_regressors`, `numerics_placeholder_row_averaged_into_regressor`). The documented future rows stayed in a table without a
key when the readings arrived. The forecast temperature was averaged with the observed one: a coefficient of 2.3 for 3, without a warning.

**Cause.** Each column was read alone and joined by time, so a regressor had the values of all rows of that time. The check for repeated times sees only rows with a value.

**Fix.** A regressor is fetched together with the value column, and loses the rows in which that is NULL (`ReadingsReader.readRegressor`). Counting the rows of each time would not do: a reading with a NULL regressor
beside a future row has one value and one regressor. `fit --sequential` filters in its query. A forecast or a fill prefers the row with a reading too, and averages repeated rows under `on_duplicate`.

The change is part of a chunk's id, and applies from cluster version 3.

**Tests.** `RegressorTimesTest.rowWithoutAValueGivesNoRegressorsToAReading`, as one task and on chunks, and `repeatedFutureRowsFollowOnDuplicate`.

**Cost.** In a table without a primary key, a short search and a chunk that has NULL values read the value column once more for each regressor, through the slower reader of whole series.
A cold fit of 2 million rows with two regressors and 0.1% NULL values took 1.1, 1.4 and 1.5 s in 0.6.0, and takes 2.1, 3.1 and 3.6 s (two workers, alternately, after one warm-up, 32 shared cores
under load). The two builds differ in other fixes too. Chunks without NULL values are built as before.
