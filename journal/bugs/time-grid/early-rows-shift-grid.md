# Rows that are seconds early got a grid at minute 59

**Found by** a model that tested 0.6.0 (`analyst_early_readings_shift_the_grid`). Daily readings of which 60% were stamped 23:59:59 were forecast at 23:59:00 of the previous date.
The same jitter with the opposite sign got midnight.

**Cause.** `GridPhase.findRoundPhase` counted a median at second 59 as 59 seconds late. It looked after the median only for half of the jitter's radius.

**Fix.** The next whole minute is a candidate too, and the range after the median ends where the rows do, apart from a tail of delays. Both apply from estimator version 3,
which `GridOptions` now carries to every place that puts rows on a grid.

**What failed.**

- The whole radius on both sides had [failed before](../../declared-time-grids.md): it gives midnight to rows that are up to 50 minutes late for 23:00.
- Always the nearer minute moved rows that are 30 to 50 seconds late for minute 17 to minute 18 (`TimeGridTest`). A minute that is no rounder must now be within 15 seconds.
- A margin of a tenth of the radius after the last row gave 01:00 to rows that are up to 29 minutes late for 00:30, in 2 schedules of `GridPropertyTest`. It is now at most a minute.

Some rows fit both readings, and count as late: 20 seconds before minute 17 is also 40 seconds after minute 16.

**Stored models.** A model of one series stores its grid, and keeps it. A model with a `series_mode` stores only the interval, and infers each series' phase when it forecasts, so it gets this fix when the cluster version is raised.
A tester's pooled model of 0.6.0, on daily readings that are 1 to 3 s before midnight, moved from `2024-10-27 23:59` to `2024-10-28 00:00`, with the same values. The earlier time is this bug: it has the date before the one that it forecasts.
Inferring with the fit's version would keep the bug for every later series too, so the change stays, and the tester's script, which expects equal times, rejects a right behavior.

**Test.** `EarlyRowsTest` mirrors five kinds of delay, and checks that version 2 keeps its grid.

**Cost.** One more pass over the sample of at most 4,096 times. Rows that are 31 to 59 seconds late for 23:59 can now get midnight, and need `time_origin`.
