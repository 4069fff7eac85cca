# Retried loads ended a worker whose disk was stalled

No case script. Found by a model that checked every allocation of a worker against its reservations.

**How it showed.** A worker with 512 MiB of heap had its `fsync` blocked. Eight clients repeated a `COPY` after each `statement_timeout` of 5 s, and the worker exited with
`OutOfMemoryError` within 40 s.

**Cause.** A received block cannot wait for the budget, so only its sender's reservation bounded it. That ends when the sender gives up, but the worker holds the block until the disk returns.
By reading, a canceled sort left its block in the same way.

**Fix.** While abandoned writes hold over a sixth of the heap, the worker refuses further ones, which go to a spare or fail with `57P03`. A canceled sort keeps its reservation until its
write ends. A limit on all running writes was rejected, since it would refuse loads that a healthy disk completes.

**Second fix.** A model testing that fix ended a worker with single-row INSERTs (`abandoned_small_writes_end_worker`). Each counted under 1 KB, but kept a call and a platform thread.
The worker now also refuses beyond 256 abandoned calls, copies and deletions of blocks included.

**Tests.** `BlockReplicationTest.stalledDiskAcceptsNoWritesBeyondTheMemoryOfAbandonedOnes`, `stalledDiskAcceptsALimitedNumberOfAbandonedCalls` and `interruptedCallerWaitsForItsDiskOperation`.

**Cost.** After many large writes are canceled at once, others are retried until the disk has completed those.
