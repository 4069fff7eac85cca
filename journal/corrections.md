# Scattered corrections

## Problem

Settlement replaces about 8,000 single days all over a series in one transaction. In 0.2.0, tombstones were one list in commit
order. The leader filtered and sorted it for every block, under the lock that every pass needs, and each request repeated the
ranges for every block. Compaction rewrote one block at a time, and 8,000 tombstones made all of a shuffled table's blocks due at
once. On 2e8 rows, a search took 8.3 s after the first such transaction and 26 s after the eighth.

## Tombstones

A row is deleted if the latest deletion of its key is later than its block. So only the latest matters, and the tombstones are
disjoint ranges in key order, each with a commit order. A maximum for each 128 of them lets a query skip the older ones.
A request has the commit order of each block and its keys' tombstones once; the worker combines them.

| Option | Outcome |
|---|---|
| A persistent tree | Not built. A commit copies a list of references, 4 bytes a tombstone, and clustering keeps the list short |
| Resolved ranges for each run of blocks, cached on the leader | Not built. Each correction adds a block with its own order, so requests would still grow as transactions times tombstones |

## Compaction

| Option | Rows written for each corrected row, at 1e9 rows | Outcome |
|---|---|---|
| Rewrite blocks in place, in parallel, at 0.2.0's threshold | 2,600, computed: every block after every transaction | Kept with a higher threshold, for tables without room to cluster |
| Rewrite a key range from all its blocks, at one tombstone for each 4,096 rows | 85, computed | Chosen |
| The same at one for each 1,024 rows | 21, computed | Up to a million tombstones in the catalog and in every count of rows |

A rewritten range is committed as a deletion and an insertion that are ordered just after the version that was read. That needs no
new kind of manifest entry, lets ranges commit independently, and retires a block that spans the table when its last range is done.

Two races showed on paper, and `ManifestHistoryTest` now draws both. A merge that read a block before a range was replaced brought
the old copies back, and a `TRUNCATE` dropped the tombstone that should have hidden a running compaction's output. The first idea,
refusing a compaction whose sources had left the table, would have lost a whole table's clustering to the deletion of one small
block. Instead a table has one compaction at a time, and keeps its tombstones until that ends.

## Result of these two changes alone

`bench corrections --transactions 25`, 2e8 rows, four workers, one run on a machine with a load average near 50. Chunks were still
rebuilt through the network.

| Warm | After transaction 1 | 2 | 4 | 8 | 16 | 25 |
|---|---|---|---|---|---|---|
| 0.6-1.0 s | 2.1 | 1.6 | 1.2 | 2.5 | 0.7 | 1.0 |

## Growth over 100 transactions

`bench corrections` samples the live heaps after a full collection, the catalog's files and the writes. Three workers with heaps of 1.2 GB, on a
loaded machine:

| Rows, and days a transaction | Coordinator heap after 0 / 50 / 100, MB | Worker heap, MB | Catalog files, MB | Rows rewritten for each corrected row |
|---|---|---|---|---|
| 5e7, 2,000 | 22 / 43 / 51 | 73 / 146 / 134 | 1 / 5 / 9 | 62 |
| 2e7, 8,000 | 22 / 37 / 46 | 73 / 203 / 195 | 1 / 17 / 34 | 51 |

A class histogram showed that the coordinator's growth is cached summaries of older versions and Raft's
cache of log segments, which both have limits. The workers' heaps stop at the limit of their summary cache.

The catalog's files did not level off. A snapshot was due every 10,000 records, and a transaction logs six records and 330 KB, so the log would have
reached 550 MB, all of which a restart replays. A snapshot is now also due after 16 MiB, and a worker releases a chunk's
summaries with the chunk. With both, `bench corrections --rows 2e8 --transactions 100` on a machine with eight cores gave:

| After transaction | 0 | 10 | 30 | 50 | 70 | 90 | 100 |
|---|---|---|---|---|---|---|---|
| Coordinator heap, MB | 29 | 48 | 59 | 60 | 62 | 61 | 70 |
| Largest worker heap, MB | 56 | 160 | 196 | 202 | 208 | 214 | 215 |
| Catalog files, MB | 1 | 4 | 11 | 4 | 11 | 18 | 8 |

The disks held 2.2 to 3.2 GB from the eleventh transaction on. For each corrected row, 80 rows were rewritten and 544 bytes written to all
replicas. A search after a transaction took 1.18 s at the median, against 0.55 s warm.

### The workers' heaps

They still rose by 0.3 MB a transaction. The guess was the cache of fetched corrections, which kept those of retired blocks. Class histograms
on 5e7 rows and 2,000 days confirmed that leak, but as the smallest of three causes. From transaction 12 to 98, a worker grew by 39 to 82 MB:

