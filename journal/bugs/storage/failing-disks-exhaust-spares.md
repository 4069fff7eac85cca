# Writes failed beside enough healthy workers

Case: `core_failing_disks_exhaust_spares`. Found by a model testing the core.

With I/O errors on six of nine live workers, about a fifth of the INSERTs failed with `58030`.

**Cause.** A write had four spare workers, and a worker with a failed disk stays live.

**Fix.** Every live worker is a spare of a user's write. Compaction keeps four, since it is repeated.

**Cost.** A write that no worker accepts, as on a full cluster, now tries them all before it fails.

**Test.** `BlockPlacementTest.everyLiveWorkerCanReplaceAReplicaOfAWrite`.
