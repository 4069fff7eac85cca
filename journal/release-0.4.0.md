# Measurements of release 0.4.0

Two reference clusters ran at once, on hosts that they may have shared. On the first, release 0.3.0 (ba9e6af) and this release alternated three times.
The new runs are three successive commits: 7c0af9b1, b0b7a610 with a trace of the leader's jobs, and a966ec50. All other figures are single runs of one of them.
The later changes to [compensated arithmetic](delta-basis-kernel.md), [seasonal roots](seasonal-roots.md), [the Hessian check](summary-hessian-check.md) and cache eviction were not timed there.
On one machine with 1e8 rows, three alternating runs gave a warm p50 of 0.19 to 0.37 s before them and 0.21 to 0.30 s after.
[Performance](../docs/performance.md) has the commands.

## 3e9 feeder rows

| Seconds | ba9e6af (0.3.0) | 0.4.0 | Goal |
|---|---|---|---|
| The load | 36.5, 42.6, not recorded | 19.8, 24.4, 31.3 | No slower |
| Cold, the first search after the start | 27.4, 31.0, 29.5 | 17.6, 17.2, 16.9 | 6, missed |
| Warm, p50 | 1.37, 1.38, 1.88 (cut short) | 1.07, 1.04, 1.04 | 0.4, missed |
| Warm, p95 | 4.03, 3.07, 3.70 | 1.20, 1.27, 1.39 | 0.7, missed |
| New orders, relative to their repeat, at p50 | | 1.1 to 1.2 | 1.3 |
| After an append | 1.6, 2.1 | 1.12, 1.37, 1.26, 0.97, 0.72 | 0.6, missed |
| After a correction | 5.3, 3.7 | 1.31, 1.30, 1.16, 1.14, 0.81 | 0.6, missed |

The figures of 0.3.0 in the next table come from [its own cluster](release-0.3.0.md), so they are only a rough comparison.

| Seconds | 0.3.0 | 0.4.0 | Goal |
|---|---|---|---|
| Cold, a later table: shuffled / in time order | 17.3 / 12.4 | 15.3, 9.8 / 9.4 | 3 in order, missed |
| 30 s after a restart; no bytes moved | 10.6, 18.2 | 6.2, then 3.3 and 1.3 | 3, missed |
| Evicted | 11.8 | 5.6 | 2, missed |
| A second column, 3e8 rows on 10 workers | | 3.8 | 2, missed |
| Added when a worker loses power; later searches are as before | | 1.4, 0.5 | 0.3, missed |
| `(2..5,2,1..3)`: first / repeated | 1.7 / 1.2 | 1.14 / 0.9, one pass | 1.5 |
| One double-seasonal order: first | 15.7 | 6.1 | 6, missed |
| The same, warm | 1.8 to 2.1 | 1.13, 1.76, 0.89 | 1.5, missed once |
| The same, after a correction | 3.1 to 4.8 | 1.8, 2.5, 1.6 | 2, missed once |
| Twelve double-seasonal orders, warm | 9.1, 9.3 | 3.5 to 3.7 | 6 |
| A value filter: first / repeated; `arima_gaps` | 2.6 / 0.5 to 0.8; 0.13 | 1.16 / 0.58; 0.10 | 2 |
| Forty analysts in 60 s, p95 / maximum: the first burst, with both faults | 9.4 / 14.4 without faults | 9.7 / 10.2 | 1.5 / 3, missed |
| The second and third bursts | | 6.0 / 7.7, 1.4 / 1.8 | |
| Within 10 s, p95: all / short series | | 6.4, 4.8 / 0.68 | 3 / 0.3, missed |
| Short series while a table clusters, p95 | | 1.23 | 0.4, missed |
| Settlement with both faults, search p95 / maximum | 13.6 / 13.9 | 2.5 / 6.6 | 2, missed / 10 |
| Its slowest search in the first / last minute | | 1.1 / 1.6 | 2 |
| Its commit, p50 | 0.87 | 0.82 | 1.5 |
| Bytes moved for each corrected row of 16 bytes, over 136 s | | 14 | 32 |

The 62 models of the third run are within 3e-16 of sequential fits, which took 369 s on eight cores. The settlement run's last models have the bits of a fresh load.

## Rows at full precision

| Seconds, on the same machines | ba9e6af | 0.4.0 | Goal |
|---|---|---|---|
| 3e9 rows of `--shape NOISE --seed 77`: load | 119 | 255 beside the second cluster, then 121 | No slower |
| Cold, `(0..3,1,0..2)` | 40.7 | 54.3, then 40.5 | 7, missed |
| Warm, over-differenced; at most 4 passes | 3.5 to 7.3 | 3.4 to 4.6 | 1.5, missed |
| 1e9 rows of `--shape ARIMA` on 10 workers: load / cold | 184 / 113 | 166 / 88 | 25, missed |

