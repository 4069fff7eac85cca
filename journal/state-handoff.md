# Handing states from chunk to chunk

Roots that decay within about a chunk no longer use this: see [seasonal seeding](seasonal-seeding.md).

## Problem

Correction sent the state of every chunk through the coordinator: out of the first pass, into the second and out again. With
the Hessian, `(2,0,1)(1,0,1)[48](0,1,1)[336]` has about 26 KB of state. On 2,862 chunks, the count of 3e9 rows, one warm
fit moved 577 MB. The coordinator also ran the transfer once for each chunk. Beyond 256 MiB of states the fit was refused,
and below that, concurrent fits had no limit.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Seed each chunk from the rows before it | A weekly coefficient of -0.9 needs 1e5 rows, 800 KB for each worker. It does nothing for a root on the bound, where a fixed weekly cycle puts it |
| Seed each chunk from its predecessor's end state from zero | The same restriction to roots that decay within a chunk, so correction would remain as a second mechanism |
| A parallel prefix scan along the merge tree, with the lower levels on the workers | Workers must keep or recompute every chunk's end state between passes. With two slow factors, or repeated roots, the states depend on all earlier passes. A hedge that covers part of a node needs states that the coordinator never saw |
| One sequential run for each worker | The rounding would depend on the placement, against P6 |
| Fixed groups of chunks that run sequentially | Chosen |

A group is a long chunk, so correction, its refinement, compensated sums and the boundary check apply to it unchanged. Its
length follows from the chunk count and the order. A group that spans two workers continues in a second request, with the
same arithmetic. Moving such a group to one worker was rejected because each order has its own group length.

The cost is parallelism. A worker with 28.6 chunks finishes after 32 chunk times, for any group length from 4 to 32,
and one with 50 chunks after 64 for a length of 32 (computed, not measured). Running the chunks that another worker waits for
first would remove that loss, and has not been tried. On 1,000 workers most would be idle during such a pass; there, sending all states would take longer
still. So groups are used only above 2 MiB of states, and leave more than 64 of them.

Nothing rechecks a handed state numerically, since it is the true state. What can go wrong is its transport, so hashes of the
states that were produced and consumed must cancel in the merged sums.

## Measurements

One warm fit of the order above on 23,445,504 load-shaped rows in 2,862 chunks, with 3 workers of 2 cores on a busy machine.
Bytes are those of all the coordinator's sockets, and include the iteration on the 23 canonical tiles, which has no groups.

| | Passes on the 2,862 chunks | Their duration | Sent | Received | Fit, three runs |
|---|---|---|---|---|---|
| Every chunk's state | 4 | 18.7 s | 250 MB | 328 MB | 26.7 to 27.5 s |
| Groups, and no short lanes | 2 | 0.55 s | 21 MB | 25 MB | 5.9 to 6.4 s |

The log-likelihoods were equal. Two passes went because groups are long enough for the coupled transfer.

The times include a second change, which was not measured alone. Stack samples showed the workers in the scans between lanes
of 1,024 rows, each with thousands of state values. A chunk now runs as one lane unless its lanes are 8 times as long as the
MA lag.

`(1,0,1)(0,1,1)[336]` on 2e7 rows in 156,250 chunks was refused for 2,011 MiB of states. It now takes 15 s.

On feeders of the same length, in 5,031 chunks, the start is exact and a fit is one gradient evaluation. One warm order moved
8 MB, and twelve moved 88 MB. With 100 workers, each order adds about 100 handoffs. The twelve gave the same bits with a worker
paused and with one killed during their passes.
