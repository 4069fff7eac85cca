# Searches on drivers

## Problem

Up to 0.5.2 the leader ran every search's optimizer. With 400 analysts on 35,040-row series and six cores, throughput stopped at 23 to 29
searches a second: the leader used 2.1 cores and all workers together 0.2. On 264 workers, one coordinator ran at 98% and the median worker
at 35%. A change of leader restarted every running search, on a coordinator without plans or summaries, and cost about 15 s of throughput.

## Where the assignment lives

| Option | For | Against |
|---|---|---|
| A catalog record for each assignment | Survives the leader, and the state machine could fence outcomes | A third record on each search's path. Liveness is not catalog state, so the leader still has to watch the drivers |
| No assignment: each coordinator hashes the table over the coordinators that it sees | No messages | Views differ during a fault, so a search runs twice or not at all. Admission would need a third of the workers' memory for each driver, which refuses two searches that fit, or all of it, which thrashes |
| **Soft state on the leader, sent as a whole list** | One queue and one memory budget. A lost, late or duplicated list does no harm, since the next one replaces it | A new leader must ask the drivers what they run |

The first two were rejected on paper, not built.

Outcomes go through the leader, although a driver could append the record itself, with the same number of hops. The reason is failures. A model is a
function of the snapshot, but `timed out waiting for workers` may be true of one cut-off driver only. Only the leader knows whether that driver still has
the search. The leader also checks that its history includes the record at which the search was assigned, since a catalog that went back can reuse ids.

That fence had a hole, found by reading and not by the 300 seeds of the simulation: a driver that was cut off from everything for the whole wait timeout could return during an election, and the new
leader would adopt its search together with the queued failure. A driver therefore stops its searches after 30 s without an assignment, which also returns their chunks' memory.

## Routing

Hashing the table's id needs no state, but two hot tables share one of three coordinators a third of the time. It also cannot express this: a search on an unsorted table reads
blocks that the leader's clustering has sorted and not committed, and shares its count of keys. Mirroring that state to a follower would have put a second count and a poll on the cold path.
So an unsorted table runs on the leader, and routes are sticky, with a move only when the counts of active tables differ by two, which cannot oscillate. Each assignment
carries all routes, so a new leader already has them.

One table's searches all run on one driver. Spreading them would need the summaries on each, and one owner of the chunks' placement all the same.

## What had depended on the epoch

- **Plans and shared sorts** were discarded with the epoch, because a recovered catalog can give a table's id and version to other rows. Only a recovery does that, so they now end with it.
- **Pass ids** were the epoch and a counter, and name partial sums on workers. Two drivers would have collided, so each has a random number instead.
- **The chunk registry** adopted every chunk that a worker listed. Three such registries would drop each other's chunks of older snapshots, and each other's second copies. A registry now adopts only
  the tables routed to it, and forgets those that leave without dropping them.
- **The contention probe** before a hedge was sent only if this coordinator had another pass on the worker. Another driver's passes would have looked like a slow worker,
  so any unfinished search of another table now counts too.
- **Searches that were running at a crash** run one at a time. That history is each coordinator's own, so the rule moved from the queue to the driver.

## Analysts while a worker and the leader are killed

`benchmarks/scripts/analysts-with-faults . --scale 0.02 --window 10 --searches 80`: three coordinators and six workers on an idle 32-core machine, 40 series of up to 6e7 rows, with writes. The first window
begins right after the cold searches. In the second, a worker is killed at 3 s and the leader at 6 s. Three runs each; no request or check failed. The later rows also have the cheaper commits of [the commit path](commit-path.md).

| p50 / p95, s | First window | With the faults |
|---|---|---|
| All searches on the leader | 0.4 to 3.2 / 2.6 to 5.5 | 0.43 to 0.45 / 3.5 to 4.8 |
| Drivers; a table moves when its search arrives | 1.5 to 1.8 / 5.8 to 6.1 | 0.28 to 0.31 / 1.4 to 2.4 |
| Drivers; the smallest table moves, in the background (not alternated with the first row) | 1.9 to 2.5 / 4.6 to 5.7 | 0.29 to 0.42 / 2.3 to 3.0 |

The first window's p95 got worse with drivers. Every table had been sorted, and so driven, by the leader, and the most popular one moved with its first search of the burst, to a follower without its plan,
its summaries or compiled code. I expected background moves of the smallest tables to cure that. They barely did, probably because three coordinators and the workers now each compile the optimizer on the same 32 cores.
And they left the largest table on the leader, which then died with it. So a table moves when its search arrives. With the faults, no search ends for 1 to 2 s, against 3 to 4 s before.

