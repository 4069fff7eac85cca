# One run on 500 machines

## Questions

No release since [0.1.0](scaling.md) had run on more than 250 workers. Many workers in one JVM share their compiled code, their cores and their file descriptors, so only separate machines can answer these:

| Question | Goal |
|---|---|
| Do a load and a concatenated search of 3e10 rows of 1e6 meters take what a tenth takes on 100 workers? Or do the driver's work for 29,000 chunks and the slowest of 996 machines set the time? | 10 s cold, 0.5 s warm |
| Does `arima_fit_each` keep 996 workers busy from one session? | 30 s |
| Do 400 searches a minute finish while a machine and the leader fail, when each pass calls every worker? | p95 of 3 s |
| Do heartbeats, relays and new connections disturb each other at that size? | No failed statement, and no wrong answer |

**The pool refused 1,000 machines, and offered 500.** I kept the 3e10 rows, so each worker had twice the rows that the goals assume. With fewer than 512 workers, [the relays](scaling.md) did not run. All four goals were missed.

## Rehearsals

On [the reference cluster](where-the-time-goes.md), the same sequence ran with a tenth of the rows. It also had these faults, while four clients committed three rows at a time and one repeated a search of 3e9 rows:

| Fault | Writes | Searches |
|---|---|---|
| All 103 servers lose power, and start again at once | All 1,449 acknowledged transactions were stored whole, and no other. None committed for 12.7 s | The running one ended after 31 s. All 65 had the same bits |
| A zone of 33 workers and the leader is cut off for 25 s | All 1,178 were acknowledged and stored. The slowest took 2.5 s | The slowest took 2.4 s. All 69 had those bits |

Nine JVMs with 111 workers each tested the coordinators with 999 workers. They joined in 20 s, and a concatenated search of 6e8 rows took 0.3 to 0.7 s warm. `arima_fit_each` then exhausted the JVMs' 20,000 file descriptors: starved tasks were hedged on
arbitrary workers, which opened new connections, and choosing those workers took half of a coordinator's time. Hedges now go to a replica.

That rehearsal left one finding open. A leader steps aside when another coordinator has seen three more live workers for 5 s. Among 999, that happened once while they joined, once during the load, and every 6 s once they were overloaded. No statement
failed from it before the descriptors ran out, and it did not happen on the 500 machines.

## The run

