# A search of over four orders got none of its owner's guaranteed fits

**Found by** a model that tested the limits of 0.6.0.

**How it showed.** While one user's slow search filled the workers' chunk memory, another user's twelve orders stayed `queued` until it ended. The same held for the
seventeenth owner in a full size class.

**Cause.** The queue admitted only whole searches, so "an owner can always run 4 fits" covered only a search of at most four.

**Fix.** If its owner runs no other search in the class, a search that has to wait starts anyway, *limited* to four fits at a time. It stays in the queue, and its
other threads start when it is admitted in full, without repeating any work. Admitting it whole would have been simpler, but would lift the limit on running fits for
any number of owners.

A first version limited a search whenever its owner ran fewer than four fits. `SearchRecoveryTest.concurrentSearchesBuildEachChunkOnce` failed: one owner's searches of three orders then ran in pairs, and evicted each other's chunks.

**Cost.** Owners whose tables together exceed the workers' memory now evict each other's chunks, where they used to wait in turn. Four fits at a time share fewer passes than twelve.
An assignment has a new field; a driver of 0.6.0 ignores it, and runs all fits.

**Tests.** `FitServiceTest.ownerRunsFourFitsUntilItsChunksFit` and `limitedSearchEndsWhileAnotherOwnerHoldsTheMemory`, and two of `SearchQueueTest`.
