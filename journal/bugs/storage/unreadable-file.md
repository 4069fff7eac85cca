# A block file that could not be opened was never repaired

Case: `storage_unreadable_file_not_repaired`. Found by a model testing storage and compaction.

## How it showed

With `open()` failing with EIO, the views showed full replication, and reads failed once the other replica stopped.

## Cause

Only a missing or corrupt file counted as lost. One failing `stat` also stopped the start of the worker.

## Fix

Any I/O error except an interruption marks the copy as lost. Java does not expose errno, so a lack of descriptors cannot be told from a
damaged inode. The file therefore keeps its name, and each listing and each read tries it again, which makes a wrong guess harmless
even for the last copy. A failed write no longer deletes an existing file of its block.

## Tests

`BlockStoreTest.unreadableFileIsLostUntilItIsRewritten` and `unreadableFileReturnsAfterATransientError`.

## Cost

A transient error can cause a needless repair, and raises `lost_block_count`.