There were 496 one-core workers in three zones, three eight-core coordinators with 20 GB heaps, and TLS. All were Zen 4, with half the multiply-add rate of the reference runs' Zen 5. The hosts stole 6% of the median worker's time, and up to 47% of
some. It took 22 minutes, of which the machines' start took 7. Each figure is from this one run, with [the profile's tools](where-the-time-goes.md#method) on.

| 3e10 rows of 1e6 meters, `(0..3,1,0..2)` | Seconds | Goal | Limit |
|---|---|---|---|
| `arima_generate`, during the workers' warm-up | 114 | | |
| Concatenated, cold | 44.2 | 10 | 0.23 |
| Warm: p50 / slowest of ten | 2.2 / 3.3 | 0.5 | 0.23 |
| The same six minutes later, with a worker and a coordinator down | 1.3 to 1.9 | | |
| `arima_fit_each`: the first call / a later one | 90.8 / 58.7 | 30 | |

The limit is one pass: 96 multiply-adds for each of a worker's 6e7 rows, in 8 lanes at 0.31 ns. The rows are already where they are needed.

| Phase; seconds and percent | Start | 50% | 90% | Last | Computing | Compiler, GC | Sending | Stolen | Disk | Waiting for peers | Waiting for the driver |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **Cold**: describe the series | 0.8 | 4.6 | 6.0 | 16.0 | 34 | 15 | 18 | 10 | 0 | 0 | 23 |
| Build the chunks | 18.2 | 20.3 | 21.0 | 31.2 | 37 | 11 | 18 | 10 | 0 | 0 | 24 |
| A summary | 31.6 | 32.6 | 32.8 | 34.4 | 41 | 3 | 17 | 9 | 0 | 0 | 29 |
| Another | 34.5 | 35.3 | 35.7 | 36.9 | 40 | 13 | 16 | 9 | 0 | 0 | 21 |
| Moments | 37.1 | 37.7 | 37.9 | 41.0 | 38 | 9 | 17 | 9 | 0 | 0 | 27 |
| Pass | 41.1 | 41.9 | 42.2 | 44.1 | 45 | 4 | 18 | 9 | 0 | 0 | 24 |
| The whole search | 0 | 41.9 | 42.2 | 44.2 | 12 | 6 | 17 | 9 | 0 | 0 | 56 |
| **Warm**, the whole search | 0 | 0.79 | 0.98 | 2.09 | 45 | 2 | 17 | 9 | 0 | 0 | 27 |
| **`arima_fit_each`**: the first call | 2.2 | 78.6 | 79.2 | 88.4 | 55 | 11 | 21 | 12 | 0 | 0 | 1 |
| The later one | 1.9 | 51.7 | 52.1 | 55.9 | 62 | 5 | 21 | 11 | 0 | 0 | 1 |

| Phase | The last worker, against the median one |
|---|---|
| Describe | The same 2,016 series. Computing took 3.9 s against 1.7, sending 4.3 against 0.6, and 5.6 s were stolen against 0.3. The build then waited for the same machine, and was hedged after 10 s |
| Warm pass | Another machine in each of the three passes that I read. Computing took 0.7 s against 0.4, and stolen time, sending, compiling and collecting 1.1 to 1.5 s against 0.2 to 0.3. No worker took over its chunks |

I had expected the driver to be the limit. It was not: no worker had a call for 2.3 s of the cold search, and for 0.2 s of a warm one. **The tails are**: 28 s of the cold search, and half of a warm one, lie between the 90% and the last worker.
The chunks of a merged series have no second copies while it is searched, so nothing shares the end of its pass. [Their owners](million-series.md) would have to hand work to the other replicas.

`arima_fit_each` has no such tail. It costs 15 ms of computing a series, and a third of each core goes to sending and stolen time. The sending share stays near 17% even while the workers mostly wait, against 7% on 100 machines. So most of it
seems to be a fixed cost of these virtual machines; the sampler does not divide it further. The first call also shared its first 30 s with the merged search's preload.

### One series of 3e9 rows

| Seconds, on 495 workers | | 50% / 90% / last worker |
|---|---|---|
| Cold, after other tables | 5.1 | The sort at 2.0 / 2.8 / 4.3, and the pass at 4.68 / 4.74 / 5.06 |
| Warm: p50 / slowest of 16 | 0.52 / 0.81 | The pass at 0.22 / 0.28 / 0.49 |

Five times the machines thus gain a sixth on a warm search. The last tenth had 43 ms stolen against 9, which is as long as a share of the pass should take.

### 400 searches in a minute

`bench analysts --searches 400 --window 60` ran on its 8e9 rows, with 240 writes. A worker lost power after 18 s, and the leader was killed after 36 s. No request failed.

| Scheduled at, s | Searches | p50 | p95 | Maximum |
|---|---|---|---|---|
| 0 to 17 | 102 | 0.8 | 6.2 | 10.9 |
| 17 to 34 | 120 | 1.0 | 4.9 | 7.0 |
| 34 to 45 | 78 | 2.0 | 15.0 | 15.8 |
| 45 to 60 | 100 | 1.3 | 8.0 | 9.1 |
| All | 400 | 1.1 | 9.1 | 15.8 |

So the goal of 3 s was missed even before the faults. The three slowest searches were on one table of 3e9 rows, and arrived within a second of the kill. The election took 1.2 s. I did not trace the rest. Series under 1e6 rows had a p95 of 1.4 s.

## What was compared

| Answers | With | Result |
|---|---|---|
| The twelve models of 20 meters, from `arima_fit_each` | `fit --sequential` | Coefficients and log-likelihoods within 3.4e-16 |
| Twelve models of 200 random meters, concatenated: 6.1e6 rows | `fit --sequential` | Equal |
| The 17 concatenated searches of all 3e10 rows, three of them after the faults | Each other | The same bits. No sequential fit of that size was run |
| 62 models of the 3e9 feeder rows | Those of 100 workers, on Zen 5 | The same bits |
| Six of the models of 100 workers, five of which are among the 62 | `bench sequential` on the 3e9 rows, which took 11 minutes | Within 2.2e-16 |
| The analysts' 4,800 models | The record of writes, for row counts; sequential fits, for 900; equal snapshots, for 1,318 | No failed check |
