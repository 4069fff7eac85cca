# A backup could not be restored with the heap that wrote it

Case: `operator_restore_large_catalog`. Found by a model testing the operator's procedures.

## How it showed

Restoring 167 MiB of models on a heap of 512 MB ended the coordinator with OutOfMemoryError.

## Cause

The restore held the models four times: as read, serialized, staged in the catalog, and parsed again by the commit.

## Fix

Outcomes are logged in batches of 1 MB as they are read, and the open transaction holds them as messages, which the commit shares. That
is part of catalog format 5; older records stage no outcomes and replay as before. Streaming the serialized fragments was rejected,
since the commit would still parse a second copy.

Searches beyond two fifths of the heap are refused with `54000`, because loading a snapshot holds the catalog twice. Only the restoring
coordinator's heap is checked.

## Tests

`ClusterRestoreTest`.

## Cost

A restore that fails late has already written its models to the log.
