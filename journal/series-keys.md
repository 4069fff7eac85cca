# Tables of many series: keys, uniqueness and corrections

## Problem

A utility's raw table is `(meter_id, ts, kwh)`. With the time as the only key, reading one meter scanned every block, and correcting one
meant deleting and rewriting all meters in that time range through the client: 4.7 s for a month of 2,000 meters. Nothing kept a
reading from being loaded twice.

## The key

Simulated manifests of 3e4 rows a meter, with daily appends, gave these rows rewritten by clustering for each appended row:

| Layout | Arriving by meter / by time, 1e5 meters | Reading one meter | Outcome |
|---|---|---|---|
| **Partition, series, time in 64 bits** | 9 / 9 | 26 ranges | Chosen. Blocks, the sort, tombstones and the change log do not change |
| Series, time | 25 / 115 | 1 range | Every append touches every block |
| Time alone | 1.1 | Every block | Needs a second kind of tombstone |

The first design left the id column out of the blocks, since the ordinal determines it. It is stored after all: a page of sorted rows has one or
two distinct ids, and workers that filter, group or join on the id would otherwise need a dictionary of megabytes with each request.
The cost is one more column in the sort.

## The dictionary

| Option | Outcome |
|---|---|
| Ordinals assigned in the commit | Two loads that each add a meter would conflict, after writing all their blocks |
| **A record of its own for new ids** | Chosen. An aborted load leaves unused ids |
| A persistent hash map of strings | About 150 bytes an id |
| **Immutable segments of bytes with open addressing, merged like a binary counter** | Chosen. 12 to 20 bytes beyond the id, and snapshots share segments |

A table that its transaction creates is not in the catalog yet, so its ids are statements of the commit. A million ids exceed the 4 MB record,
and go through the fragments that a restore already used.

## Uniqueness

| Option | Outcome |
|---|---|
| Probe each block's keys as it is cut | Quadratic: in a shuffled load, every block overlaps every other |
| A set of the transaction's keys on the coordinator | Unbounded for irregular times |
| **Read the statement's keys back in order, and probe in sorted batches** | Chosen. Linear, and also covers blocks that workers wrote. A statement that fits in the write buffer reads nothing back |

Concurrent writers are found as for DELETE: the change log refuses the commit, and a probe of the later blocks decides. A lock for each key
would need a record before the commit.

## Corrections

An upsert of one day of 1e5 meters changes 1e5 separate runs of keys, and a commit of 1e5 tombstones took 4.6 s.

| Option | Outcome |
|---|---|
| Deleted keys in blocks | Every reader, including chunk builds and the sort, would have to fetch them from other workers |
| Rectangular tombstones of ordinals and times | Changes every reader too, and does not cover deletion by value |
| Replace whole blocks | Conflicts with a running compaction |
| **A wide tombstone, and a new block of the rows that it must keep** | Chosen. Readers and the catalog are unchanged, and the worker's merge call writes the block. Clustering would have rewritten these ranges anyway |

The first version rewrote from 2,048 runs on. That was wrong for the main case: a range that spans several series covers their future times
too, so a correction of yesterday could never commit while today's readings arrived. Even exact tombstones conflicted, because the change
log merges 1e5 runs into 1,024 such ranges. Three changes fixed it:

- Each entry of the change log has the range of its times, and a conflict needs an overlap in both keys and times.
- A full log merges the entries of its oldest versions before it forgets any. Without that, four appends to 2,000 series each displaced the
  whole log, and an upsert of a day had not committed after ten minutes beside a writer of four commits a second. A test with one append had passed.
- A table of many series takes exact tombstones up to 262,144, packed into one statement of about 7 bytes a range instead of 47, and clustering
  rewrites them later. Only beyond that does the statement rewrite, and accept the coarser conflict.

Giving the wide tombstone the commit order of its snapshot would also have spared later rows, but a concurrent compaction could then
carry the deleted rows past it.

