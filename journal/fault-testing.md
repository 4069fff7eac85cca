# Fault testing

## Problem

A fit's correct answer depends on which concurrent writes it saw, and under faults a client often does not know whether
its own write committed. The checker must find the snapshot without trusting the server.

## Design

| Option | Outcome |
|---|---|
| Map `snapshot_version` to rows | Rejected unbuilt: a server that pins the wrong version would agree with itself. |
| One writer per table | Rejected unbuilt: no concurrent commits, and an unknown write can still commit after its successor. |
| Clients lock key ranges, and each write adds a marker row | Chosen. Concurrent writes commute, so a snapshot is a set of writes. Each scan reveals that set and narrows the commit time of every unknown write. The cost: concurrent writes never overlap. |

A TCP proxy cannot duplicate a call or lose only its reply, so the proxies speak gRPC. The first plan gave each node its
own proxy addresses by repeating `--coordinators`. Repeated list options accumulate, so the launcher's advertised port
now depends on the source node instead.

## Sensitivity

The first runs all passed, which says little. So besides the planted histories of `HistoryCheckerTest`, three bugs were
compiled into a copy of the product, and each was run once with `--seed 2 --duration 60`.

| Planted bug | Violations that it caused |
|---|---|
| A cached chunk is reused whenever its row count matches | 21, in 56 searches; those printed were wrong models |
| One task result in 2,000 is counted twice | 9, in 69 searches. At least 3 were within 1e-6, and only the bitwise comparison found them. |
| A coordinator reads its local catalog without asking the leader | 1, in 53 scans: a write acknowledged 53 ms earlier was missing |

Stale reads are the weak case: one short run can miss them.

The logs and the code also showed what the first schedule never reached: chunks always fitted in memory, and nothing
depended on a repaired replica. Hence the small memory budget of odd seeds, and the final loss of four disks in two steps.
Relays need 256 workers, or
`-Darimadb.treeMergeWorkerCount=2 -Darimadb.twoStageWorkerCount=2`.

## Findings

- **A repeated `request_id` failed with `42P01`** if it had `time_from` or `time_to` and the table had been dropped, because
  the bounds were parsed with the table's schema first. A client that had lost the first reply would conclude that no
  search existed. The bounds now use the time type stored with the original search. The checker at first missed this too,
  as it allowed `42P01` for any request after a drop.
- No wrong model, lost write or hang in the runs below.
- The checker's final reads were quadratic: one query by `request_id` per search took over 4 minutes with 4,240 fits, and one
  listing replaced them. That run (seed 6, 540 s, 24 clients) was stopped without a verdict after a further 10 minutes of
  checking on an overloaded machine. The possible snapshots double with each concurrent write, so prefer more runs to more clients.

| Seeds | Options | Models compared |
|---|---|---|
| 1 to 5 | 30 to 150 s, first schedule | 1,868 |
| 7 to 10, 30 to 35 | 60 s | 2,317 |
| 11, 12 | 120 s, `--rows 400000` | 546 |
| 20 to 22 | 90 s, `--workers 8`, relays on | 630 |
| 2 to 4, 40, 41 | 60 to 100 s, after the fix | 863 |
| 6 | 300 s, `--rows 2000 --clients 28`, after the fix | 1,322 |

Only the run without a verdict passed 10,000 log records, so no run in this table covers catalog snapshots. All of them used
only what is now the kind `crash`.

## Targeted faults

Release 0.1.0 passed all of the runs above, and still had ten faults that lost rows or stopped writes. Each needs a
sequence that random rounds almost never draw, such as a bit flip in an entry that is less than a second old while a
follower lags.

| Option | Outcome |
|---|---|
| More random rounds | Rejected unbuilt: the schedule damages a coordinator only while all others are admitted, and keeps no transaction open for more than 1.5 s, so no number of rounds reaches these states. |
| One test for each fault, with its own assertions | The modules have those. They know what to look for, so they miss a second fault nearby. |
| Scripted rounds under the random workload, checked by the same history | Chosen. A round fixes the order of steps and draws their targets and delays. It starts and ends with a recovered cluster, which keeps it within P7. The cost: two such faults never overlap. |

Stalled and full disks must be injected into a running process of any version, without privileges.

