# Midnights with wide jitter were forecast on the previous date

**Closed** by [declared time grids](../../declared-time-grids.md), which replace the fix below. The half-hour priors are gone: the fit has a zone, in which midnight is the roundest time, and such rows are refused in a UTC session.

Case `grid_half_hour_wide_jitter`, a regression of 0.5.1. Found by a model testing [the previous fix](jitter-near-midnight.md).

**Symptom.** Weekdays or month starts at midnight in Kolkata, Adelaide or St John's, up to 25 minutes early or late, were forecast at 23:30 of the day before.
Kathmandu with 10 minutes of jitter and London with 50 were early too, and a job in India that is up to 45 minutes late was forecast half an hour late.

**Cause.** `GridPhase` took the roundest time within or shortly before the rows, on a clock that need not be theirs. Only a fixed threshold, 7.5 minutes between
that time and the earliest row, moved it to the half hour.

**Fix.** Rows either jitter around their scheduled time or follow it. The half hours and quarter-hours that can be their mean or their start now compete with the roundest time by
likelihood, at a prior cost of 3 and 5. At most 80 rows count, so that a job that is never less than a minute late keeps its hour.

**Test.** `ZonedGridTest.wideJitterKeepsLocalMidnight`. A comparison used 20,000 generated schedules: 15 zones, intervals from 2 hours to a month, and seven shapes of jitter of up to 100 minutes.
The constants were chosen on them.

| Code | Next 50 times exact | Within the range of the jitter |
|---|---|---|
| 0.5.0 | 9,748 | 16,683 |
| 0.5.1 | 11,959 | 18,022 |
| This fix | 13,236 | 18,542 |

Of 20,000 schedules of another generator, with extra rows and office hours too, 362 became exact and 12 inexact. 64 that 0.5.0 continued exactly are still inexact, against 4,085 the other way.
Most of those get another time within their jitter, or have extra rows that count as a schedule under `'consecutive'`.

**Cost.** 248 of the first schedules were exact with 0.5.1 and no longer are. All but 5 stay within the range of their rows: a job that is 5 to 55 minutes late now gets the half hour, and one that is 5 to 25 minutes late the quarter-hour.
Such rows have the same distribution as those of the case, so no rule can get both. The later time never changes the date of a midnight.

**What remains.** For the same reason, 30 minutes of jitter around a half hour count as delays of up to an hour from the hour before. With about 30 rows, so can 23 minutes.
Delays of up to 55 to 72 minutes from a half hour can count as jitter around the next hour.

**Regression** (`grid_late_midnight_changes_zone`, found by a model testing this fix). Midnights in Los Angeles that were 3 to 27 minutes late got 00:15, which is midnight in no zone, so New York's clock changes won the tie.
The preference for midnight now looks at the hour before any quarter-hour, not only before a half hour (`ZonedGridTest.delayedMidnightKeepsItsZone`).

**Failed attempts.** Accepting any half hour just before the earliest row as the start moved 13 schedules with a few early rows before all their rows, so the start needs an edge.
Testing the mean on only 80 rows gave the half hour to rows from 5 minutes early to 55 late, so that test uses all rows.

## Weekdays near midnight lost their weekends

A model compared the fitted rows of the 260 schedules that became inexact. For 256 they are the same as with 0.5.1, so only the forecast's time of day differs. Three with extra rows keep
another row of some intervals. One, on weekdays at 23:00 with long delays, got a daily grid, and its weekends were filled as gaps.

**Cause.** If a phase puts a row on a weekend, only the next earlier phase was tried. Before a half hour after midnight, that is midnight, which has the same date.
Also, a single Friday row that is over three hours late counted as a Saturday's, which the wider tolerance of 0.5.1's moved phase had hidden.

**Fix.** `GridPhase.listAlternatives` also tries the phase on the other side of the roundest time and, for daily rows, delays of up to six hours.
Of 2,000 generated weekday schedules from 22:00 to midnight, with up to two hours of jitter, 0.5.1 fits incorrect rows or refuses for 13, b341bdfc for 43, and this fix for 4, none of which was correct before.

**Test.** `ZonedGridTest.weekdaysDelayedPastMidnightKeepTheirWeekends`.

**Cost.** Of 7,000 schedules of the earlier generators, one other changed. Weekdays at 23:59 in Adelaide with 36 minutes of jitter keep their fit, but are forecast 44 instead of 14 minutes early.
