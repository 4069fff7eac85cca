# Six merged searches of a million series ended a coordinator

Found by a model that tested 0.6.0 (`stress_merged_searches_kill_coordinator`).

**Cause.** Planning makes an extent and two pieces for each series, and preceded the queue for memory. A layout that the cache refused was never counted.

**Fix.** Planning is a step of 264 bytes a series, which queues, or is refused beyond five eighths of the heap. A task's items are made when it starts. The open series holds its layout's bytes.

**Test.** `DerivedLayoutsTest`.

**Cost.** A heap of 768 MiB refuses 3 million series, which one search alone had just fitted. On a heap under about 800 bytes a series, planning takes the user's share or more, and other work can wait for it.

## The crash recurred

The case passed after that fix, and failed again on a loaded machine.

**Cause.** Class histograms showed 458 MiB live on a heap of 512: one plan, and the layouts of three earlier searches, at 73 MiB each. A plan starts only while others hold a quarter of the budget at most,
but a layout was counted neither between its plan's release and its queue for admission, nor while it waited for its held bytes. The next plan started in those moments.

**Fix.** A layout is charged by its measured size before its plan is released, and the open series takes over that reservation. `ChunkDerivation` keeps the encoded message, which shrinks the layout to 17 MiB. The peak of the same run
is 235 MiB. Warnings, errors, long gaps and second descriptions had not been counted either: equal texts are now shared, and the rest is charged as it arrives.

**Rejected.** The suspect had been `MemoryBudget.reserveStep`, which waits for only half of the budget. With exact counts that keeps a plan and all other work within three quarters of the heap, and a stricter wait would let one idle cursor stall a small worker.
Its expected failure is now a test of that bound.

**Tests.** `DerivedLayoutsTest`, `ChunkDerivationTest`.

**Cost.** A plan whose warnings take it beyond three quarters of the heap is refused.
