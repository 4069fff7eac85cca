# A daily series at 02:15 in New York got Chicago's zone

**Closed** by [declared time grids](../../declared-time-grids.md), which replace the fix below. The zone is an argument of the fit, which also decides the case that remained.

No case script. Noticed by a model testing the time grid.

**Symptom.** The forecast for the day of the autumn clock change was an hour off, if the rows spanned more changes in spring than in autumn.

**Cause.** The reading of the skipped 02:15 shows 03:15. `ZoneInference` counted it as an outlier of its own zone, whereas it is a regular 01:15 in Chicago. So the zone that explains every row was no candidate.

**Fix.** A row in the hour after a skipped one counts as that skipped time if it is whole intervals after the previous row. Such zones rank last among equals.

**Test.** `ZonedGridTest.skippedTimeDoesNotChangeTheZone`. Of 1,797 generated schedules near the hour of a clock change, 11 more are exact and none fewer.

**What remains.** Without a row at a change in autumn, the two schedules have identical rows, so no fix is possible. The zone that skips no scheduled time is chosen, as before.
It is also chosen if the skipped time is the first row.
