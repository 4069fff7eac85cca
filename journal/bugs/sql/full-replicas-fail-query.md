# A read-only query failed if the disks of a block's replicas were full

Found by a model that tested the development version: `core_full_replicas_fail_read_only_query`.

**How it showed.** A `GROUP BY` of 300 groups failed after 10 s with `58030` and the text of an `IOException`, although empty workers had joined.

**Cause.** Only a replica can scan a block, every output went to a file, and `Spool` did not recognize ENOSPC.

**Fix.** Frames for which the disk or its budget has no space stay in the heap, as an optional reservation. Beyond that the error is `53100`. Letting another worker fetch the block was rejected, since it does not
help when all disks are full.

**Test.** `FragmentRecoveryTest.readsATableWhoseOnlyReplicaHasNoDiskSpace`.

**Cost.** On a full disk, outputs take up to a third of the worker's memory budget. A query with larger outputs still fails, even if other workers have space.
