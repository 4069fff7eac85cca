# Chunks of irregular times ended a worker that had accepted them

No case script. A model testing the [limit on chunks](overlays-exhaust-heap.md) saw a worker with 64 MiB of heap exit once. The model that fixed it
repeated that with chunks just below the limit.

**How it showed.** A search on irregular times, loaded in random order, ended workers with heaps of 64 to 104 MiB with `OutOfMemoryError`, and then waited until its timeout.
So did five searches of different tables with 112 MiB.

**Cause.** The limit assumed 72 bytes a row. The pairs grew to 1.5 times their number, the sort kept a second copy of them, and the runs of keys grew by doubling and were then copied.
A quarter of a very small heap is also less than an idle worker needs. And a build reserved at most a sixth of the heap, so several that each needed half of it ran at once.

**Fix.** The pairs and the runs take their exact sizes, and the sort's copy and an earlier sort's slots are dropped before the runs are built. A chunk must also leave 24 MiB of the heap.
What a build needs beyond its reservation counts in `WorkingMemory`, and builds of over a third of the heap also fetch their rows in turn.

**Tests.** `FitMemoryTest.fullChunksOfShuffledIrregularTimesAreBuilt` and the one after it, `KeyRunsTest.irregularKeysAllocateOnlyTheirRuns`,
`KeyValueSorterTest.capacityForIrregularKeysDoesNotExceedThePairCount` and `RedistributionTest.onlyABuildBeyondItsReservationWaitsForWorkingMemory`, each with the one after it.

**Cost.** Keys off a grid are read once more, and each sort of them allocates its copy. Full chunks of the default size need a heap of 80 MiB instead of 75, and fewer are built at once with under 336 MiB.

**Headroom.** The first test's worker has 104 MiB, of which the limit counts 96. In one log of its collections, at most 86 MiB remained once the soft references were cleared.
No worker exited in 26 runs with 97 to 120 MiB, six of them beside other loads, scans and fits.

**Failed attempts.** With exact sizes alone, workers of 80 to 104 MiB still exited. Without the 24 MiB, those of 64 MiB did. With `WorkingMemory` alone, the fetched rows of four waiting builds ended one of 96 MiB.
