# Draws that reached too few seasons multiplied a seasonal fit's variance

Found by models that tested the draws beside jumps and of slow MA roots. A cell has the largest mean shift of a coefficient in standard errors, and the variance ratio to the complete series.

## Between two level shifts

**Symptom.** With both jumps of a temporary shift in gaps, `(1,0,0)(0,1,0)[336]` had up to three times the complete series' variance.

**Cause.** Each side of a level shift gets its own autoregression. A segment of under three seasons got no seasonal lag, so its draws lacked the seasonal shape.

**Fix.** Such a segment is drawn around a `SeasonalProfile` of up to eight seasons of its window's longest segment. The profile must remove a quarter of the segment's steps, which that of a much larger or smaller feeder does not.

| 10,000 rows with an irregular weekly shape | Before | After |
|---|---|---|
| A shift of 1,000 rows, its jumps in gaps of 49, and 5% missing singly | -9.6, 3.03 | 0.1, 0.98 |
| A shift of 400 rows, its jumps in gaps of 120 | -7.2, 2.46 | 0.0, 0.99 |
| A shift of 400 rows, and 8% missing singly | -3.7, 1.77 | 0.0, 1.01 |

The last column includes [the test of two jumps together](bug-jump-after-stray-readings.md#jumps-in-shorter-gaps).

**Test.** `GapRobustnessTest.segmentBetweenTwoShiftsKeepsItsSeasonalShape`.

**Cost.** Two copies of such a segment, and one of the longest.
