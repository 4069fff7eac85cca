# The nightly forecast

## Problem

`CREATE TABLE ... AS SELECT ... FROM arima_forecast_each('models', from_newest_rows => true)` on 150,000 meters and 100 workers was canceled after 150 s, with the workers 81% idle. The goal is 20 s.
On one machine it was faster than that, so the causes had to be round trips or placement.

| Cause | Evidence |
|---|---|
| `arima_fit_each` writes one small block for each task, about 8,800 here. An ordered scan prefetched 4 KiB of each, and read the rest in sequential round trips. The call scans its models twice | All ten thread dumps of a run of 60 s were in that scan |
| The results are in order, so the 200 running tasks were on 3,400 consecutive series, which a few workers store | Read in the code. The run of 150 s had 51,000 calls that count keys for 5,600 that forecast |
| One thread makes all rows, and a request for each model | 54 microseconds a series on a busy machine, so 8 s at full size, beside DuckDB's share |

## Decisions

While the blocks of an ordered scan do not overlap, their first pages grow to 192 KiB, so that 64 whole small blocks are in flight.

| Option for the tasks | Outcome |
|---|---|
| Read only the last rows of a series | Rejected. A gap or an invalid value anywhere changes the result |
| Return the series in any order | Rejected at first, since the models still arrive in order. A table of over 64 blocks gives up that order, as below |
| **Read ahead until each worker has its own series** | Chosen. The window grows only while the consumer waits and a slot is free, and only with optional memory |

A forecast of 48 steps takes about 6 KB in the window, so a heap of 4.8 GiB covers about 90,000 series. When the window cannot grow, idle workers take batches from all holders in turn. The requests are now built on the tasks' threads.

With both changes, the reference cluster took 100 s on slower hosts. Its thread dumps showed what remained.

| Seconds | Cause | Change |
|---|---|---|
| 13 | The first scan of the models had its 64 calls on one replica group at a time | A table of more blocks than that is read in a shuffled order of its blocks. That gives up the order of the series, which no page promised. A batch ends with its holders' series |
| About 40 | The second scan was suspended between its batches, and resumed with small pages | The same, and a resumed scan keeps its page size |
| About 25 and 15 | The session's thread, and DuckDB, which only tested `error IS NULL` | That test on a function's rows needs no DuckDB |

The next run took 72 s. I had taken an unordered scan to follow the order of writing, but it sorts a commit's blocks by key, so the calls still went to one group at a time. The window then took all optional memory, so
the scan resumed with pages of a sixteenth of their size, and most thread dumps were waiting for it. The blocks are now really shuffled, and the window leaves a fifth of the optional memory free.

The last run took **43 s, so the goal is missed.** It had twelve orders for each meter, where the two before had one. Of 16 thread dumps of the session, five were in the first scan of the models (13 s, nearly all waiting for a page),
three waited for the second scan, three for a task's result, and five computed: holders, tasks, times and rows. So the two scans of the small blocks and the one thread still stand in the way. 

In those dumps only one or two fetches were in flight: the other 62 had finished, and waited behind one slow call. The window of a scan is therefore measured in pages instead of blocks, and holds up to 512 small ones
(`TableReaderTest.slowCallDoesNotStopThePrefetchOfManySmallBlocks`). Dropping the first scan was rejected. It would pin tables of regressors in the middle of a cursor, where the transaction may have changed them.

**The deeper window showed no gain:** the same statement took 41 s on other hosts, right after the fits and the searches beside them. Repeated five minutes later it took 20.6 s, with compiled code and probably with the table of models compacted.
The goal is missed in both. Neither run was profiled, and the earlier code was not timed a second time.

## Measurements

Three successive runs, before the last three changes, on six one-core workers of one machine, whose load was four to five times its cores. It has neither the round trips nor the placement of a cluster. The sums of the forecasts were equal.

| Seconds | Before | After |
|---|---|---|
| 4,000 series of 30,000 rows | 10.0, 7.7, 6.2 | 9.9, 7.6, 6.7 |
| 40,000 series of 100 rows | 15.6, 13.6, 15.5 | 14.1, 9.5, 9.3 |
| The same with `LIMIT 1`, the median of five | 3.0 | 1.2 |
