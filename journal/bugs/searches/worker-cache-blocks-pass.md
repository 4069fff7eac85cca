# A cache held the memory for which a pass waited

Case: `caches_worker_cache_blocks_pass`. Found by a model testing the caches and reservations of fits.

**How it showed.** On a worker with 256 MiB of heap, the third seasonal search on a new table stayed in `summarizing` until a restart.

**Cause.** A cache evicted only for its own insertions, so a request that fitted an empty budget waited for it without end. Partial sums
and histories also outlived their table.

**Fix.** A cache opens its reservation with an evictor. A waiter that all caches together could satisfy evicts what it lacks, after 0.2 s,
from the largest first. That covers every `BudgetedCache`, the chunk records and the plans. Partial sums and histories leave with their chunks.

**Tests.** `MemoryBudgetTest.waiterEvictsWhatItLacksFromACache`, `PartialSumsTest.droppingAChunkReleasesItsPartialSum`.

**Cost.** While work queues for memory, caches are smaller, and later searches compute more again.
