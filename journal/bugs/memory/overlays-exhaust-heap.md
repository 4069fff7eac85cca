# A search after a large late load ended a worker

No case script. Found by a model that checked every allocation of a worker against its reservations.

**How it showed.** A clustered table of 48 million rows got 32 million more between them. The next search ended one of two workers with 128 MiB of heap.

**Cause.** A build fetched the late rows of all its chunks at once, as overlays. It reserved 2 bytes a row, and only during the fetch, on the assumption that clustering
keeps late rows rare. They can be half of the rows, and include deleted ones.

**Fix.** The overlays of one build are counted as they arrive, up to a twenty-fourth of the heap. Beyond that the build uses none, and each batch fetches its
own rows within its reservation. The same search then finished.

The same check found four smaller faults:

| Fault | Fix |
|---|---|
| A batch of up to 4 million rows reserved at most a sixth of the heap, whatever it needed | Batches are cut to fit that reservation |
| One full chunk ended a worker with 48 or 64 MiB of heap, and the search waited until its timeout | A chunk that needs over three quarters of the heap fails with `54000` |
| A waiting reservation did not evict free buffers, and a growing sort evicted no cache, so it could be refused without end | Both evict |
| Overlays outlived their table | They leave with its last chunk |

**Tests.** `RedistributionTest`: `fetchesNoOverlayBeyondItsMemoryLimit` and the three after it; `BufferPoolTest.waitingReservationEvictsTheFreeBuffers`;
`RangeSorterTest.sortThatOutgrowsItsReservationEvictsCaches`.

**Cost.** Late rows beyond the limit cross the network at each rebuild until they are clustered. Full chunks of the default size need a heap of [80 MiB](irregular-chunk-exhausts-heap.md), or 96 MiB with duplicates or irregular times.

**Failed attempts.** A limit of the whole heap still let a worker with 64 MiB exit. 26823cbe counted 88 bytes a row for duplicates, and a model testing it showed that this refused fits that had
completed with 112 MiB (`fitting_chunk_refused`; `RedistributionTest.buildsAChunkWithADuplicateInAHeapOf105BytesARow`).
