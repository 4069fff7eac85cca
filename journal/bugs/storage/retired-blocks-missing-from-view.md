# `arimadb_replication` omitted retired blocks

No script. Found by a model reading the repair code.

**Symptom.** After a worker's disk was replaced, the view reported no under-replicated block while a retired block lacked a replica. An
operator who then replaced the next disks could lose the blocks of a running search, of an open snapshot, or of a recovery.

**Cause.** The view counted the blocks of current manifests and of open transactions. Repair already covered the retired ones.

**Fix.** `under_replicated_block_count` includes each retired block that has too few available replicas, but at least one. A block with
none would keep the count above zero for as long as it is retained, although its owner has deleted it.

The signal to stop a decommissioned worker was suspected too, and is true: the worker leaves `arimadb_segments` only once no retired block
has a replica on it.

**Tests.** `RetentionTest.retainedBlockIsUnderReplicatedUntilItIsRepaired`. `decommissionedWorkerStaysUntilItsRetainedBlockHasMoved`
passed without a change.

**Cost.** The count can exceed `block_count`, and an operator waits for more copies.
