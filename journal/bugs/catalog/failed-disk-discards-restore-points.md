# One failed disk discarded the cluster's restore points

**Found by** a model that tested the operator's tools.

**Symptom.** With three replicas on nearly empty disks, 10 s of I/O errors on one worker discarded every restore point, and the healthy workers deleted their replicas.

**Cause.** `File.getUsableSpace` returns 0 after an error, so the worker reported a budget equal to its usage. `RestorePointExpiry` and `BlockReleaser` each took that for a full disk.

**Fix.** A worker that cannot query its file system reports a disk fault in the same heartbeat. Both decisions use `WorkerStatus.getUsedDiskRatio`, which ignores the disk of a worker with a fault.
Workers of 0.6.0 report no fault, so before cluster version 3 it also ignores a budget that equals the usage. A grace period was rejected: a disk can stay failed for longer than any, and each real shortage would wait for it.

**Tests.** `RestorePointTest.failedDiskDoesNotCountAsShortOfSpace` and `BlockStoreTest.unknownFreeSpaceIsAWriteFailureUntilTheDiskReturns`.

**Cost.** A full disk displaces no point while it is stalled or failed, nor, before cluster version 3, while its file system has no free byte. `arimadb_purge_table` still frees it.