| Cause | Evidence | Cure |
|---|---|---|
| The buffer pool was only cleared after 2 s without use, so it stayed at its all-time peak | 33 to 51 MB more in byte arrays, with about 2,000 to 3,400 more instances | Every 10 s, drop the buffers that were free throughout |
| So did each compute thread's scratch arrays | Up to 41 MB more in arrays of longs and doubles, with nine sets throughout | Discard them every 10 s |
| Overlays of retired blocks and rewritten ranges | 88 to 173 entries became 894 to 1,000; about 2.5 MB, from the bytes moved | A build evicts those of its chunks that it does not use. At most 122 entries remain |

Dropping a chunk cannot release its overlays, because every correction drops the chunk and its successor needs them. So those of a dropped
table stay until they are evicted. The cures were only measured together: one run of each version with 2e8 rows, on an otherwise idle machine with 32 cores.

| Largest worker heap after transaction, MB | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 103 | 325 | 396 | 436 | 445 | 460 | 462 | 480 | 537 | 511 | 517 |
| After | 120 | 307 | 322 | 333 | 250 | 306 | 301 | 273 | 245 | 238 | 229 |

A search after a transaction took 0.59 s before and 0.55 s after, at the median. The last took 0.44 s, against 0.28 s warm. The disks held 2.9 to
4.3 GB, and for each corrected row, 65 rows were rewritten and 450 bytes written.

### The leader's heap

In that run it still rose from 58 to 81 MB. Three quarters of such growth were the summaries of earlier versions of the series, which no search can
open again. They now leave the cache with any of their chunks. One run each of 2e7 rows and 2,000 days, on a loaded machine:

| Coordinator heap after transaction, MB | 0 | 20 | 60 | 100 | 140 | 200 |
|---|---|---|---|---|---|---|
| Before | 26 | 43 | 61 | 67 | 73 | 88 |
| After | 26 | 42 | 52 | 51 | 52 | 59 |

About 0.07 MB a transaction remains. Histograms show two cache entries, probably the drawn readings at the boundaries of changed chunks, which stay until they are
evicted. They also show the outcomes of fits and the samples of Ratis's metrics.

## On the reference cluster

[The release's measurements](release-0.3.0.md) have the times. The first run showed two more costs of blocks times tombstones, which
need a table that is still unsorted and has 1e5 tombstones. No one-machine run had enough blocks or replica groups to show them.

| Cost, from a 35 s profile of the leader | Cure |
|---|---|
| Each request that counted keys had its own copy of all tombstones: 18 s of CPU and 2.8 GB of live heap. A 0.9 s collection then cost the leadership, in both runs | Requests that need most tombstones share one message |
| After each commit of ranges, every unsorted block scanned all replaced ranges to learn that it was not fully deleted: 13 s on the apply thread | Test the block's last key first |

With both cures, one run had no election, a longest collection of 66 ms, and tables that were ready after 72 s instead of 108. Its searches were no faster.

A search after a transaction spends its time on the workers, in this order: short and long summaries, the passes, energies, and
building the chunks. 8,000 random days touch nearly all of a table's 1,677 chunks, and a changed chunk computes its draws and all
of its summaries again. Updating a summary by the difference of the changed rows would cost what the corrections cost, but its bits would depend on the
history of writes. Summaries of smaller pieces of a chunk would keep the bits, but [were slower](chunk-rebuild.md#summaries-of-pieces) than a cheaper scan.

## Scans and uncommitted sorts

Found by reading, and checked by counts in tests, not by timings.

| Cost | Cure |
|---|---|
| Each request of an aggregate, and each block of a scan, selected and encoded its own copy of the tombstones | `TombstoneSelector` gives them the shared message |
| Each page of a scan carried that message, and its worker indexed it again | The message has an id, and a worker caches the index. A test's scan of 16 blocks sends it twice, once to each worker |
| A worker listed the deleted ranges for every block, and searched the block for each | Blocks of one commit order share the list, and the search skips the ranges that lie between two rows |
| A search used an uncommitted sorted block only if its range was unchanged, so 8,000 corrected days repeated the whole exchange | The block takes the commit order that its commit will give it, and later writes apply on top |

The last is safe only while the snapshot still has every tombstone that is later than the sort. That holds while the compaction is open,
or if the snapshot has all blocks that were sorted. Filtering a scan's rows on the coordinator would also bound the work, but a query on a
few time ranges would then fetch whole blocks.

The table has 1,677 chunks instead of 954 whatever its writes. A chunk is a power-of-two interval of keys, and 2^31 seconds hold 1,193,046 half
hours, which exceeds 2^20, so each chunk has half of them. `--chunk-rows 1200000` would give 839. Intervals of exactly 2^20 rows would move with
every late row, and intervals in units of the time grid would need that grid before the layout.
