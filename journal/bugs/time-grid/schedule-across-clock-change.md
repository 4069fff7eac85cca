# A forecast on a night schedule repeated an hour in spring, and omitted one in autumn

**Found by** a model that tested the clients' interfaces, with street lighting from 22:00 to 06:00 under `on_gap => 'consecutive'`.

**How it showed.** On 31 March the times were 01:30, 03:00, 03:30, 03:00, 03:30, 04:00, and all later steps were labeled an hour early. On 27 October the second 02:00 and 02:30 had no step.

**Cause.** A schedule counted the slots of the local clock, although an interval under two hours is elapsed time. A skipped slot was mapped to the following hour, and a repeated one counted once.

**Fix.** `Schedule.getKeyAfter` counts the slots at a fixed offset up to each clock change, and continues at the new one. Stored schedules are unchanged, so stored models get the right times too.

The fix's tester found the same mistake in the inference: the omitted slots counted as missing rows, so a fit on the morning after the change chose the schedule in UTC, and every later night was an hour late.
They now count as neither rows nor skips. A model that was fitted on such a morning must be fitted again.

**Cost.** One lookup of the next clock change for each step, which was not timed.

**Test.** `ScheduleTest.nightScheduleFollowsElapsedTimeAcrossClockChanges`, in four zones over two years.

## A reading on the other side of the change

A further tester showed that a reading seconds before the spring change got the omitted time's index, so that morning's fit still chose UTC (`lastfix_early_reading_shifts_schedule`). A late reading did the same.
The inference now moves each row to its grid time before it reads the local clock. That costs one more conversion for each of at most 131,072 rows.

**Test.** `ScheduleTest.readingThatIsEarlyOrLateAtTheClockChangeKeepsTheZone`.

## A grid of weekdays

In the few zones that change their clocks on a weekday, such as Cairo, a forecast gave the hour after the skipped one twice. Such a model's steps are local slots, so counting elapsed time would move the daily season by an hour.
The forecast instead computes the steps of the skipped times and omits them (`TimeGrid.listExistingOffsets`), and SQL numbers the rest from 1. A forecast from the newest rows does so from cluster version 3, since a coordinator of 0.6.0
expects consecutive steps. It costs one lookup for each clock change.

**Test.** `WeekendRowsTest.forecastOmitsTheHourThatAClockChangeSkips`, and `ZonedGridTest.weekdayTimesAscendAcrossAClockChangeOnAFriday`.
