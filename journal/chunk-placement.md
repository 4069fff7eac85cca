# Chunks on the replicas of clustered blocks

## Problem

Once a table is stored as one sorted block for each chunk, three mechanisms were out of date.

- An evicted chunk was written to a spill file, although the same rows are in a local block.
- A second copy was sent to a random worker, although two other workers store the block.
- Every worker had the same number of rows. Equal work differs by 2.3 times between machines, so the slowest set every pass,
  and the hedge delay had to tolerate that factor for all of them.

The goal for a lost or slow worker was 0.3 s added to a warm search.

## A series larger than memory

Deleting the spill files alone gives a livelock: a build of more chunks than fit evicts its own first chunks before the request
that needs them arrives. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| The worker remembers each evicted chunk's blocks, and rebuilds it on a read | The list goes stale with every compaction, and a fetch would block a compute thread |
| The coordinator builds a window, and then processes it | Concurrent searches evict each other's windows between the two calls, unless leases are added |
| The request carries the build, and the worker pins and processes the prefix that fits | Chosen. The protocol already sends unfinished items again, a cold search loses a round trip, and the coordinator no longer tracks builds |

The first guess was that a cyclic scan needs most-recently-used eviction. Plain LRU suffices if a request first marks all of its
present chunks as used: the victims are then the chunks that the scan has passed. With room for 64 of 80 chunks, a pass
rebuilds at most 24, against a floor of 16, and 80 for an unaided LRU. `ChunkLoaderTest` holds that bound.

## Simulation

30 workers have 50 chunks of 6e5 rows each. A search has two passes. A chunk takes 2 ms a pass and 5 ms to build, speeds are spread
over a factor of 2.3, and each call varies by a further 0.8 to 1.25. Times are virtual, from one seed. The warm time is the mean of searches
17 to 46, and each fault is the mean and maximum added in six trials. The simulation has no queueing on a worker, and its
build time is an assumption. 100 workers were too slow to simulate in the time available.

| Fixed groups of three | Warm, s | Crash | Pause | 5 times slower |
|---|---|---|---|---|
| Hedge on the replicas after 0.1 s + 2.5 times the mean | 0.330 | 0.22, 0.42 | 0.50, 0.87 | 0.44, 0.57 |
| That with second copies alone | 0.329 | 0.03, 0.10 | 0.29, 0.32 | 0.36, 0.55 |
| That with the hedge at 0.06 s + 1.5 times the measured speed's time alone | 0.332 | 0.23, 0.45 | 0.37, 0.77 | 0.32, 0.39 |
| Second copies, and shares by speed | 0.296 | 0.02, 0.05 | 0.29, 0.34 | 0.40, 0.59 |
| Second copies, and the new hedge | 0.329 | 0.12, 0.36 | 0.19, 0.30 | 0.17, 0.24 |
| All three (chosen) | 0.296 | 0.02, 0.05 | 0.16, 0.25 | 0.15, 0.20 |
| All three, on workers of equal speed | 0.258 | 0.05, 0.07 | 0.18, 0.20 | 0.18, 0.20 |

| `arimadb.replicaGroupings=4` | Warm, s | Crash | Pause | 5 times slower | Chunks built in 46 searches |
|---|---|---|---|---|---|
| No memory for second copies or moves | 0.329 | 0.05, 0.08 | 0.20, 0.31 | 0.20, 0.32 | 0 |
| Equal shares | 0.337 | 0.04, 0.11 | 0.11, 0.20 | 0.15, 0.25 | 0 |
| Move for a speedup of 1.2 | 0.256 | 0.03, 0.08 | 0.13, 0.16 | 0.13, 0.14 | 323 |
| Move for 1.1 (chosen) | 0.251 | 0.01, 0.03 | 0.11, 0.12 | 0.12, 0.13 | 406 |
| Move for any gain above 2^18 rows | 0.247 | 0.02, 0.03 | 0.17, 0.41 | 0.12, 0.13 | 614 |

Shares by speed gain only 10% in fixed groups, because load cannot leave a group, and the slowest group sets the pass.
With four groupings they gain 25%, which is all that the uneven speeds had cost. **Fixed groups miss the goal when memory has
no room for second copies**, since two workers must each build half of the lost share. Six large series fill the reference workers that far.

The hysteresis is not perfect: on equal workers, noise caused 128 builds in 46 searches, of 1,500 chunks.

## Processes

`benchmarks/scripts/time-uneven-workers` ran on a quiet 32-core machine: six pinned one-core workers in two groups, 1.8e8 rows and twelve
orders, three clusters at once. The commits before and after the change alternated three times. A limit of 85 s a run cut
some off, so each cell lists the runs that got that far. All results of a run had the same bits.

| Seconds | Spill files and copies | Replicas |
|---|---|---|
| Warm, median | 0.42, 0.42, 0.47 | 0.44, 0.41, 0.45 |
| One worker paused | 1.10, 0.96 | 0.69, 0.74, 0.76 |
| One worker killed | 0.48 | 0.47, 0.58 |
| One worker shares its core with a busy loop: median of searches 7 to 12 | 0.62, 0.58 | 0.55, 0.48, 0.52 |
| The same, and another worker paused | 1.03, 1.09 | 0.81, 0.72, 0.82 |
| 180 MiB for 240 MB of chunks, median | 0.61, 0.57 | 0.66, 0.59, 0.54 |
| The same, and one worker paused | 1.44 | 0.93, 0.97, 1.17 |

A pause adds 0.25 to 0.33 s instead of 0.5 to 0.7 s. Rebuilding costs about as much as reading spill files from the page cache did.

`bench faults --rows 3e7 --workers 6 --runs 2`, on a loaded machine, added 0.06 to 0.08 s for a paused worker, 0.05 s for a slow one and
0.05 to 0.07 s for a killed one, to a search of 0.09 s.

## Hedges that move rows

Just after clustering, a sorted block has one replica. On 100 machines that differed by 4 times, the earlier policy fired about 20 hedges
in a cold search, and each repeated the exchange for its chunks. Such a hedge now waits up to twice as long, and builds are
compared only with builds. Neither change was timed alone.

Comparing builds had a flaw, which the simulation found. A tiny build had waited 2.9 s for its history, and its time was scaled up by
the ratio of the sizes, so a stalled worker with a full chunk was not hedged within 10 minutes. The wait no longer counts, and the
scaled time has an absolute bound.
