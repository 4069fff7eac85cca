# The limits at full size

## Questions for clusters

One machine has neither 100 workers for one coordinator to keep busy, nor zones that fall silent, so these need the reference cluster.

1. What do the nightly forecast, the UPDATE of a month and the scattered DELETE wait for on 4.4e9 rows of 150,000 meters?
2. Where do a write and a search spend their time when a zone is cut off, and when it returns?
3. Does the fixed code run all of `push_limits.py` without an exit or a failed probe, and which goals does it meet?
4. Does a deeper prefetch of small blocks shorten the nightly forecast, and do the main job and the limits still hold after the changes of scans, merged layouts and leadership?

## A zone's loss and return

These ran on 8e0e8ad5, with 100 one-core workers in three zones. Three sessions each repeated one statement: an `INSERT ... SELECT` and a `CREATE TABLE AS` of 6e6 rows (0.7 s each without a fault), and a search of 3e9 rows.
Another user's commit and short search were sent every second. None of the 630 probes failed, and the slowest took 2.7 s.

| Fault | Slowest write | Slowest search |
|---|---|---|
| A follower's zone is cut off | 6.1 s | Under 3.5 s, on the complete series |
| The leader's zone is cut off | 7.4 s | Under 3.5 s |
| Either returns after 40 s | Under 3.5 s | Under 3.5 s |
| The leader's zone loses power | Under 2.5 s | 17.1 s on the series with missing days, which takes 4.5 to 5.5 s without a fault |
| It restarts after 45 s | 5.4 s | 6.9 s |

The 10.7 and 19 s of 0.6.0 did not recur. Thread dumps of the session's coordinator and the workers' call logs show where the rest goes.

- **A write beside a silent zone** waits for timeouts in turn. At 2 s after the cut, the dump has the statement waiting for its fragment, whose hedge delay is 2 s plus three times the longest finished task. At 4 s another waited
  for a block's replicas, whose hedge delay is 0.5 to 5 s. A power loss resets the connections, so neither timeout is needed.
- **The search** had run for 4 s at the power loss. The new leader was elected after 1.2 s, and the two workers whose logs were read got its first summary's call after 4 s, which is within P8's 10 s. It then took 9 s, as a cold search
  does (10.7 s in the same run): it repeated its fits, with the summaries, on two thirds of the workers and beside repair. Keeping a search's progress across drivers would be a new mechanism, and was not tried.
- **The slow writes after the restart** began 9 s after it, and the next ones took 3 to 4.4 s. The restarted workers' warm-up is the likely cause, which was not profiled.

## The statements that did not finish

Seconds on 4.4e9 rows of 150,000 meters. Each column is one run on other hosts, whose speed the first row shows, so the columns do not measure the changes alone.

| | 8e0e8ad5 | 757323f0 | 3a6a5f71 | 3319196d | Goal |
|---|---|---|---|---|---|
| Generating the table | 34 | 51 | 54 | 32 | |
| [The nightly forecast](nightly-forecast.md) | Over 60 | 100 | 72 | **43** | 20 |
| [UPDATE of the last month](bugs/storage/large-changes-pass-through-coordinator.md) | Over 60 | 70 | 22 | 18 | 60 |
| DELETE of a scattered 0.1% | Over 60 | 93 | 55 | 59 | 60 |

## All of `push_limits.py`

The last run had the scenarios `gaps`, `meters`, `statements` and `heavy_search`. Every statement ended without an error, no process exited, and the counts before and after the DELETE agree.
None of the 1,100 probes failed, no commit was lost, and the slowest probe took 0.91 s, during the burst of fifteen long searches.

| Statement | Seconds |
|---|---|
| Twelve orders with missing days: cold, the next, and fifteen analysts in a minute | 13.7, 9.2, and 6.4 to 21.0. The table was 13 s old at the second |
| One weekly order with gaps; twelve orders with 32 Fourier terms | 47; 34 |
| A concatenated search: cold, warm | 15.5, 0.9 |
| The same after a day's upsert, beside `arima_fit_each` (52 s) and a pooled search (60 s) | 10 to 42 |
| Daily sums into a table; a window over all rows | 12; 28 |
| A count of all rows, before the UPDATE and right after the DELETE | 5.6; 30 |

The five concatenated searches after the upsert all ended at the same moment, 14 s after `arima_fit_each`. They took 14 and 22 s in 0.6.0. That was not profiled, and neither was the slower count.