So the cold search at full precision gained nothing on 100 workers, although the [bulk transport](cold-sort.md#the-bulk-transport) gained a quarter of the sort on 27. It moves 29 GB, and was not profiled at
this size. The same load took twice as long while the other cluster ran, which points to the hosts' shared disks or network.

## Where the time goes

| Phase of a warm search | Seconds | Floor | Bottleneck |
|---|---|---|---|
| Opening the layout | 0.02 | | |
| The starting rule | 0.1 | | The leader's optimizer, on four cores |
| The pass | 0.54 to 0.94 | 0.10 at the multiply-add limit, and twice that on a shared core | A worker is busy for 0.38 to 0.54 s on average, and the slowest replica group ends the pass |
| Two catalog commits | 0.05 | | |

Against the slowest group, moving chunks between replicas and [sharing the end of a pass](../docs/layout.md#sharing-the-end-of-a-pass) were both built. Neither can use a fourth machine.
On 30 workers, a warm search took 0.65 to 0.70 s. Once the second cluster had stopped, one search of `(0..3,1,0..2)` took about 0.5 s when it was repeated 100 times.

| Phase of the first cold search | Seconds | Bottleneck |
|---|---|---|
| The sort, with the chunk builds | 9.2 to 9.5 | The network tunnel, compilation, and the slowest machines. It takes 4 s on [27 workers](cold-sort.md) with the same rows each |
| Describing the time grid | 0.6 | Each of these is a barrier that waits for the slowest of 100 workers, in code that has hardly run |
| The first levels of the summary | 1.9 | |
| Moments, the second level and the passes | 4.3 | |

The floor of the whole is 1.5 s. A restart, an eviction and a second column pay the last three phases and the decoding again. [Preloading](preloading.md) hides
part of that after a restart, but it competes with the workers' warm-up. [Cheaper rebuilds and summaries of pieces](chunk-rebuild.md) were the other designs.

**Bursts.** The first began 5 s after the loads, so it probably still paid for sorting and summaries; that was not traced. Within 10 s the workers are saturated: 15 passes over the longest series
need 6 s of each worker. One scan for concurrent searches was not built. The writes between them give each its own snapshot, and the loops, which it would not share, are 70% of a pass.
While a table clustered, some writes took 6 to 7 s. Two concurrent loads of 3e9 rows took 2.9 minutes.

**Settlement.** Three of the 40 searches took over 2.3 s. One met the leader's failover, and one fetched a transaction's rows itself, before any preload had.
A search in that position still costs what the changed chunks cost, and not what the corrections do.

## The last fault runs

`bin/arimadb check` ran at e010c5cc. The local runs each had an eight-core machine, and the first three together cover all 15 kinds of fault.

| Seed | Faults | Result |
|---|---|---|
| 14001 | crash, log-damage, old-catalog, snapshot, reduction | No violation in 398 models |
| 14002 | stalled-disk, full-disk, open-transaction, foreign-worker, slow-read | A coordinator could not restart: its port was in use. After the fix below, no violation in 1,133 models |
| 14004 | copied-worker, decommission, clustering, rebalancing, delete | No violation in 1,189 models |
| 14006 | crash and clustering, with `--rows 1200000 --chunk-rows 65536` | No violation in 177 models |
| 14010 | `--connect --rows 5000000` on 13 machines with TLS: power loss of a worker, a coordinator, all workers and all coordinators; a partition; a pause | No wrong model among 150, and no lost write among 230. **It failed on one unexpected error** |

The local launcher assumed that ephemeral ports start at 32768, and on these machines they are 16384 to 32767. It now reads the range (d6cb44b3).

The error of 14010 was the server's refusal of a query string with more than the documented 1,000,000 tokens, which the checker itself had sent. It now sends
that many rows with `COPY`; the run was not repeated. Its tables were too small for the test of clustering.

**Unexplained.** `LogDamageTest.damagedLogCannotOutvoteTheOnlyIntactCopy` failed once, with a truncated log and no synced index, while two test suites ran on one
machine: the damaged coordinator became a voter. By reading `Admission`, that needs an answer from the stopped leader's address. `CatalogCluster` does not reserve
its ports, so another test's new coordinator may have given one. That is not confirmed, since those tests keep no log. Three repetitions passed.
