# Second rows set the interval

**Closed** by [declared time grids](../../declared-time-grids.md), which replace the fix below. The longest interval that fits wins, so `RowBursts` is gone. Over two rows for each reading need `time_interval`.

Case: `second_rows_set_interval`. Found by a model testing the time grid. 1aa1bb47 has it too.

Hourly readings, of which 40% had a second row one second later, got the interval `1 second`. Forecasts stepped by seconds, and the fit joined all rows,
with 4.6 times the residual variance. From a third of the readings on, the delay was frequent enough to be proposed as the interval, and its grid had every
time. With a random delay after every reading, there was no grid. Since f6d09e1c, jittering readings were affected too.

**Fix.** `RowBursts` reduces each burst of close rows to its first row, and to its last. If either sample has a grid, it replaces that of all rows, provided
that it has another interval or is exact. Under `on_gap => 'consecutive'`, rows that follow a schedule keep their grid.

**Test.** `TimeGridTest.frequentExtraRowsDoNotSetTheInterval` failed before.

**Comparison.** 20,000 generated series had extra rows, office hours, wide jitter, two intervals, up to 92% missing, or random times. A series counts as right
if 50 forecast times are within its jitter. The last row includes the change to [round times](jitter-near-midnight.md).

| Version | Right | Of those, no longer right |
|---|---|---|
| 1aa1bb47 | 13,541 | 86 |
| 255ea72c | 13,880 | 0 |
| This fix | 16,660 | |

Of the 86, 58 jitter by half an hour or more, and 13 now continue their second rows as a schedule under `'consecutive'`.

**Attempts that failed.**

- Without a minimum count, 19 of 1,000 short, sparse series got a longer interval by chance.
- Five-minute rows with gaps after a longer hourly part passed for bursts. Most close rows must now be in bursts of at most four.
- Always preferring the bursts' grid moved the phase of some jittering series.
- Exact daily rows lost to the last rows of their bursts, since dates are scored at a resolution of a day.

**Cost.** A sample with bursts is scored three times. Two rows a day, an hour apart, are now one daily reading unless `on_gap` is `'consecutive'`; the warning counts the
rows left out. A frequent second row beyond an eighth of the interval, such as a quarter past the hour, still makes a finer grid with gaps, which the rows fit exactly.
