# Seasonal searches on long series

**Problem.** In release 0.3.0, on 100 workers and 3e9 feeder rows, `(2,0,1)(1,0,1)[48](0,1,1)[336]` took 16 s the first time, 2.0 s warm and 3.1 to
4.8 s after a correction. The twelve orders `(0..2,0,0..1)(0..1,0,1)[48](0,1,1)[336]` took 9.2 s, against 7.1 to 7.8 in 0.2.0.
Every order took two passes, and [handed its states](state-handoff.md) along groups of 64 chunks, which placement cuts into pieces.

Cluster figures below are from 20 one-core virtual machines and a four-core coordinator, with 6e8 rows. That is the reference cluster's load for each
worker, but a fifth of its stragglers. Hosts were shared and changed in speed, and each column but the first is one start of the cluster.
Figures in ns a row are CPU times on a heavily loaded machine, and repeat within about 15%.

| Seconds at psql | 0.3.0, first and last | Folded seeds | And reused buffers | And shared loops, warm-up, one level | And remembered sums |
|---|---|---|---|---|---|
| One order, first | 12.2, 13.4 | 15.6 | 10.6 | 4.8 | 4.2 |
| One order, the next three | 1.2-2.1 | 0.8-1.7 | 0.9-1.5 | 0.9-1.3 | 0.9 |
| After a correction | 2.2-3.4 | | 2.5-2.7 | 2.2-2.6 | 1.1-1.7 |
| Twelve orders, first | 14.6, 16.3 | 10.5 | 12.0 | 3.4 | 3.5 |
| Twelve orders, repeated | 5.3-10.2 | 3.8-6.3 | 3.3-3.7 | 2.7-3.8 | 3.1-3.2 |

The columns are not single changes: the third also has [preemption](preemption.md), and the fourth the new JVM options and transforms.
The sum of the log-likelihoods was the same in all 16 digits in every column, and it did not change while a worker was paused.

## Folded seeds

The twelve weekly coefficients are between -0.26 and -0.94, so all decay within 210,000 rows, a third of a chunk but three lanes.

| Option | Verdict |
|---|---|
| Run first the chunks that others wait for, shorten the groups, or give a group to one worker | Not built. Each keeps two passes, 88 MB of states, and a chain on the slowest machine |
| Hand on each chunk's end state from zero | Not built. It needs a round of requests before every pass |
| Seed each lane with the whole recurrence | Not built. Three lanes of seed for each lane of work |
| **Fold the history into two periods, and seed from those** | Chosen. It takes two multiply-adds a row and 6% more steps, and needs no knowledge of the filter graph |

The history, 2 MiB for each run of chunks, comes from a peer and stays in the worker's cache, so a warm pass moves neither rows nor states.
The earlier entry had rejected seeding for that traffic.

Two things failed at first. With the Hessian and a root of 0.99, the folded periods are 1e4 times the signal, and their rounding
failed the boundary check; such tasks now use correction. And each run had one attempt with peers, so every preempted run took its history
through the coordinator, four at a time. Any progress of the pass now allows another attempt.

## The kernel

The floor of the largest order is 23 multiply-adds a row, about 0.5 ns. It takes 7 ns alone, and the twelve take 42 to 48 ns together. Two thirds
of that is the sweep, which is bound by the second-level cache: each weekly signal takes 50 KB for eight lanes.

| Variant, twelve orders | ns a row | Loops to compile |
|---|---|---|
| Loops as large as the registers allow | 48 | 15 |
| **A loop for each filter and for every four products** | 55 | 8, which all periods share |
| Two filters in a loop | 57 | 19 |
| The generic kernel | 90 | 0 |
| Tiles of 32 or 64 steps | 30 to 40% slower | |
| Tiles of 256 or 512 steps, longer windows, or longer turns | Within the noise | |

The slower layout was chosen. During the first search of twelve orders, workers had spent more time in the JIT compiler than in the kernels.
The shared loops are compiled in the warm-up, for 1 s of CPU.

The large loops also had a fault, in 0.3.0 too. With 12 or 13 filters, C2 sometimes left vector operations uninlined, and which loop it hit varied with the build. The order
then stayed on the generic kernel. With at most 8 filters, none failed in the same check.

Not built: applying all MA filters first, which leaves 9 of 15 filters, and ring buffers in one hand-written loop. They might halve the time, but need
a second state layout at the boundary to the first chunk.

## The first search

A trace of the 10.6 s gave 1.1 s for the first level, 3.5 s for 2^18 lags, 0.9 s for 2^14 lags, 1.8 s on the coordinator, and 3.3 s for the pass.

| Cause | Change | Phase before and after, s |
|---|---|---|
| Each chunk allocated 28 MB. Zeroing and collecting were half of the summary's samples | Buffers are reused. A local benchmark showed no gain, as [before](summary-reduction.md), so only the profile on a one-core machine revealed it | Mean CPU of a worker in summaries and collections: 5.8, 3.6 |
| The nested order without the weekly MA term began on 2^14 lags | An order with a weekly difference begins on 2^18. Alone, it now pays for the longer level | 0.9, 0 |
| The coordinator ran its transforms and edge terms uncompiled | Its warm-up fits one seasonal order | 1.8, 0.2 |
| Workers compiled during the pass | The shared loops | 3.3, 1.3 |

2^18 lags are needed: an exact start takes `48 * 336 / 0.06` of them at -0.94. The slowest worker takes 1.4 times the median for them. Preempting
that step was not built.

## After a correction

Only one or two partial sums change, yet about six workers computed for up to 1.1 s. Balancing had moved the ends of their runs since the first search, and a
partial sum was only found on the worker that was asked for its chunks. The coordinator now remembers where each is. The cost is that a paused worker that is not yet
known to be slow delays the reduction by its timeout, where the hedged first step used to find it.

## Not cured

A weekly root next to the unit circle, as with `shape => 'load'`, still takes 14 passes with the Hessian, in groups that wait for each other.
Warm, on 6e8 rows, the one order took 16.3 s, and 15.5 s in 0.3.0 (one run each). [A later change](seasonal-roots.md) reduced it to 10 cheaper passes.
