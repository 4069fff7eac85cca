# Jitter with missing readings lost the grid

Cases `analyst_jitter_with_gaps.py` and `analyst_grid_details.py`, found by a model that tested the analyst's functions.

| Symptom | Cause | Fix |
|---|---|---|
| Half hours within 2 minutes and 5% absent were "irregular" | Gaps raise the median spacing, and rounding tolerated 3 s | The mean of the spacings without a gap, rounded to each unit, is a candidate |
| Daily readings up to 20 s late had 86397 seconds | A few times lay exactly on that grid by chance | Exact times count only if they are over a quarter, and round intervals win ties |
| 07:00 became 08:00, and 23:59 became 00:00 of the same day | The phase was rounded to a twelfth of the interval | It is the roundest time among the readings or just before them. Dates are taken after removing the jitter |
| A row 2 minutes early was dropped after an extra row | It counted as a finer reading | Only a row more than an eighth of the interval off does |
| A change from 15 to 10 minutes was not named | Every third row looked regular | The spacing itself is compared too |
| Forecast times of an `integer` column wrapped to negative | An unchecked narrowing | They are cast, and fail with `22003` |
| A `time_from` at noon included that `date` (a lead) | The time of day was cut off | It is rounded up |

**Tests.** `TimeGridTest.continuesTheCalendarThroughJitterAndGaps` and the two after it, and `FittedRowsTest`.

**Cost.** A few more candidates are scored for an irregular series. Stored models keep their grids.
