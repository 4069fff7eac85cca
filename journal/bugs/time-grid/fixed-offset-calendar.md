# Weekdays and month ends in a fixed zone got a wrong grid

**Closed** by [declared time grids](../../declared-time-grids.md), which replace the fix below. The zone is an argument of the fit, and no offset is inferred.

Case `analyst_fixed_offset_calendar.py`, found by a model that tested the analyst's functions.

**Symptom.** For local midnights in Brisbane, weekends were drawn and forecast, and month ends became 1 March and 1 May.

**Cause.** A `timestamptz` got a zone only from a clock change in its rows, so its dates were those of UTC.

**Fix.** Grids of weekdays and months are also scored at the fixed offsets that move the date, or that put the end of the weekend on Monday's
midnight. UTC wins a tie. A lead is fixed too: zones were grouped by their next clock change alone, so one that later drops its changes could
stand for the group. They now have to agree on 64.

**Test.** `TimeGridTest.continuesTheCalendarAndCountsItsMissingReadings`. `ScheduleTest` now also accepts the right times from the grid,
since its Brisbane rows no longer need a schedule.

**Cost.** Up to two more sets of candidates. Stored models keep their grids.