| Option | Outcome |
|---|---|
| FUSE, `fsfreeze` or a small file system | Rejected unbuilt: they need root. |
| `LD_PRELOAD` | Rejected unbuilt: it needs a C compiler. |
| A hook in the product | Rejected unbuilt: Ratis does its own I/O, and older releases would lack the hook. |
| `--patch-module` with a rewritten `FileChannelImpl` | Chosen. It misses `FileOutputStream` and mapped writes, and it fails overwrites too, which most full file systems allow. |

### Sensitivity

With a built checkout of 7ab38b9 in `DIR`, each kind was run once:

```text
bin/arimadb check --installation DIR --seed 2 --clients 2 --faults KIND --duration 1
```

| Kind | Result on 7ab38b9 | Seconds, on a busy machine |
|---|---|---|
| `log-damage` (`--duration 40`, two rounds) | 30 violations, all from the second round: acknowledged writes lost, wrong models, and "block exists with different contents" | 80 |
| `open-transaction` | COMMIT succeeded, and the scan failed for 4 minutes with "workers [1, 2, 3] are down" | 379 |
| `slow-read` | `57P03`, "block is not stored on this worker" | 63 |
| `delete` | 24 of 360 conditions differed | 82 |
| `old-catalog` | 236 violations: lost tables and fits, and reused search ids | 71 |
| `foreign-worker` | 39 violations: scans returned the other cluster's rows | 63 |
| `copied-worker` | A copy took its original's id | 64 |
| `decommission` | Four of six calls succeeded, and two workers remained | 288 |
| `stalled-disk` | No commit for 4 minutes | 260 |

One round of `log-damage` is not enough: in the first round the release recognized the damage. `snapshot` and `full-disk`
have no known fault of that release to find, so `DiskHooksTest` shows that the disk faults reach a server, and a `snapshot`
round waits until the lagging follower's entries are purged on both others.

### Mistakes

- The first `full-disk` run passed because no fault was injected. `ClassTransform.andThen` combines the method filters of
  two body transforms with AND, so neither hook was inserted. Only the absence of errors in the nodes' logs showed it.
- The first `copied-worker` check only read rows. Two copies took over, the third replica served every read, and the run
  saw nothing. It now compares the workers' addresses.
- With `--installation`, the checker reported a wrong model because its own, newer sequential fit found a lower minimum.
  It now compares such models only with that installation's run without faults.
- The first `open-transaction` round, which is the one in the table, destroyed the third replica after 31 s, before repair
  starts: compaction had rewritten every committed block, so `arimadb_replication` was healthy. It now waits for 65 s.

### Findings on later code

The first runs on the code that fixed those ten faults found three more, which are fixed.

- `delete`: an `IN` list with constants of several types still differed. With a `date` column,
  `ts IN ('2024-04-07 02:15', timestamptz '2024-04-07 02:15+11')` selected no row and deleted 44.
- `full-disk`, in 5 of 6 runs: a coordinator whose Raft log had just failed answered `XX000` instead of `57P03`.
- A run of all kinds (`--seed 1 --clients 3`, 1,426 models, 829 s): when a worker was killed, a job that listed one of its
  chunks twice failed a fit with "Multiple entries with same key".

## Power loss on real machines

`arimadb check --connect --seed 7 --rows 1000000 --duration 170` ran at fdf5965 on three coordinators and 99 workers. Power was cut, which
drops unsynced writes, for one coordinator, all coordinators, all workers and one coordinator again. In between, a partition cut off the leader
and three workers. There was no violation in 698 acknowledged writes, 113 scans and 434 compared models. The clients stopped 110 s after
the end of the duration; what they waited for was not examined.

## Clustering

Clustering replaces a table's blocks while writes, deletions and searches continue. The simulation could not have seen it go
wrong: a simulated write was one number added to every chunk that it overlapped, and nothing was deleted or planned.

### The simulation

A simulated block now holds keys and random values, and the model is the multiset of acknowledged rows. A chunk has at most 32
of them, and each stands for 1, 2,048 or 32,768 rows, so the coordinator's thresholds see realistic sizes.

| Option for code that blocks | Outcome |
|---|---|
| Run further events inside the blocked call, as before | Rejected: waits end in last-in, first-out order, so an old leader's compaction can never finish during the new one's, and two plans of one table deadlock. |
| Virtual threads on a scheduler of the simulation | Rejected unbuilt: it needs a private constructor of the JDK, and a lock that parallel seeds share would wake a thread out of turn. |
| A thread for each blocked event, of which one runs at a time | Chosen. The cost: production code must wait in `Scheduler.await`, so `PlanCache` queues futures instead of holding a semaphore. |

