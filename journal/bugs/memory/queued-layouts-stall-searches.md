# The layouts of queued merged searches stall the open ones

Open. Found by a model that ran `HeapStressTest` with seed 13, 45,000 series and heaps of 208 MiB.

**How it showed.** Five minutes after the sessions had ended, 124 fits still waited for the memory of a step, and 34 more searches for admission. No process exited.

**Cause.** `SeriesLedger` leaves room for the largest step of the open series, and only a sixteenth of the budget to others. A merged search is planned before its admission, and holds its layout outside the ledger while it queues.
A heap dump showed 16 MiB of such layouts, in a budget of 104. The steps and the queue then wait for each other. By the code, the steps fail at their timeout.

**Options, not tried.** One permit for each owner, from planning to admission, would make a search with a cached layout wait for another's plan. Dropping a queued layout would plan it twice. Admitting a search by an estimate, before its plan, has neither cost.

**Test.** `DerivedLayoutsTest.planWaitsWhileQueuedLayoutsHoldTheRoomOfOpenSeries` is expected to fail.
