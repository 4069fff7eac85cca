# Replica placement

## Problem

A table of 3e9 rows has 2,862 blocks. Each distinct replica set is one more combination of three machines whose loss
destroys data. A cold search also waits for the worker with the most rows, so each table must be spread evenly.

## Options

One simulated placement of 2,862 blocks with three replicas. The loss probability is that of three random machines
forming a replica set. Repair sources are the other workers that hold blocks of one sample worker.

| Workers | Policy | Replica sets | Loss probability | Largest load / mean | Repair sources |
|---|---|---|---|---|---|
| 100 | random | 2,840 | 1.8e-2 | 1.32 | 79 |
| 100 | three consecutive workers on a ring | 100 | 6.2e-4 | 1.01 | 4 |
| 100 | disjoint groups | 36 | 2.2e-4 | 1.01 | 2 |
| 1,000 | random | 2,862 | 1.7e-5 | 2.33 | 16 |
| 1,000 | three consecutive workers on a ring | 1,000 | 6.0e-6 | 1.05 | 4 |
| 1,000 | disjoint groups | 336 | 2.0e-6 | 1.05 | 2 |

## Decision

Disjoint groups, in round-robin order. The cost is that only two workers can feed a repair. By estimate, they send a
full 8 GiB disk in about 45 s at 100 MB/s each, which is acceptable. Much larger disks would favor the ring.

## Sorted ranges: one grouping or four

Once blocks are sorted ranges, a worker's chunks can be rebuilt locally only by the other replicas of their blocks. With disjoint groups,
two workers take over all of a lost or slow worker's share. `-Darimadb.replicaGroupings=4` gives each quarter of a worker's run other
partners. Both were run on the reference cluster, with 3e9 feeder rows and twelve orders.

| | One grouping | Four |
|---|---|---|
| Chance that three of 100 machines hold all copies of some block, computed | 2.2e-4 | 8.2e-4 |
| Cold, s | 31.6, 27.4 | 27.5 |
| Warm p50 of twelve searches, s | 1.21, 1.42, 1.36 | 1.20 |
| One search repeated eight times, s | 0.86-1.25 | 0.65-0.99 |
| The same three times, with a worker paused just before, s | 0.74-1.09 | 0.73-0.97 |
| Twelve double-seasonal orders, warm, s | 9.1, 9.3 | 10.1, 10.7 |
| Added by a pause without second copies, [simulated](chunk-placement.md), s | 0.37 | 0.20 |

With memory for second copies, neither shows a cost of the pause. Four groupings may be a fifth faster on plain orders, but that is
one run, and no more than runs of one grouping differ. They are slower where states are handed along a worker's run. That does not pay
for 3.7 times the risk, so the default stays 1.

## Mistakes in the first version

Each was found by reading the code, and now has a test.

- All tables shared one round-robin cursor, so tables written alternately were each unbalanced. The cursor is now per
  table.
- The cursor also visited dead workers, and their blocks all fell to the next live group. It now skips dead, late and
  nearly full workers.
- A replica counted at the commit even if its disk had been replaced since the write. The commit now verifies or copies
  again the blocks of any worker that restarted, lost a block or was removed during the transaction. Refusing the commit
  was the simpler option, but one restart would then fail a long load. A worker that is down at the commit still counts,
  and repair replaces it later.

## Registration

1,000 membership clients, each with its own connections, started at once against three Raft coordinators, all in one
cold JVM on a 32-core machine with a load average near 32. In one run, all were live on every coordinator after 15.6 s,
and all had the full directory after 15.7 s. The time was not profiled, and includes the clients' own work.

## Which workers form a group

Ids follow registration, and machines that start together register in order of speed. With groups of consecutive ids, the slowest
three shared their blocks, so neither the [exchange](exchange.md) nor a pass could move work off them.

| Order | Groups that one added worker changes | Outcome |
|---|---|---|
| By id | The last | Replaced |
| A stride of a third of the cluster | All | Not built. Each enlargement would add 2.2e-4 to the loss probability |
| By a hash of the id | Half, on average | Not built, for the same reason |
| An incremental shuffle: each worker in turn swaps with a position drawn from its id | The last and one other | Chosen |

The gain was not measured alone. The evidence is the earlier pair of runs in which starting the workers in random order cut the sort from 21 s
to 15 s, and those also differed in their start. Blocks of earlier releases keep their groups, which doubles the loss probability until they are gone.

The change moved the draws of `BalanceScenarioTest`, and one scenario then failed: it slowed a worker that still held half of a crashed
neighbour's chunks. The simulated workers refused all background builds, even when empty, so the restarted one never took its share back.