1,000 seeds took 155 s of processor time at first, and 257 s with rebalancing and second copies, on an overloaded machine. The five
seeds with 1,000 workers are the slowest, at up to 45 s. Events at uniform times
would rarely meet a compaction, so each compaction draws up to two of its own. Of 1,000 seeds, 643 write during one, 420 change
the leader, 212 truncate and 104 drop the table; 410 build chunks from uncommitted blocks.

Besides the planted faults, eight bugs were compiled into the coordinator, and each ran against 199 seeds.

| Planted bug | Seeds that failed |
|---|---|
| A partial clustering hides all its ranges | 131 |
| A search reads a sorted range that has changed since | 101 |
| The plan of an older snapshot reuses a newer one's counts | 83 |
| Tombstones are dropped while a compaction runs | 28 |
| A compaction commits replicas on restarted workers | 0, then 6 |
| A compaction reads its base before it begins | 0, then 2 |
| Empty ranges are not replaced | 0: merging frees the blocks later |
| A compaction does not close an earlier one | 0: a deposed leader's commit is refused anyway. `ManifestHistoryTest` covers it |

The first of the two late catches needed a check at the commit, since P7 excuses a lost disk. The second needed deletions that
overtake a compaction's commands, since the simulated catalog has no latency.

| Finding | Seeds | Fix |
|---|---|---|
| Planning began while a block's only live replica was stalled, and waited for that call's 30 minutes after the others had returned. Every search and compaction of the table queued behind it. | 4 of 1,000 | A count has a timeout |
| A duplicated reply of another pass named a missing chunk beyond this job's, and the search failed with an index error. | 1 of 190 | Only the attempt's own indexes count |
| One worker without room kept a table unsorted for good, because it was given a share, and unsorted ranges go all together or not at all. | 13 of 600 | The fullest workers are left out |

The last one showed by accident: stalled simulated workers did not report their restored disk budget. No seed lost or changed a row.

### The history checker

A table of 20,000 rows clusters in a fraction of a second, so a fault at a random time misses it. The kind `clustering` has the
proxies hold `SortRanges` or `CopyBlock` until the fault is in place, and fails if no such call comes. Every local run must also end
with a block for each chunk of its largest table, which a load of four blocks cannot have otherwise.

| Options | Result |
|---|---|
| `--faults clustering --seed 1 --duration 100 --clients 4` | No violation in 449 models and 168 scans |
| `--faults crash,slow-read,open-transaction,full-disk,clustering --seed 2 --duration 1 --clients 3` | No violation in 782 models and 279 scans |

## An independent check of clustering, eviction and reduction

**Hedging.** Seed 453 of the simulation left a search unfinished. A stalled worker's hedge delay was 1,027 s, scaled from a tiny build
that had waited 2.9 s for its history ([chunk placement](chunk-placement.md)). The phase `planning` first suggested the plan cache, and then
the wait for a sort; a trace of the assignments showed the pass. Passes had the same flaw as builds: 20 ms for a last chunk of 10 rows
predicted over an hour for a full one. Scaling now adds at most 10 s. A cap on the ratio of sizes was rejected without measurement, since it would
also hedge healthy, expensive passes.

**Reduction.** No fault was certain to meet a reduction among workers, and at the default 20,000 rows a series is read whole instead.
The kind `reduction` holds `ReduceSums` on a table of 70,000 rows, and fails if no such call comes.

**P1.** The sequential fit continues from the chunked minimum, so it verifies that point and does not find it. Two references that
share no code checked a cluster of three workers with chunks of 8,192 rows, on feeders, noise and an ARIMA(2,1,2) series.

| Reference | Fits | Result |
|---|---|---|
| `Oracle`, with Newton steps from the estimate | 14 plain, over-differenced and seasonal orders, on 150,000 and 1.2e6 rows: 84 | Coefficients within 8.1e-9, log-likelihoods within 3e-16. Two fits were on the boundary, where only the log-likelihood is compared |
| R's CSS from its own start, with `reltol` 1e-14 | The 10 plain orders on 150,000 rows: 30 | R's log-likelihood was within 1e-7 in 20 and lower in 9. It was 4.3 higher for a fit on the boundary, which R does not enforce |

**Runs,** on an overloaded machine. A cycle of all kinds with eight clients needs about ten cores; two such runs beside a third were
abandoned without a verdict.

| Options | Result |
|---|---|
| `--faults clustering,crash --rows 400000 --seed 9104 --duration 150` | No violation in 512 models and 192 scans |
| `--faults reduction --clients 1 --duration 1`, seeds 9108 and 9109 | No violation in 39 and 56 models |

