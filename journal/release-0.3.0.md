# Measurements of release 0.3.0

Two reference clusters ran at once, on hosts that they may have shared. They were slower than the one of [0.2.0](order-search.md), so
0.2.0 was measured again on the first. Each column is one run: three alternating runs of each version did not fit.
[Performance](../docs/performance.md) has the commands.

## 3e9 feeder rows

| Seconds | a802460 (0.2.0) | faa252c | 0f4abbf | 9d4d0b1 | Goal |
|---|---|---|---|---|---|
| The load | 57 | 31 | | 24 | No slower |
| Cold, the first search after the start | 38.5 | 31.6 | | 27.4 | 6, missed |
| Cold, a later table: shuffled / in time order | | | | 17.3 / 12.4 | 3 in order, missed |
| Cold, full precision (`NOISE`) | | | | 33.1 | 7, missed |
| 30 s after a restart; under 200 bytes moved | | | 18.2 | 10.6 | 3, missed |
| Evicted | | 11.8 | | | 2, missed |
| Warm, p50 / p95 | 1.43 / 5.7 | 1.21 / 3.5 | 1.42 / 2.3 | 1.36 / 3.6 | 0.4 / 0.7, missed |
| After an append / a correction | 1.13 / 1.34 | 1.18 / 1.19 | 1.45 / 1.78 | 1.49 / 1.93 | 0.6, missed |
| `(2..5,2,1..3)`, repeated | 4.0 | 1.15 | | 1.23 | 1.5 |
| Over-differenced noise, warm | 39 on the earlier cluster | | | 1.3-1.8 | 1.5 |
| One double-seasonal order: first | 28.9 | 13.2 | 18.7 | 15.7 | 6, missed |
| The same, warm | 1.8-2.1 | 1.8-2.1 | 1.9-2.3 | 1.8-2.1 | 1.5, missed |
| The same, after a correction | | | 4.8, 8.2 | 3.1-4.8 | 2, missed |
| Twelve double-seasonal orders, warm | 7.1, 7.8 | 9.2 | 16.0, 10.7 | 9.1, 9.3 | 6, missed |
| Forty analysts without faults, p95 / maximum | | | | 9.4 / 14.4 | 1.5 / 3, missed |
| Settlement, search p95 / maximum | 588 on the earlier cluster | 12.6 / 13.6 in 150 s | 13.6 / 13.9 | | 2 / 10, missed |
| Settlement, commit p50 | 5.5 on the earlier cluster | 0.68 | 0.87 | | 1.5 |

A second column, the burst within 10 s, and the analysts with faults were not run.

## Where the time goes

**Warm.** A typical worker computes for 0.22 s of a 0.95 s search, and the leader waits for the passes during 85% of it. The slowest
machines set the time, and moving chunks between three replicas evens out only part of that.

**Cold.** In the first run, the sort ended 16 s after the commit, and building, summarizing and the passes took 15 s more. The same
search gets faster with each table that the processes have seen ([the exchange](exchange.md)). Slow machines were still compiling kernels
90 s after their start, and the first touch of a page costs 4 to 5 ms per MB on these machines. After a restart or an eviction no row
moves, but every chunk is decoded and summarized again. Storing summaries with the blocks was not built.

**Twelve double-seasonal orders** are slower than in 0.2.0. Workers computed for 1.2 to 5.4 s of a 10.7 s search. A profile showed the
leader placing all waiting chunks again after every response, for 4.3 s on one thread. Placing only those that can run cut that to 0.6 s, and
the search to 9 or 10 s, so it was not the main cause. The likely one, from reading: states are handed along groups that are about as long
as a worker's run, and clustering and balancing now cut those runs into pieces, which then wait for each other.

**Settlement** is in [its own entry](corrections.md#on-the-reference-cluster).

## The whole cluster on one core

`bench peer --workers 1 --runs 4 --r-runs 0`, alternately, on one core of an eight-core machine. It is a regression, and was not profiled.
The warm-up now also covers TLS and more loops, and each table is now sorted into blocks before its chunks are built.

| Cold search of 1e7 rows, s | a802460 | 9d4d0b1 |
|---|---|---|
| The first after the start | 28.1, 22.3, 19.2 | 39.9, 30.0, 29.3 |
| The second | 4.3, 2.9, 3.6 | 6.2, 4.9, 4.9 |
| The fourth | 2.3, 1.8, 2.6 | 4.7, 5.0, 3.6 |

## Faults on real machines

`check --connect --seed 31 --rows 5000000 --duration 190` ran at 9d4d0b1 on the reference cluster. One coordinator lost power, a partition
cut off another with 13 workers, all workers lost power, all coordinators lost power, and one was paused. It compared 158 models and
209 acknowledged writes, with no violation. Its tables were too small for the checker's test of clustering.
