# A recovery of a single coordinator dropped acknowledged commits

No case script. Found by `RecoveryTest.restoredSingleCoordinatorWaitsUntilTheLossIsAccepted`, which failed once. No release had it.

**How it showed.** The report kept a state from before two acknowledged inserts, because the first one's block was missing.

**Cause.** [The rule for an uncommitted tail](recover-uncommitted-tail.md) applied to all entries after the saved position, which
lags by up to a second. A single coordinator has no such tail, since no other leader can discard its entries.

**Fix.** The rule applies only with several coordinators.

**Test.** `RollbackTest.recoveryKeepsEveryEntryOfASingleCoordinator`.

**Cost.** None.
