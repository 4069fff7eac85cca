# A reader took released blocks for lost ones

Case: `history_unpinned_snapshot`. Found by a model checking histories of requests.

## How it showed

A coordinator was paused before it had pinned an open snapshot. Garbage collection deleted its blocks. SELECT then reported them as
lost, and DELETE reported 0 rows and removed 100.

## Cause

A reader could not tell a released block from a lost one.

## Fix

After a block is found missing, the reader asks the latest catalog whether it is garbage, and then fails with `40001`. A release is
committed before any file is deleted, so that order of checks cannot miss it. The count of a DELETE makes the same check before it
omits a lost block.

Such a snapshot still expires. Preventing that needs a catalog record before every first read, or an unlimited retention for a
coordinator that may never return.

## Tests

`ReleasedBlockTest`.

## Cost

One read of the catalog for each failed read of a block.