## Short searches

The leader hands a short search to a worker itself. Passing it through a follower would add two hops and save the leader nothing, since it exchanges one message either way.
Its twelve outcomes arrive together and share one record with those of all searches that ended during the previous commit. It counts as one fit in the queue: counted as twelve, one owner could keep only eight cores busy.

`bench throughput`, 40 feeder series of 35,040 rows, three coordinators and three workers on an otherwise idle 32-core machine, three alternating runs:

| | Searches a second, 64 clients | One client, p50 | Processor time of the busiest coordinator |
|---|---|---|---|
| On the leader, second 7 s window | 74 to 88 | 47 ms | 233 to 251 s, of about 410 on all nodes |
| On workers, with the faster variance below, second window | 182 to 202 | | |
| The same, fifth window | 226 to 247 | 36 to 41 ms | 109 to 138 s, of about 1,030 |
| With [cheaper commits](commit-path.md) and one wakeup for each task, fifth 5 s window | 263 to 270 | 31 to 34 ms | |

Nothing serializes them any more: the machine's cores are all busy. A search takes about 90 ms of processor time on the workers and 30 ms on the three coordinators, so 500 a second would need half of that.
On a worker, the optimizer takes 30% of it and the recent variance 25%, and much of the rest is still JIT compilation after a minute. The coordinators' part is Raft and gRPC; the assigner, the links and the driver together take under 3 ms.

### The end state

I expected the estimator to dominate. But `Forecaster.computeEndState` took 41 of a search's 92 ms, nearly all in `ResidualWindow.estimateVariance`, which forms the errors of 512 steps from 2,048 origins.

| Option | Result |
|---|---|
| Compute it at the first forecast | Rejected. The rows may be gone by then, and storing the window takes 16 to 24 KB beside a fit's 4 |
| Quantiles from a histogram instead of Guava's quickselect | 12 to 3 ms, with the same bits |
| Filter a window without a seasonal bias once, not twice, and square in the same loop | No gain that the noise let me measure: feeders mostly have a weekly bias |
| The Vector API with unaligned loads, instead of a shifted copy for each step | No gain within the noise, and it is slow until it is compiled. Dropped |
| Four seasons in each iteration of `PeriodDetector` | 3.0 to 2.2 ms. Dropped |

The Kalman filter of seasonal orders with gaps is unchanged. It now runs on the table's driver, or on the worker for a short series. Its two sweeps over a factor of 100 columns and 386 rows
take 7.7 µs a reading, or 0.1 ns an element. Four columns in each loop gave 6.8 µs, and the Vector API 12. So only fewer readings, or running the twelve filters on twelve workers, would shorten it much.

Orders of over 32 coefficients stay on a driver. With `(57..64,0,61..64)` on 100,000 rows and a resident limit of 700 MiB, the one task got its worker killed six times in a row, since only a
coordinator counts the crashes that a search causes. Counting on workers too would be the complete rule, and would also cover `arima_fit_each`; it is not built.

## Priorities

The priority is a prefix of the queue key, which every task already carries, so no message changed. A weight for each key would not do, since a nightly job on a hundred tables has a hundred keys.
Strict priority would starve a batch task that holds memory or is building a chunk that an interactive search waits for. So batch tasks together get a tenth of the time.
In the queue, ignoring the batch searches' chunks would bring back the [thrashing](search-admission.md), and waiting for them would not be yielding, so they are preempted: a replay costs only their unfinished fits.

One client searched a short series while 40 others searched other series, on three workers of two threads and a busy machine. In two rounds its mean wait was 89 and 48 ms alone,
363 and 273 ms beside interactive searches, and 99 and 119 ms beside batch searches. The other clients' throughput, 117 to 159 a second, did not differ beyond the noise.

## A second table on an idle cluster

After searches on 1e9 rows, the first warm search on a new table of 2e7 rows took 0.3 s, where a release with one driver took 0.22 s. The table had gone to another coordinator,
which had never run a pass or called a worker. Its starts ended after 75 to 90 ms, against 40 to 65 ms on the first driver.

A synthetic warm-up cannot run the calls of a pass, since no worker holds its chunks. So while no search runs, a table joins the driver of one that is at least 8 times larger.
It leaves by the usual rule once searches overlap, which is cheap for a small table.
