# A background record proved the insertion that a test needed unproven

Found by CI: `RecoveryTest.recoveryOfAnUnprovenInsertionNeedsTheWorkerUnlessItsLossIsAccepted` failed once.

**Symptom.** `recover` kept an acknowledged INSERT without asking for workers. The log ended at index 13 instead of 12.

**Cause.** The test was wrong. `BlockRegistrar` lists the blocks of open transactions once a second. If it does so while the commit is in flight, its record follows
the commit record and can carry that record's index as committed. On real processes, that happened to 4 of 211 INSERTs through a follower.

**Fix.** The test's transaction reads its table before COMMIT, which registers the block at once. No registration followed any of 135 such commits. The assertions are unchanged.
