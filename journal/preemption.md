# The end of a pass on machines whose speed varies

## Problem

On the reference cluster, a pass of twelve orders took 0.77 s although the median worker needed 0.37 s. Chunks were already divided by
[measured speed](chunk-placement.md). A trace of every attempt in 28 such passes showed why that is not enough. The logarithm of a worker's
speed had a standard deviation of 0.17 between workers, and of 0.20 from one pass to the next on the same worker.

## Options

The trace was replayed offline, with 8 ms for each message. The second column scales it to a faster kernel.

| Design | Pass, ms | At 0.4 times the work | Verdict |
|---|---|---|---|
| Shares by average speed | 768 | 312 | The starting point |
| Hold back 15% at each end of a run, for whichever holder is free first | 616 | 261 | Three messages for every worker, also when none is slow |
| The same in two or three shrinking pieces | 613 to 620 | 271 to 284 | The messages eat the gain |
| Take half of what a running worker has left | 573 | 239 | Needs two attempts to own one task in the scheduler |
| **Preempt the slow worker, and divide the rest again** | Not replayed | | Chosen. It costs one round trip more than the row above, and the protocol already sends unfinished items again |
| Any worker may take any chunk | 416 | 175 | Every worker would hold the whole series |

Work cannot leave a replica group, so the slowest group bounds the gain.

## Result

30 one-core workers, 9e8 feeder rows, one set of processes with preemption switched off and on alternately. Each figure is the median of eight searches.

| Warm search, s | Off | On |
|---|---|---|
| First version | 1.07, 0.71 | 0.85, 0.68 |
| A search's own passes do not make a worker busy | 0.88, 0.73, 0.75 | 0.68, 0.65, 0.70 |

Two mistakes were found on the way.

- A late fit often starts a second pass. The first version then saw no idle worker, and shared only the small pass.
- A chunk that another worker had summarized lost its cached summary, which added 0.1 to 0.2 s after a correction. Summaries are no longer preempted, and a
  partial one returns to the worker that computed it.

The simulation found a livelock. A helper was sent the same request forever if it had evicted the chunk with its history.

## Hedges under concurrent searches

With forty analysts, a worker that had just been given a second search looked like a straggler. Its peers were as busy, had no second copies yet, and built 50 to 190 chunks,
which made stragglers of them. A probe now tells a contended worker from a stopped one.

| `bench analysts --scale 0.3 --window 60`, two runs on those workers | Chunks built by passes | p95 of each run, s |
|---|---|---|
| Before | 1,436 | 4.6, 2.8 |
| With the probe, and faster summaries | 0 in the first 100 s | 4.6, 2.4 |

The p95 hardly moved, because the slowest searches were the first to need a summary. That led to [preloading](preloading.md) after a first search.
Counting a job's own attempts as contention was wrong: a slow worker then escaped the hedge in passes that hand states on.
