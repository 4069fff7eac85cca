# Six merged searches of a million series ended a coordinator

Found by a model that tested 0.6.0 (`stress_merged_searches_kill_coordinator`).

**Cause.** Planning makes an extent and two pieces for each series, and preceded the queue for memory. A layout that the cache refused was never counted.

**Fix.** Planning is a step of 264 bytes a series, which queues, or is refused beyond five eighths of the heap. A task's items are made when it starts. The open series holds its layout's bytes.

**Test.** `DerivedLayoutsTest`.

**Cost.** A heap of 768 MiB refuses 3 million series, which one search alone had just fitted. On a heap under about 800 bytes a series, planning takes the user's share or more, and other work can wait for it.

**Still open.** The case passed after this fix, but ended the coordinator again in a later run on a loaded machine, after one search had completed. That was not traced. On its heap of 512 MiB a plan exceeds the whole budget,
and such a step waits for only half of it, so it can start beside the previous search's layout (`MemoryBudgetTest.stepOfTheWholeBudgetWaitsForWhatOthersHold`). Waiting for more could wait forever for idle sessions,
so the plan itself has to become smaller.
