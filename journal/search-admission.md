# Searches whose chunks exceed the workers' memory

## Problem

No full cycle of `arimadb check --seed 30001` had passed since release 0.4.0; [earlier attempts](bugs/searches/slow-under-faults.md) blamed eviction, but could not reproduce
the delay with it. An odd seed gives five workers 80 KB each, for tables that grow to about 600 KB. The clients submit one to three searches a second without waiting for them,
so a cluster that serves fewer falls behind without limit.

The method was to query `arima_fits` and `arima_iterations` of the running check, with thread dumps and profiles of its processes. The machine was shared with builds, at load
averages of 25 to 75 on 32 cores, and for some minutes its host took half of the processor time. Each figure is one observation. They rank the causes, and are no benchmark.

## Causes

| Seen | Cause |
|---|---|
| `no search has called ReduceSums`, in both runs of 0.5.2. In the second, the search had finished after 17 s | A peer does not rebuild an evicted history. Every partial sum failed in both rounds, and the summary took the direct path |
| `waiting for workers: worker 3 completed none of its tasks`, with all workers up | A report of evicted chunks counted as a failure, and delayed the whole job by a backoff |
| 130 to 300 retried chunks in each pass of 300 to 500, which took 0.3 to 55 s | A worker returned after each window of memory, and concurrent requests shrank the windows to one chunk. Each return cost an assignment of all remaining chunks, and a history |
| Workers waiting in `PeerHistories` | A history of 4,096 rows was 64 calls in turn |
| Old searches `queued` while later ones ran | After a kill, searches that look like its cause run one at a time. That multiplies any slowness, and is unchanged |
| `was never seen finished` | No hang: after its first timeout the checker stops polling |

Rebuilding itself took 6% of a worker's samples. That is why the earlier experiments, which counted rebuilt rows, saw no delay: the cost is in round trips, and it grows with the
number of running searches, so a backlog lowers the throughput that would clear it.

## Changes, in order

| Change | Outcome |
|---|---|
| Admit by bytes. Repeat a failed partial sum with the coordinator's history. No backoff for evicted chunks | The round of reduction passes, and six searches build each chunk once. With half of the processor time stolen, 144 fits queued, and passes took 4 to 55 s |
| One call to a peer for a whole history. Cache the queue's comparison of snapshots, which had taken 40% of the leader's samples | Not separated from the load, which fell |
| Estimate shared chunks from blocks instead of key ranges. No backoff for an evicted history | Passes of the largest table still took about 3 s, with 300 retries |
| A worker runs all windows of a request. A worker that has evicted gets the means to build all chunks of that series | Passes took 0.8 to 2.7 s with 0 to 180 retries, beside ten other searches. The queue stayed short, although the likelihood had meanwhile become the default, with three times the passes |
| A worker whose part exceeds its memory shares it with the other replicas | Before, one worker was saturated and four were half idle, with passes of 3 to 9 s on a saturated machine. A chunk moves to a new primary only once that has built it as a second copy, which full workers refuse |

**A mistake that affects the table.** From its second row on, admission was in effect off: a search's time range had moved to another field, and the estimate read the empty old one.
The process test passed, since its tables have one block. So those rows show the other changes alone. `FitServiceTest.searchQueuesUntilItsChunksFit` now covers it.

**Wrong guess.** Admission alone was expected to be enough. But the largest table nearly fills the memory by itself, so even one search evicts.

## With all changes

A cycle beside the full test suite, on about 5 cores, kept its queue at about two minutes, and compared 2,112 models. In its ninth kind, clustering, a worker exited by itself after four
others had been killed, which failed the run. The nodes' logs (`-Darimadb.logDirectory`) showed an error of the harness: the fault `OLD_DISK` had restored a copy of that worker's directory from before its decommissioning,
and a decommissioned worker stops, as documented. The harness now deletes the copy with the worker, so the next `OLD_DISK` saves and restores one of its new identity.
The seed's first cluster then passed, with 4,772 models compared. Its run with zones found [a mean that was 1.1e-6 off](likelihood-estimator.md#finite-differences).
A pass over the largest table still took 2.5 s there, now without retries: the workers rebuild its 600 chunks on every pass.

## The rule of admission

In each size class, searches start in the queue's order while their chunks fit, and always one. Snapshots of one column count their common blocks once; counting each
in full would run 40 analysts of one table six at a time. An owner's four guaranteed fits need no memory, and do not delay an earlier search, which they could otherwise starve.

Admitting after planning would give exact chunks. It was not built: a planned series holds the coordinator's heap, and would wait for searches that may need that heap.

**Cost.** While a slow search fills the memory, the larger searches of its class [run four fits at a time](bugs/searches/guarantee-for-large-searches.md).

## Found on the way

The changed timing made seed 530 of the simulation fail: a range whose deleted and added rows nearly canceled was never clustered again. `ClusteringPlanner` now also counts the rows of the later blocks that a range encloses.
