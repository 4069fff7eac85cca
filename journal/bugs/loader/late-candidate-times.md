# An audit timestamp became the time column

A documented limit of 0.6.0: two columns of times that agreed in the first 1,000 rows were not refused, and a date with a period number was compared only by its date.

Cause: `CandidateTimeCheck` held the times of the first file's sample in lists.

Fix: `TimeComparison` compares in constant memory, so the check reads every row of every file. A column of periods agrees only if one period length gives the time of day of all rows.

Test: `CandidateTimeCheckTest.refusesDifferenceAfterTheSample`, `refusesDifferenceInALaterFile` and `refusesAuditTimestampOnTheDateOfNumberedPeriods`.

Cost: timestamps beside a date and a coarser `hour` need `--time-column`. A first load with several candidates and without that option reads its files once more, on one thread.
For 3,000,000 rows with a start and an end, the client took 8.8, 7.5 and 8.0 s of user time, and 5.9, 4.8 and 5.3 s with the option (alternating, on an overloaded machine).
