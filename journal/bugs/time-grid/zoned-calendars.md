# Local calendars in a timestamptz got wrong forecast times

**Closed** by [declared time grids](../../declared-time-grids.md), which replace the fix below. Zones are no longer inferred, and rows that follow another zone are refused.

No script. A model that tested forecasts saw hourly weekday rows of New York forecast on Saturdays, and jittering quarter ends of Auckland a day early.

**Symptom.** Both were general. Of 206 combinations of a calendar and a jitter, each in 13 zones, 136 had wrong forecast times in some zone.
Weekends then also counted as missing readings, and were drawn.

| Cause | Fix |
|---|---|
| A zone was found only from the phase of all times, which a clock change does not move at an interval of an hour or less | It is also found from the times that end weekends |
| With minutes, the sample's windows of 128 rows rarely contain a weekend | `WeekendSearch` finds up to 31 by bisection |
| Zones were ranked by exactly equal phases, which jitter removes | Jittering times are first rounded to the hour |
| With jitter, a grid that is an hour or a day off had the same score, and UTC won the tie | Ties go to the grid within half a day, and then half an hour, of nearly all times |
| Of the zones with the right clock changes, only that with the times at midnight was scored. Weekdays at 23:00 became Tuesday to Saturday | `ZoneInference` lists one zone for each offset |

One combination remains: weekdays at 23:59 with five minutes of jitter, where the rows are on both dates. In three zones it gets the right weekdays, but is up to an hour off.

**Test.** `ZonedGridTest`. All seven calendars failed before.

**Cost.** Up to about ten more sets of candidates. A `timestamptz` series of over 4,096 rows without weekend times takes `log2(rows / 32)` more requests of 31 keys. Stored models keep their grids.
