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

**Tests.** `FitMemoryTest.duplicatesInEveryFullChunkAreResolved`, `WorkingMemoryTest`.

**Cost.** A worker derives one such view at a time for each 288 MiB of its heap.

Each compute thread still keeps one chunk's array of values after it has filled gaps. Cursors on a table of 1,501 columns were also tried: with 240 open, 119 MiB were live and 116 reserved.
