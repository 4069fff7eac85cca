# Replica groups and zones

## Problem

Two observations on release 0.5.2, whose [groups](placement.md) were recomputed from the list of workers for every block:

- Repair drew one of the next four workers by id for each block. Adding nine workers to twelve and decommissioning seven turned 4 replica sets into 87,
  and the share of three-worker losses that destroy a block rose from 1.8% to 24%. Nothing regrouped them.
- Placement knew no sites. With one of three cut off, 287 of a table's 5,034 blocks had no reachable replica.

## Which combinations of workers store blocks

| Option | Replica sets of 100 workers | Outcome |
|---|---|---|
| Groups recomputed from the worker list, with repair following them | 36 | Not built. Removing one worker shifts every later position, so nearly all blocks would move |
| Workers laid out by zone on a line that is cut into three rows | 100 | Not built. It is even for any zone sizes, but has 2.8 times the sets, and every change shifts all of them |
| Groups of exactly three, which overlap for left-over workers | 34 | Not built. Four workers as {1,2,3} and {1,2,4} put twice the bytes on two of them |
| Disjoint groups of three or more in the catalog, with one set for each member | 36 without zones, 34 in three | Chosen |

The leader stores the groups, and the state machine only keeps them, so a later release can plan differently without changing how old records replay.
Every coordinator applies the same pure planner to the stored groups and the current workers, so a write needs no record after a registration.
Without stored groups and zones, the planner gives the sets of 0.5.2, so an upgrade moves only what was scattered.

A block has no group id. Its destination is the set that shares the most workers with it, which covers a replaced member, a write that used a
substitute, and the blocks of earlier releases with one rule.

Workers without a zone form one zone. As zones of their own, three workers that were added without `--zone` at one site would form a group, and that site's loss would lose
rows. The cost is that the first labeled worker of a cluster is due a replica of every block, which is why moves wait for 30 s of unchanged groups.

## The outage of a zone

| Option | Outcome |
|---|---|
| Regroup the remaining zones | Not built. Twelve workers in four groups become eight in two, and most blocks move twice |
| Keep two copies until the zone returns | Not built. Two further losses would destroy rows for as long as the outage lasts |
| Keep the groups and the zone's replicas, and add a substitute while the disks have room | Chosen. After the return, one record drops the substitutes (`RegroupingTest`) |

A worker leaves its group only while at least half of its zone is up. Otherwise the first worker to return from an outage would be its zone's
only member, and the cluster would become one group around it.

Spares alone cannot keep a block out of a single zone. If the links to both other sites are slow, every hedge ends at a local worker. So a spare is
first taken from the same zone, and the commit checks the result. It demands two zones and not three, because one stalled disk in a small zone would otherwise stop all commits.

## Even disks

`Rebalancer` sorts ranges again, and skips tables with under two ranges for each worker. `DiskBalancer` copies whole blocks of any table. The two could undo each other for ever,
so a block moves only to a set that has less of its own table. `SimulationTest` requires that maintenance ends.

The switch `arimadb.replicaGroupings`, which gave each worker four groups, is gone: it multiplied the replica sets by 3.7, and [showed no clear gain](placement.md#sorted-ranges-one-grouping-or-four).
