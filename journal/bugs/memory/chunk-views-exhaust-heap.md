# Row options on full chunks ended a worker

No case script. A model testing the system under load had noticed by reading that `ChunkViews.deriveView` reserves nothing, and the model that fixed it
showed the crash on real processes.

**How it showed.** A fit with `on_duplicate => 'mean'` on 20 million rows, with a duplicate in every chunk, ended a worker with 16 cores and 512 MiB of heap.

**Cause.** Such a view expands its chunk into 32 to 48 MiB of arrays, on every core at once. A listing of gaps does the same. By reading, so does a scan of a text
page, which can have 32 MiB.

**Fix.** These run on compute threads, which must not wait for the budget, since its holders wait for those threads. `WorkingMemory` is a separate
bound of a sixth of the heap, whose holders wait for nothing.

**Second cause.** The test still failed now and then: the worker ran out of heap in 1 of 8 runs. A chunk with duplicates is merged into 16 MiB of pairs,
which each compute thread kept in its `Scratch`. That merge now runs within `WorkingMemory`, and its thread drops the buffers. Then 8 of 8 runs
completed, with 0 or 1 full collections instead of 3 to 24. An attempt that only dropped the array of `fillGaps` failed in 2 of 8 runs.

**Third cause.** A model that reviewed that change found that every compute thread still kept 16 to 36 MiB of sort buffers, and an array for filling gaps. With 32 cores
and 512 MiB, a plain fit of 60 million regular rows ended the worker, as did 20 million rows with a gap after every third. Irregular keys were also decoded and packed without a reservation.
`Scratch` is now a pool, so there are only as many buffers as tasks with a reservation, and the free ones are softly referenced. Keys and filled rows count in `WorkingMemory`.
The number of filled rows is known only inside the call that holds the keys, and a nested wait could deadlock. So a nested call that finds no room aborts the outer one, which queues for the sum.
After that, eight such series completed with 32 cores and 512 MiB: regular, shuffled, jittered, with duplicates, and with four patterns of gaps.

**Tests.** `FitMemoryTest.duplicatesInEveryFullChunkAreResolved` and `workerWithManyCoresBuildsAndFillsFullChunks`, `WorkingMemoryTest`.

**Cost.** A worker derives one such view, or packs one chunk with irregular keys, at a time for each 288 to 576 MiB of its heap. Filling gaps allocates a new array for each chunk.

Cursors on a table of 1,501 columns were also tried: with 240 open, 119 MiB were live and 116 reserved.
