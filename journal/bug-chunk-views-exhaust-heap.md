# Row options on full chunks ended a worker

No case script. A model testing the system under load had noticed by reading that `ChunkViews.deriveView` reserves nothing, and the model that fixed it
showed the crash on real processes.

**How it showed.** A fit with `on_duplicate => 'mean'` on 20 million rows, with a duplicate in every chunk, ended a worker with 16 cores and 512 MiB of heap.

**Cause.** Such a view expands its chunk into 32 to 48 MiB of arrays, on every core at once. A listing of gaps does the same. By reading, so does a scan of a text
page, which can have 32 MiB.

**Fix.** These run on compute threads, which must not wait for the budget, since its holders wait for those threads. `WorkingMemory` is a separate
bound of a sixth of the heap, whose holders wait for nothing.

**Tests.** `FitMemoryTest.duplicatesInEveryFullChunkAreResolved`, `WorkingMemoryTest`.

**Cost.** A worker derives one such view at a time for each 288 MiB of its heap.

Each compute thread still keeps one chunk's array of values after it has filled gaps. Cursors on a table of 1,501 columns were also tried: with 240 open, 119 MiB were live and 116 reserved.
