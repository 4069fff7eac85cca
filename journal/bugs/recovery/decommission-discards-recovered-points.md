# Decommissioning after a recovery discarded intact restore points

**Found by** a model that reviewed restore points.

**How it showed.** A recovery returned to a catalog in which a block was still on a worker that is gone. Decommissioning that worker discarded the block's restore points, although a live worker had the file.

**Cause.** `RestorePointExpiry` took a block for lost by its recorded replicas alone.

**Fix.** A block is lost only once every live worker has listed its files, and none has it. Otherwise repair records the copy.

**Test.** `RestorePointTest.pointStaysWhileALiveWorkerHasAnUnrecordedCopyOfItsBlock`.

**Cost.** A live worker that cannot list its files delays such a decommissioning, at most until the points expire.
