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

## Measured

Twelve tables of 100,000 rows in 156 blocks, on local processes; one run. The loss share is that of all three-worker losses that destroy a block. The sets were counted from the files.

| Step | Workers | Replica sets | Loss share | Disks, kB |
|---|---|---|---|---|
| Release 0.5.2, new | 12 | 4 | 1.8% | 1,825 to 1,906 |
| It adds nine workers and decommissions seven | 14 | 45 | 12.4% | 0 to 3,149 |
| Upgraded, 34 s later | 14 | 8 | 2.2% | 1,240 to 2,403 |
| Another 20 s later, after balancing | 14 | 8 | 2.2% | 1,572 to 1,618 |
| Restarted in zones of 5, 5 and 4 workers, 54 s later | 14 | 5 | 1.4% | 1,852 to 1,882; four workers 762 to 1,113 |

The last row shows a limit. Each zone stores a full copy, so the four-worker zone sets the maximum, and the two pairs that share a position hold about half of it each. Evening
them out would need groups that share workers, and would not lower the maximum. Decommissioning one whole group of twelve workers gave 20 sets in 0.5.2, and gives 3.

## The outage of a zone

| Option | Outcome |
|---|---|
| Regroup the remaining zones | Not built. Twelve workers in four groups become eight in two, and most blocks move twice |
| Keep two copies until the zone returns | Not built. Two further losses would destroy rows for as long as the outage lasts |
| Keep the groups and the zone's replicas, and add a substitute while the disks have room | Chosen. After the return, one record drops the substitutes (`RegroupingTest`) |

A worker leaves its group only while at least half of its zone is up. Otherwise the first worker to return from an outage would be its zone's
only member, and the cluster would become one group around it.

In seven losses of the leader's zone with six workers, the longest pause was 2.6 s for a write and 4.8 s for a search ([the table](../docs/replication.md#losing-a-zone)).
All 1,679 acknowledged rows remained, and every search had the same bits. Blocks were back on their sets 4 to 21 s after the zone was started again.

Spares alone cannot keep a block out of a single zone. If the links to both other sites are slow, every hedge ends at a local worker. So a spare is
first taken from the same zone, and the commit checks the result. It demands two zones and not three, because one stalled disk in a small zone would otherwise stop all commits.

The first simulation reported that repair used the disk reserve in 21 of 100 seeds. The simulated workers had ignored `keeps_disk_reserve`, which real ones
enforce, and the planner's free space is up to a heartbeat old. With that check in the simulated workers, no seed fails.

## Even disks

`Rebalancer` sorts ranges again, and skips tables with under two ranges for each worker. `DiskBalancer` copies whole blocks of any table. The two could undo each other for ever,
so a block moves only to a set that has less of its own table. `SimulationTest` requires that maintenance ends, and found a second cycle that I had
not foreseen: `Rebalancer` gave ranges to a group with a full member, a substitute took the third replica, and repair moved the blocks back to the substitute's group.
A move that needs a substitute no longer starts.

Repair first copied one block at a time to each worker. On an overloaded machine that was 10 to 15 small blocks a second, and refilling two workers with
5,000 blocks each exceeded the 4 minutes that `arimadb check` allows. Small under-replicated blocks are now copied eight at a time; the gain is not measured.

The switch `arimadb.replicaGroupings`, which gave each worker four groups, is gone: it multiplied the replica sets by 3.7, and [showed no clear gain](placement.md#sorted-ranges-one-grouping-or-four).
