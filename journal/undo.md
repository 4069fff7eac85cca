# Restore points

## Problem

A mistaken DROP needed a second cluster and the last full backup, which takes 5 to 9 minutes for each 3e9 rows by extrapolation, and lost all later writes. Yet blocks are
immutable, and the dropped ones stayed on disk for another 10 s.

## Options

These were compared on paper. None is on the path of a search, and a commit without a removal pays one map lookup for each table.

| Option | Outcome |
|---|---|
| Keep the manifest of every version, for exact reads of any time | Rejected. Compaction merges small commits within seconds, so each version would pin its own generation of blocks, at thousands of commits a second |
| Keep only the removed blocks, and add them back | Rejected. A DELETE that cuts a block leaves a tombstone, and compaction then merges its survivors with later rows |
| A manifest every minute | Rejected. It loses the rows of the minute before the mistake, and those cannot be replaced |
| **A manifest before each commit that removes rows** | Chosen. Manifests are persistent maps, so a point shares nearly all its memory with the table |

The price is the meaning of `as_of`: rows appended between it and the next removal return too. No row that existed then is missing, which is what an undo needs.

## Details that a first draft got wrong

- **A gap must be an error.** Taking the first remaining point after `as_of` would silently lack the rows of an evicted point between them. Each point therefore stores the time from which it is valid.
- **Evicting the oldest point** at the limit would let a job that corrects one day a second push out a DROP in under two minutes. The point with the fewest removed rows goes instead.
- **Replay.** A log of an earlier release has already released the blocks of its drops, so its records create no points.
- **Shared blocks.** A block used to belong to one table, and a reader pins a table. The catalog now counts the tables of a block that a restore has shared. The last one retires it for all, and
  any older pin then holds it. It counts as needed for a recovery if any of its tables has compacted it, and [before cluster version 3](bugs/catalog/shared-block-always-retained.md) always.
- **Disk pressure at 75%.** Clustering and repair stop at 80%. With the same threshold they would stall just below it, beside rows that nobody needs. A threshold of 50% would leave room for any clustering,
  but a cluster that is half full would have no undo. The 10 s of grace before a file is deleted run while a point retains it, so space returns in the next round.
- **A limit on the number of points does not bound the heap.** A dropped table shares its tombstones and series ids with nothing. After 76 drops of tables with 80,000 tombstones each, a coordinator with
  512 MiB ran out of heap. Points now get half of what the catalog leaves of its limit, and the leader discards the rest. With all of it, the live heap stayed at 200 MiB without any table. The price is that a table whose tombstones and ids exceed that half has no undo.
  Successive versions of a list count in full although they share entries, so the estimate errs on the high side.
