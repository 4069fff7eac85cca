# Columns that describe the same time were refused

Found by a model that tested [the comparison of candidate times](late-candidate-times.md). Case: `recheckload_agreeing_times_refused`. Three kinds of file that 0.6.0 loads rightly needed `--time-column`.

| File | Cause | Fix |
|---|---|---|
| Quarter hours beside their `date` and `hour` | Each timestamp had to be its period's start | It may lie within the period, if every period number also has a row at its start, which audit timestamps do not |
| Timestamps beside a date and settlement periods, across a clock change | Periods had to follow the clock | They may count the time since midnight, by `--time-zone` or the offsets |
| Starts and ends, without the second earliest interval | Only the earliest interval could show that the column holds ends | The latest can too |

Test: the methods `acceptsTimestampsThatSubdivideTheHours`, `refusesAuditTimestampsWithinTheHours`, `acceptsElapsedPeriodsAcrossClockChange` and `acceptsIntervalEndsAroundGap` of `CandidateTimeCheckTest`.

Cost: no format changed, and the check reads the files as often as before. A tariff's `period` beside a date and a timestamp still needs `--time-column`:
late and resent readings give an audit timestamp the same repeated, unordered periods (`acceptsThePeriodsOfATariff` is expected to fail).
