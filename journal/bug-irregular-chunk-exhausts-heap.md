# A chunk of shuffled irregular times ended a worker that had accepted it

No case script. A model testing the [limit on chunks](bug-overlays-exhaust-heap.md) saw a worker with 64 MiB of heap exit once. The model that fixed it
repeated that with chunks just below the limit.

**How it showed.** A search on irregular times, loaded in random order, ended workers with heaps of 64 to 104 MiB with `OutOfMemoryError`, and then waited until its timeout.

**Cause.** The limit assumed 72 bytes a row. The pairs grew to 1.5 times their number, the sort kept a second copy of them, and the runs of keys grew by doubling and were then copied.
A quarter of a very small heap is also less than an idle worker needs.

**Fix.** The pairs and the runs take their exact sizes, and the sort's copy is dropped before the runs are built. A chunk must also leave 24 MiB of the heap.

**Tests.** `FitMemoryTest.fullChunksOfShuffledIrregularTimesAreBuilt` and the one after it, `KeyRunsTest.irregularKeysAllocateOnlyTheirRuns`,
`KeyValueSorterTest.capacityForIrregularKeysDoesNotExceedThePairCount`.

**Cost.** Keys off a grid are read once more, and each sort of them allocates its copy. Full chunks of the default size need a heap of 80 MiB instead of 75.

**Failed attempts.** With exact sizes alone, workers of 80 to 104 MiB still exited. Without the 24 MiB, those of 64 MiB did.
