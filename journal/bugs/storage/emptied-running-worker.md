# Files that vanished under a running worker were not noticed

Case: `storage_emptied_running_worker`. Found by a model testing storage and compaction.

## How it showed

With 489 files removed, no block counted as under-replicated. Repair later created the segments without their cluster marker, and the
worker never started again.

## Cause

A listing returned the index in memory, and every write created missing directories.

## Fix

Each listing compares the index with the directories. A write creates no directory. A worker exits within a second of losing a lock
file, and its next start treats the directory as any empty disk. Recreating the markers in place was rejected: the directory may now be
another disk, and only a start checks that.

## Tests

`BlockStoreTest.refreshFindsRemovedFilesWithoutARead` and `writeDoesNotCreateARemovedSegment`;
`DataDirectoryTest.workerFailsOnceADirectoryIsEmptied`.

## Cost

A listing reads the directories, so a worker whose disk hangs no longer lists its blocks, and is replaced after 60 s.
