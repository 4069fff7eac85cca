# Jittering times got another schedule

**Closed** by [declared time grids](../../declared-time-grids.md), which replace the fix below. Jitter of over a tenth of the interval is refused, and rows that jitter around 23:59 need `time_origin`.

No script. Found by a model fixing the time grid, and by one testing that fix on 500 generated series.

| Symptom | Cause | Fix |
|---|---|---|
| Weekdays at 23:59 with 5 minutes of jitter were up to an hour off. Weekday midnights in Tokyo, up to 50 minutes late, lost their weekends | Zones and offsets came from times rounded to the hour, which splits a cluster at the half hour | Zones are ranked by the likelihood of the unrounded times (`Jitter`). A fixed offset comes from the longest part of the week without rows |
| Days in New York, or a phase that moves once, got `86404914 milliseconds` | Grids were ranked by counts within fixed tolerances, which a drifting step can win by chance | `GridScore` is one likelihood, with a penalty for a step that is not round |
| Ten-minute rows up to 2 minutes late got no grid | Two thirds had to be within 75 s of the rounded time | The range of the offsets decides, up to half a step |
| With delays of 0, 1 or 2 whole minutes, forecasts were a minute late | The most frequent remainder was the phase | The round one wins if the rows alternate between them |
| Weekdays at 23:59 lost their weekends | The phase was rounded to the next day | The next best phase is tried for weekdays |
| A clock change in the first or last week of hourly weekdays was missed | It did not move the typical end of a weekend | Zones without a row on a weekend are candidates |
| On a two-hour grid, a row 10 s before a clock change was left out | The nearest grid time was found on the local clock | It is found in UTC |

**Test.** `GridPropertyTest` draws 500 schedules from 13 zones, intervals from 10 s to a month, and jitter of up to 40% of the interval. 1aa1bb47 failed 442 of 3,000
such series. Of 10,000 other seeds, 13 still fail, as they do with 1aa1bb47. Ten get another zone than the generator's that fits
the rows too. In three, a clock change has only one or two weekends on one side. `ZonedGridTest` and `TimeGridTest` have the single cases.

**Attempts that failed.** On 6,000 other series, compared with 1aa1bb47:

- Breaking ties by the count of near times chose Newfoundland for New York, since rounding on its clock differs by half an hour.
- A likelihood that resolved fractions of a date gave short series of billing dates a grid of 30 days.
- Accepting any narrow range of offsets gave more short random series a grid. A range now also needs a gain in likelihood.

**Regressions of f6d09e1c**, found by a model that tested it (`office_hours_wrong_zone.py`, `minority_phase_wins.py`):

| Symptom | Cause | Fix |
|---|---|---|
| Office hours across midnight in UTC got an unrelated zone | A bonus for weekdays, and a cost by a gap's length, let any zone without weekend rows win | Both are removed, so a zone needs a gap that it explains. Zones without weekend rows are tried only for rows around the clock |
| Extra rows at the full hour, or an earlier part with a rounder phase, took the phase | All remainders near the center counted as jitter | Only the inliers do, and of two rows in one interval only the nearer |
| Mondays, Wednesdays and Fridays got a grid of 2 days | Two clusters half a step apart passed as wide jitter | Nine tenths of the offsets must lie within 0.45 steps, and dates need a step of whole days |

`ScheduleTest.officeHoursKeepTheirOwnClock` and three tests of `TimeGridTest` failed before. Of 2,500 random office schedules, none has fewer right forecast times than with 1aa1bb47.

**Midnights in London, up to 36 minutes early or late, were forecast an hour early** (`london_midnight_hour_early`, a lead of the same model). Midnight in Amsterdam
was the roundest time within reach, although no row was near it. If all rows are well after that time, their mean now wins if it is whole hours later
(`ZonedGridTest.wideJitterAroundMidnightInLondonKeepsItsHour`).

797caee8 also moved to half hours, and preferred zones in which the rows are shortly after midnight. A model testing it found that 08:30 in Berlin got `SystemV/MST7MDT`
(`grid_prefers_rare_zone`), and a job that is 10 to 110 minutes late got 01:00 (`grid_delayed_midnight_job`). That preference is undone, and a move by an hour needs rows that start 20 minutes late.
Undoing the half hours too moved midnights in India to the previous date (`grid_half_hour_center`), so they stay; a job that is always 10 to 50 minutes late gets 00:30.
1aa1bb47 chose such zones for whole hours too. The SystemV zones are now excluded, and a zone that later changes its standard offset ranks last
(`TimeGridTest.rareZoneDoesNotReplaceBerlin`, `longDelaysKeepMidnight`).

**What remains.** Below about 12 rows, jitter can still give a wrong step, and random times a grid. On a two-hour grid, a clock change forward and
one back give the same phase, so the zone can be wrong if the sample lacks the rows at the change.

**Cost.** An irregular `timestamptz` on weekdays scores a few more zones. Stored models keep their grids. A search that spans the upgrade fails its remaining fits if its grid changes.

[A later fix](half-hour-wide-jitter.md) replaced the thresholds for half hours, and [another](skipped-time-changes-zone.md) the zone of a series at 02:15.
