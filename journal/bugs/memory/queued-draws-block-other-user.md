# One user's seasonal draws blocked another user's short search

Case: `queued_draws_block_other_user.py`. A model testing the draws found it. Release 0.5.1 has it too.

**How it showed.** On a worker with 512 MiB of heap and 4 cores, one user fitted `(1,0,0)(1,0,0)[2016]` to 8 million grid times with many gaps of four seasons.
Another user's search of 200,000 rows took 16.5 s instead of 0.2 s.

**Cause.** `ChunkViews.fillGaps` holds its grant of `WorkingMemory.PROCESS` throughout a chunk's draws, also while it queues for a precision matrix.
Three such grants nearly filled the FIFO semaphore, a fourth waited at its head, and every later request of 1 MiB or more waited until a whole chunk was drawn.

**Fix.** A drawn view runs in `WorkingMemory.callWithinQuota`: those of one user hold at most half of the capacity, or run one at a time, and the others queue outside the common semaphore.
Their bytes still count in the total, so the heap bound is the same. The quota is acquired before the total, and a holder of the total waits for neither, so there is no cycle.
The quota is per user, since with one for all draws a short series with gaps would still queue behind the long one.
In the case, the searches then took 0.1 to 1.0 s. With gaps in the short series they took at most 2 s, with heaps of 512 MiB and 1 GiB. With 256 MiB the long search is refused.

**Tests.** `ChunkViewsTest.drawsThatQueueForAMatrixLeaveWorkingMemoryToAnotherUser`, `WorkingMemoryTest.callsWithinQuotasCompleteAndNeverExceedTheCapacityTogether`.

**Second fix.** A request for more than the running draws left free still waited for them at the head of the common queue, and later requests waited behind it.
That took a large chunk with many gaps, or the draws of several users, on a small heap. `MemoryLimit` replaces the semaphores. A request that fits overtakes a queued one if all
later holders together leave room for that one, or if it is no draw and the queued one has to wait for draws anyway. Neither starves the queued request: later draws never hold what it needs,
and once the earlier draws have ended, no other later request gets it. A request that does not itself fit beside the running draws must still wait for them, and so must a later draw that would delay it.
`WorkingMemoryTest.callThatFitsDoesNotWaitBehindOneThatWaitsForALongComputation` shows the fix, and the three tests after it show the limits of overtaking.

**Cost.** Where the heap rather than the core count limits them, about half as many chunks of one user are drawn at once: one instead of three in the case. The effect on the search's duration was not measured.
