# One scheduler, and its simulation

## Problem

Four loops hedged calls, three retried them, and a coordinator had three views of worker health. They read the system clock
and blocked a thread each, so none could be tested without real processes, and the chunk scheduler had no unit test. A search
during which a worker was paused took 1.27 s instead of 0.3 s (layout.md). A 79 MB reply looked like a silent worker, and was
requested again until the fit's timeout.

## Decisions

These were decided by reasoning, except where figures are given.

**The scheduler owns the state machine, and a job owns its policy.** One formula for stragglers was the first idea. But a pass
must not hedge until most workers have finished, while a write with two of three replicas hanging must. So an attempt answers
one question, its hedge delay, and "the worker is dead" and "the leader changed" are both a delay of 0.

**Events are serial per job, not per process.** One event thread would decode and merge the replies of all searches. A
sequential executor per job keeps the code single-threaded, and in the simulation all of them share one queue.

**The transport is gRPC's `Channel`.** The simulation implements that class, so the stubs, error codes and deadlines are the
production ones, and no interface exists for tests alone.

**Blocking code stays blocking.** Maintenance is sequential code whose safety argument depends on that. The simulation runs
further events inside a blocked call, instead of handing a token between real threads. That costs no context switch, but
blocked calls resume in last-in, first-out order, so some interleavings never occur.

**A straggler is avoided at once, not when its job ends.** Hedging a chunk needs the last values of the chunk before it, which
is usually on the same paused worker, and that read waited for its own hedge. Simulated, 100 workers, two passes:

| Virtual seconds | Healthy | Killed | Paused |
|---|---|---|---|
| Avoided when the job ends | 0.052 | 0.060 | 0.600 |
| Avoided at once | 0.052 | 0.056 | 0.198 |

With six real workers on one machine and 2e7 rows, warm searches took 0.08 to 0.11 s. One during which a worker was paused took
0.20, 0.24 and 0.21 s, and one after a kill 0.27 s.

**Messages are cut short, not split in advance.** Only the worker knows the size of a task's output. It stops at 16 MiB, and the
scheduler already assigns again whatever a reply lacks.

**A crash needs evidence.** Counting replays would fail a long fit during a rolling restart. The JVM's fatal error report
separates a crash from a kill. Counts in the catalog would halve the number of crashes with three coordinators, but need a new
record, and the next leader replays the search before the crashed one is back to write it. So they are local.

## Speed

`bench search --rows 2e7 --workers 4 --runs 3 --warm-searches 15 --skip-writes`, with and without the scheduler, alternated on one
32-core machine whose load average was 70 to 115. The differences are within that noise. No large cluster was measured.

| Median seconds, three runs | First cold | Cold | Warm |
|---|---|---|---|
| Separate loops | 5.7, 2.7, 3.6 | 0.87, 1.15, 1.10 | 0.19, 0.26, 0.28 |
| Scheduler | 5.2, 4.6, 4.9 | 0.94, 0.72, 0.69 | 0.21, 0.15, 0.20 |

## What the simulation found

All were failures of progress, and each needed a worker that stalls but still sends heartbeats.

| Defect | Rate | Fix |
|---|---|---|
| A job never hedged once most workers had failed earlier in it, even after they recovered | 3 in 1,000 seeds | That rule now only delays the hedge by 30 s |
| Repair trusted a worker that it could not list, and never replaced it | 2 in 5,000 | A failed listing drops the inventory |
| A job never hedged while several attempts ran and none had finished, as behind a stalled relay | 3 in 5,000 | A long delay, and hedges bypass relays |

The last was first fixed by hedging only if the attempts were on a minority of the workers. Two more seeds showed that wrong.

Five edits of production code tested the checks, on 150 seeds each: no comparison of pass ids failed 36, reuse of outdated
chunks 26, one worker counted as three replicas 150, and deletion of every unrecorded file 34. A repair that dropped each new
replica again failed none, because the replicas were complete for a moment. They must now stay so for 30 s, and it fails 52.

One planted fault was not detected in 3,000 seeds: a worker that ignores the copy token of a deletion. It needs a delayed
deletion of a surplus copy that repair has chosen in the meantime. `BlockReplicationTest` covers the token, and the simulation
does not.
