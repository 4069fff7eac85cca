# Repair, garbage collection and compaction

## Problem

Three background tasks remove data, while leaders change and messages arrive late. Deleting a needed replica is the one
failure that nothing can repair, so the design started from the deletions. The alternatives below were rejected by
reasoning, not built.

## Deleting files

| Option | Outcome |
|---|---|
| Send a delete when the catalog drops a replica | Rejected. Repair can put the replica back before the delete arrives, and a lost message leaks the file. |
| Fence workers by leader epoch | Rejected. It does not stop a delayed delete from the same epoch. |
| List, read the catalog linearizably, delete with a token that every copy invalidates | Unsafe. A deposed leader can list between the new leader's copy and its commit; its token is then valid and its read correct. |
| The same, with a log record of the leader's epoch between the listing and the decision | Chosen. A later leader's copy must then come after the listing. |

Two more cases added rules. A worker that takes over another's address would list blocks that all look surplus, so listings
and deletes name the disk. And a surplus copy can be the last one after two disks are replaced, so it is deleted only while
all replicas are available, and repair uses it as a source.

A write can be acknowledged, lose its disk, and commit after the new disk was listed. So a restarted worker is listed again
whenever a transaction closes that was open at that listing.

A missing replica stays in the catalog and is restored in place, which keeps the placement groups intact. Followers
therefore cannot tell health from the catalog, and would have called an empty disk healthy. The health view lists the
workers itself.

## Blocks of open transactions

Repair first covered committed blocks only, and a commit checked that its workers had not restarted, but not that they were
alive. With the three holders of an open transaction's block destroyed 70 s apart, the health view stayed clean, the commit
succeeded, and the table could no longer be scanned.

| Option | Outcome |
|---|---|
| Only refuse such a commit | Not enough: a load of an hour would fail for losses that repair absorbs in a minute. |
| Each coordinator repairs its own transactions | Rejected. It needs a second planner, and other coordinators' health views would not see the blocks. |
| A log record for every block | Rejected. It adds a third round trip to each one-row INSERT. |
| One record a second for all of a coordinator's open blocks, and one when a transaction reads its own writes | Chosen. The blocks join the replica map, so repair, health and decommissioning needed no new logic. |

The commit still copies blocks itself, since repair waits 60 s for a stopped worker. That makes it a second writer of
replicas, which the argument for deleting surplus copies does not allow. So no file of an open transaction is deleted, and
the commit adds its verified workers to the recorded ones. Replacing them would let a removal that was planned before the
commit leave too few.

## Deleting a lost range

DELETE read the blocks to count its rows, so a lost range could not be deleted. Skipping unreadable blocks would report a
wrong count during any outage. The catalog knows the count of a block that is deleted whole. Otherwise the block must be
lost by evidence: its workers run without it, or an administrator has decommissioned them.

## Many deletions

Each deleted range was compared with all blocks and tombstones while the log was applied. One sweep in commit order now
handles a transaction's ranges. Merging neighbouring ranges first would be simpler, but it retires more blocks, so replaying
an old log could refuse a compaction that had succeeded and whose inputs are gone. The sweep retires exactly the same blocks.

| 20,000 keys of 3e6 rows; one run each on a loaded machine | Before | After |
|---|---|---|
| The DELETE | Outcome unknown after 78 s | 1.5 s |
| Restart of the coordinator, until a query answers | 85 s | 4.2 s |

## Compaction

Merging whenever 8 small blocks exist would rewrite the growing block after every 7 inserts. Requiring the largest source to
be at most half of the result makes the rewrites per row logarithmic. The first process test expected fewer than 8 files and
timed out. Its bound was raised to 16, on the argument that about 12 one-row blocks can stay beside a merged one.

A separate check of that change found the argument wrong and the bound too loose. The planner merges the smallest blocks
among themselves, so 8 one-row blocks never stay. An eighth block stays only if it is larger than the other seven together.
A one-row file of 55 bytes counts as 3.4 rows, so the eighth needs 25 rows and a ninth 50 more, which the test's 60 rows
cannot supply. The exact bound is 8: the first test was wrong by one, and the system was right. A cluster that was given
2.5 s to settle after each of 60 inserts agreed: it had 8 blocks after 36, 43, 51 and 58 rows, and never more. The test now
allows 8 files.

A correction overlaps every block of a shuffled table. Counting the deleted rows exactly would cost a request for each
block, so the fraction is estimated from key ranges. Skewed keys can defeat that estimate; the tombstone limit then rewrites
the block only if deletions keep coming.

## Measurements

One run, with 1 coordinator and 3 workers on a shared 32-core machine with a load average of 36.

| Case | Result |
|---|---|
| 3,010 one-row inserts in 50 s | Files on a worker, every 10 s: 362, 682, 820, 905, 752; then 54 and 4 after the inserts stop |
| Empty disk on a worker with 101 blocks, 704 MiB | Restored 12.8 s after it rejoined |
| Deleting 90% of a shuffled table of 1e8 rows | 704 MiB to 75 MiB on a worker in 28 s |

Nothing was measured at 1,000 workers. There, periodic listings are limited to 20 per second, and each round scans the
whole replica map a few times. Compaction writes one block at a time for the whole cluster.
