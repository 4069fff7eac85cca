# The rounds of a search with gaps, and their tails

## Problem

On the reference cluster, the workers of a warm search with missing days computed for 12.4 s and waited for 10.2 s. Its call log showed four causes. The search now takes about three passes, so the cost of each matters more.

| Cause | Evidence |
|---|---|
| Fits fell out of step | Passes of one search overlapped, and their starts were 0.1 to 0.2 s apart: the batcher's timeout |
| Long tails | The mean worker of a pass was busy for 0.34 to 0.44 s, and the last ended after 0.61 to 0.95 s. One replica group was among the last in three of the five passes that I read |
| Lost preemptions | A worker was preempted 5 ms after a request for 32 chunks began, and ran them all in 220 ms beside two idle helpers |
| No second copies for a minute | They waited for the commit of the sort, about 35 s, and a preload then limited them to one chunk a second |

None of the changes alters a bit or adds a message.

## One pass for each round

`PassBatcher` closed a batch when every fit had a task in it, or after a timeout. A fit in another pass, or one that waited in a `Memo` for a nested order, cost that timeout in every later round.

| Option | Verdict |
|---|---|
| A longer timeout | Idles the workers whenever a fit is late |
| Wait for any running pass of the search | A late fit stays one round behind, which costs a whole pass at the end |
| **Count each thread's rounds** | Chosen. A fit that is behind runs at once, beside the others' pass, and one that is ahead waits for it |
| A waiter of a `Memo` reports itself as idle | It would still count as idle after the value is ready, and while a helper thread computes it |
| **Count the waiters of the threads that are in a pass** | Chosen. The batch polls for them every 5 ms, which took about 0.4% of a core |

A batch now holds 1,024 inputs a chunk instead of 256, so that the scans of twelve orders fit.

**I measured no gain from this.** With 5,000 small chunks on four cores, searches took 8.0, 6.3 and 5.9 s without the rules and 8.2, 6.8 and 5.9 s with them, alternating. By then the sample had put the fits in step.
A later run on the reference cluster had one pass for each round of its warm searches with missing days, 12 to 26 ms apart, but it had a new estimator too.

## Histories and views

| Change | Its own effect |
|---|---|
| Searches of the same chunks share the sequence of views, as those of a complete series did | With 5,000 chunks, the first request left after 354, 217 and 330 ms instead of 458, 356 and 391, alternating. It caches 768 bytes a chunk |
| Likelihoods read histories of 512 rows from peers too, and on fewer than 1,024 chunks | Not timed. The driver had sent 4.6 KB for each run of chunks in each pass |
| A worker caches the longest history before a chunk, and cuts the shorter ones from it | Not timed. Each of the five lengths had been a fetch and a copy of its own |
| A short read of a view in memory bypasses the executor's queue | Not timed. Such reads had taken up to 0.4 s behind a pass |

A warm search's requests fell from 116 to 4 MB, mostly because no order takes the scan any more.

**Not built: caching chunk references on the workers.** They are about 1 MB a pass. Building and serializing a pass's requests took the driver under 20 ms of processor time, on several threads, and a worker spent 6% of its samples outside the tasks.
Nor is the longest history fetched at once: a table in time order needs one for almost every chunk, which would be 15 MB a worker for orders that need 0.2.

## Tails

I ran the real scheduler on the simulated cluster: 36 workers with 50 chunks of 8 ms, in 120 passes. The logarithm of a worker's speed had a standard deviation of 0.2 between workers and 0.15 between passes, and 3% of the workers stalled
for 0.1 to 0.5 s in a pass. The figures are a pass's time over that with perfect shares. The real cluster's was about 1.55.

| Three passes in a row, every 5 s | Mean | p90 |
|---|---|---|
| Before | 1.56 | 1.85 |
| Second copies on four workers of any replica group | 1.41 | 1.75 |
| **The same, and an overdue attempt is hedged once its helpers are idle** | 1.37 | 1.53 |
| Without stalls: before / after | 1.43 / 1.24 | 1.55 / 1.31 |

[An earlier replay](warm-search.md#what-failed) had found a tenth for copies across groups, and rejected them. **They cost network:** a second copy was built from a local block, and now its rows are fetched, again after each write to the chunk.

| Variant | Mean | Verdict |
|---|---|---|
| The early hedge alone | 1.51 against 1.54 | Its helpers are the rest of the same slow group |
| Two or eight peers; two replicas and two peers | 1.40, 1.34; 1.40, against 1.37 | Four stay |
| Idle holders offer help again after each result | 1.37 against 1.38 | No gain |
| Each pass divides the chunks between both holders by speed | 1.31 against 1.37 | Not kept. Chunks would lose their views, samples and summaries, which the simulation does not charge |
| A worker advances in all four peers' parts at once, not from the middle | 1.33 against 1.37 | Not kept. The worker would have to know the placement |
| The early hedge never penalizes the worker | | A test showed that the next pass then waits for a paused worker again. It now penalizes one that has not acknowledged its preemption |

Two changes on the worker have no timing. A request registers for preemption before it reads its histories, and a chunk that waits in the executor's queue no longer counts as begun, which had delayed the reply by one chunk.

Second copies are now built at full speed during a preload, and from sorted blocks that are not committed yet, but never beside the first search. In the simulation, 50 copies a worker exist within 10 s.

## Fifteen analysts

A queueing model of 15 searches in a minute, each with twelve of 24 orders, gave the slowest one's median time over 100 draws:

| Worker time of a search, s | 2 | 3 | 4 |
|---|---|---|---|
| No shared evaluations | 7.0 | 13.6 | 25.8 |
| **The [existing queue](scan-queue.md)** | 4.4 | 7.0 | 10.1 |
| One pass at a time | 5.7 | 9.4 | 13.5 |
| No limit on the wait, 48 tasks, and the earliest round first | 4.4 | 7.2 | 10.4 |
| No queue | 4.5 | 7.0 | 9.8 |

So the policy stays, and what matters is that evaluations can be shared at all. One slow task had kept its whole pass from being joined. While other passes scan the same chunks, it now gets a pass of its own.
Before that change, one real run on four cores, where a lone search of 9e7 rows took 2.0 to 2.5 s, had a slowest search of 5.1 s. Another user's short searches took 0.17 s at the median, and at most 1.2 s.

## What stands in the way

- **A cold search has no second copies,** so each of its rounds waits for the slowest machine.
- **A helper's first use of a chunk derives its view and its sample.** In a sample's round on the real cluster that took about 16 ms a chunk, against 7. Nothing prepares them in advance.
- **Slow tasks are not shared between searches,** and summaries are not preempted.
- **The driver's time is now mostly the starts:** about 125 ms of processor time for twelve orders, and 18 ms for their end states. So a complete series gains only its shorter tail, and stays well above 0.4 s.
