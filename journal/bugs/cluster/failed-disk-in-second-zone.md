# One failing disk stopped all writes

**Found by** a model that tested 0.6.0: `consensus_failed_disk_in_second_zone_stops_writes.py`.

**How it showed.** The only worker outside one zone had a disk that returned EIO, or stalled. Every commit failed, and with EIO that worker's `/health` said `ok`.

**Cause.** A commit insists on a replica in a second zone while a worker there is live and has free space. Nothing else that keeps a worker from storing a block reached the coordinators.

**Fix.** A segment whose write fails despite free space writes a temporary file of the same size, at once and then every second, and takes no blocks until that succeeds. The block goes to the worker's next segment.
A worker whose segments have all failed, whose probe file cannot be written, or whose writes have stalled says so in its heartbeats and in `/health`. `WorkerStatus.getWritableDiskBytes` is 0 for it,
and for one at its limit of blocks. Writes, repair and clustering all place blocks by that number. A commit whose copy has failed waits for the next heartbeats before it gives up.

Reporting no free space would have needed no new field. It was rejected, since a full worker also makes the leader discard restore points and retained blocks, and a stall of 5 s must not do that.

**Tests.** `RegroupingTest.commitNeedsNoSecondZoneWhileItsDisksFail` and `BlockStoreTest.failedSegmentTakesNoBlockUntilAWriteSucceedsThere`.
A first version counted the segment as failed without trying another file, so that one bad file name excluded a worker for two seconds. `CompactionSizeTest` showed that.

**Cost.** One field in the heartbeat, which 0.6.0 ignores. While the fault lasts, blocks can be committed in one zone, as beside a full worker. A commit whose copy fails for another reason fails 6 s later.