## The loader

`load --replace` used to read the stored rows, match them on the client, delete whole time ranges and send the other series back. Three classes
guessed from names and repeated values whether `1.10` was an identifier. A declared series column is now text and part of the key, so both
are gone. Tables without a key keep their refusals, as queries on a staging table: making `--replace` need a key would have broken every
nightly load into a table of an earlier release, and no statement adds a key to a table.

## Measurements

Single runs on one coordinator and four workers with heaps of 2 GB, on a 32-core machine whose load average was 60 from other work, so the
times are upper bounds. The table had 1e5 series and 3e7 rows, and another client appended 2,000 rows four times a second throughout.

| Statement | Time |
|---|---|
| Upsert of one day of every series, 4.8e6 rows from another table | 12.2, 8.5 and 6.5 s |
| UPDATE of one series, about 300 rows | 0.15 to 0.44 s |
| The concurrent appends, median and maximum | 0.14 and 0.69 s |

Before the dictionary tried the next ordinal first, a load in time order spent 37% of the coordinator's samples in its hash tables.

## Small commits

With a block and a record for each transaction, 32 writers reached 180 commits a second. Batches had been left out for two reasons, and a third appeared.

| Obstacle | Solution |
|---|---|
| A duplicate must fail only its own transaction | Each statement still checks its own keys. The batch names its oldest checked version and its exact keys. If it repeats a key or the catalog refuses it, its members commit one by one |
| A batch's block spans many series, so each INSERT would probe every uncompacted one | Coordinators cache the keys of small blocks. A block without the key needs no call, and its rows still count as gaps between runs |
| A full change log merged the oldest version that had several entries. After 4,096 commits that is always the newest, so every batch would conflict with the one before | The newest 2,048 entries stay exact |

Retrying a refused batch against the cached keys, instead of the last change, was rejected on paper: a follower needs a round trip more than the leader, and would never win.

## A million series beside a writer

| Option | Outcome |
|---|---|
| Copy the rows that arrived meanwhile into the rewritten block, and send the commit again | Not built. It is still a race, which a busy writer always wins |
| **Exact tombstones while the table is being written, in a commit of several records** | Chosen, up to 2^21. Without a writer, the rewrite remains cheaper for the catalog |

An UPDATE of two readings of each of 1e6 series now commits at its first attempt, in 9 to 25 s on a machine with a load average of 150 to 200. Applying it took 1.5 s of processor time on each coordinator, and a writer of
2,000 rows waited up to 5 s in the faster run. Until clustering had removed the tombstones, each of its probes sent all of them; it now sends those of its own keys.

## Upserts before clustering

On 100 workers, the first upsert of a day of 1e5 series took 44 s and the second 4.1 s. The first began just before the clustering of the new table's 864 blocks was committed, and its coordinator computed throughout.
Every block spanned two partitions, and so all keys of each of 48 batches, which it was sent. On one machine such a probe cost 1.2 ms, which would be 50 s for all. Such blocks now return their few keys in the batch's range.
With 170 blocks and 20,000 series, a first upsert fell from 5.0 to 2.9 s. The 100 workers were not timed again.

## What limits the corrections

| Goal | [Result](release-0.6.0.md#correcting-many-series) | Wall-clock profile of the session, on a busy machine |
|---|---|---|
| A day of 1e5 series in 5 s | 4.1 to 6.1 s once compiled | Its steps follow each other on one thread: probes 29%, reading the source 20%, merging the spooled rows 17%, editing 16%, the commit 8%. Overlapping them was not built |
| One series' month in 0.1 s | 0.08 to 0.38 s, falling as the code is compiled | Writing the block 34%, selecting the rows through a fragment and a query process 29%, the record 21%, the probe 12% |

Small commits to a table with a primary key reach 2,100 to 2,200 a second from 64 clients, against 2,700 to 2,800 without one.