## Long chunks, rebalancing and load orders

The checker's chunks had 64 rows, and every table was loaded in random order. So no run could reach predicted states (a mean chunk of
32,768 rows), folded seasonal states, concatenated pages or the search of a load in time order. Its only seasonal MA root was on the
bound, and such a root is not folded. Hence `--chunk-rows`, three load orders and a list of orders with decaying seasonal roots.
JFR's method timing then counted these calls in 40 s of `--rows 1200000 --chunk-rows 65536`:

| Mechanism | Calls |
|---|---|
| `FoldedEvaluation.foldHistory` | 807 |
| `PeerHistories.readValues` | 164 |
| `ChunkViews.fillGaps` | 30 |
| `StatePrediction.computeStates` | 12 |
| `SliceConcatenator.encodeBlock` | 5 |
| `SeriesPreloader.preloadSeries` | 2 |

The kind `rebalancing` replaces a worker, and holds the calls that move ranges to it. The balance of an unchanged table is checked only
every 30 s, so a write starts the check. The first version used an ordinary write. The coordinator's log showed that this made two
ranges due, whose clustering was held, while the 60 ranges moved only after the fault. The write is now a marker row alone.

**A starved search.** `--seed 12001 --clients 3` with all kinds failed: the search of `reduction` was `waiting for memory` for over 4 minutes,
while more than 100 later fits of the same user finished. Each waiting series polled the budget, so a short one took the memory
before enough was free for a longer one. An owner's series are now admitted in order. The cost: a short search waits behind its user's long one.

The memory was full because about ten searches on different snapshots evicted each other's chunks from workers with 80 KB each: a pass over
550 chunks took 7 s, with 400 retries, and fits took up to 10 minutes. Nothing limits the searches by the workers' memory; that is unchanged.
Without faults no such backlog formed: passes averaged 115 ms and 1 retry, against 142 ms and 43 in release 0.3.0, side by side on an overloaded machine.

**At the default chunk size,** 3e7 feeder rows were fitted in 16 plain and three seasonal or double-seasonal orders: complete, with 1% of the rows missing,
and after each of six corrections next to chunk boundaries (in the first build, after deletions).

| Comparison | Result |
|---|---|
| Two or three workers, a load in time order and a new table for each correction, against five workers that were killed and paused, a shuffled load, warm caches, concurrent searches and AVX2 | 563 fits on four builds, all bit-identical, with equal pass counts |
| `Oracle`, with one Newton step from the estimate | 13 fits: coefficients within 5e-11, log-likelihoods within 7e-16. One was on the boundary |
| The same with two steps, on 1e7 rows with real, negative, oscillating and nearly double MA roots of modulus 0.999 to 0.9999, and on feeders | 13 fits: coefficients within 4e-11 |
| `fit --sequential`, with drawn values | 9 fits, all equal |

Bulk connections need TLS, which the local cluster lacks. Four workers with TLS sorted a shuffled copy of that series 30 times, and one was
paused or killed each time, nearly always once the bulk ports had sent 5 MB. All fits had the bits of the load in time order, and all checksums matched.

**Runs,** on an overloaded machine, with two or three clients. The last five follow the fix of the admission. The machine was less
loaded in the repetition, so its backlog may have been smaller; `SeriesMemoryTest` shows the order.

| Seed | Faults and options | Result |
|---|---|---|
| 12001 | All, with a private `java.io.tmpdir` | Abandoned: that directory holds the port reservations, and a node could not restart because its port was in use |
| 12001 | All | The starved search, in the tenth kind. No wrong result in 1,324 models |
| 12002 | `rebalancing` | No violation in 173 models |
| 12004, 12006 | `crash`, the first also with `clustering`, `reduction` and `rebalancing`; chunks of 65,536 | No violation in 258 models |
| 12005 | `crash,clustering,rebalancing`; chunks of 16,384, relays on | No violation in 177 models |
| 12001 | `crash,reduction,rebalancing` | No violation in 498 models |
| 12008 | `full-disk,foreign-worker,clustering,delete` | No violation in 353 models |
| 12010 | `crash,clustering`; chunks of 65,536 | No violation in 136 models |
| 12011 | `log-damage,old-catalog,snapshot,stalled-disk,decommission` | No violation in 178 models |
| 12001 | All: the failed run again, unchanged | No violation in 2,329 models |
