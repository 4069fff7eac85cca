# What a fit reserves

## Problem

With heaps of 4 GB, three searches of 32 double-seasonal orders ran a leader out of memory, and one fit in chunks of 200 rows
did the same to every worker. Each allocation had a limit of its own or none, and nothing bounded their sum: states, summaries
behind soft references, 16 statistics for each chunk, and the sums in flight, which are 2 MB a node at 2^18 lags.

Neither crash remained when this work began, probably because summaries had moved to the canonical tiles. The first case
had 42 of 96 fits complete after 6 minutes, and the second was refused. The missing bound was the same.

## Options

| Option | Result |
|---|---|
| One worst-case reservation for each fit | The longest summary and compensated Hessians are rarely needed, but would decide how many fits run |
| A reservation at each allocation | A fit that holds states waits for a pass's memory, which other such fits hold: a deadlock |
| Reservations for steps that wait for nothing else | Chosen: an evaluation on the rows, any other pass, an evaluation on a summary |

A statistic does not fit that pattern, because fits use it until the search ends. If it were only cached, an eviction would
make each of its thousands of uses a pass. So an open series holds its statistics, in another share than its steps, and is
admitted only while the longest summary fits in half of that share. Concurrent searches on one series each count it. A third
share was needed for the user's sessions: their write buffers fill half of a share, so a search in an open transaction would
have waited for its own commit.

Start states kept for the next evaluation could not be optional memory, since the bits would then depend on the load. They are
kept up to 1 MiB, and not counted.

Sums in flight are split by running a pass in windows of chunks. That idles workers, but it happens only with hundreds of
megabytes of sums, when the coordinator's link is the bottleneck anyway.

## Measurements

2e7 shuffled rows, on a 32-core machine with a load average of 35 to 60, so the times are noisy. *Searches* are three of
`(0..3,0,0..3)(0..1,0,1)[48](0,1,1)[336]` in chunks of 8,192 rows; *short chunks* is `(1,0,1)(0,1,1)[336]` in chunks of 200.
Meanwhile another user repeats a twelve-order search on a short series. No fit failed and no process exited. The gain in time
comes from [groups of chunks](state-handoff.md), not from the budget.

| Load | Workers, heap | Time | Other user: median, maximum |
|---|---|---|---|
| Searches, from psql | 3, 4 GB | 3 min | In a later run, over its first 100 s: 84 ms, 945 ms |
| Searches on feeders, from psql | 3, 700 MB | 86 s | 11 samples: 224 ms, 342 ms |
| Short chunks, from psql | 3, 4 GB | under 30 s | 72 ms, 926 ms |
| `bench overload`, `SEASONAL_SEARCHES` | 3, 4 GB | 3.9 min | 69 ms, 3.6 s |
| The same | 1, 4 GB | 6.1 min | 55 ms, 6.7 s |
| `bench overload`, `SHORT_CHUNKS` | 3, 4 GB | 41 s | 164 ms, 2.2 s |

The benchmark's maxima miss the goal of 1 s, and their cause was not isolated. Its window also covers the generation of the
table, its processes had 2 or 3 cores, and two benchmarks ran at once. `BASELINE`, run alone, had a maximum of 113 ms.
From psql, with 4 cores, the slowest
searches fell in the first seconds, during the layout.

## Overload on idle machines

`bench overload --workers 2` with 4 GB heaps on eight cores, one run of each scenario. The other user's slowest search took 4.7 s beside
343 cursors, against a goal of 1 s; its median was 31 ms, and the cause was not found. It took 1.0 s beside short chunks, and at most
0.53 s in the other scenarios. The seasonal searches were stopped, unfinished, after about three minutes; on 32 loaded cores they took 3 to 4.
[memory-budget.md](memory-budget.md#all-scenarios-on-an-idle-machine) has later runs of every scenario.
