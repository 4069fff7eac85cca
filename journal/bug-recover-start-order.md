# Coordinators that started before the recovered one continued the old history

Case `operator_recover_start_order.py`, found by a model that tested the operator's tools.

**Symptom.** After `recover`, two intact coordinators started 5 s before the recovered one, elected a leader and acknowledged an INSERT.
The cluster then stopped with "the catalog was rolled back", and after a restart that INSERT was gone.

**Cause.** Only the recovered directory knew of the recovery.

**Fix.** `recover` saves the recovered position on every worker that it has surveyed. Their heartbeats report it, and a coordinator votes
for no log that ends before a witnessed position.

**Test.** `RecoveryTest.recoveryFromAStoppedFollowerKeepsItsRowsAndFitsOnlyThem` checks the saved position, and
`RollbackTest.witnessKeepsAnOldDiskAndALaggingPeerFromElectingALeader` its effect.

**Cost.** After `--accept-loss`, the other coordinators elect no leader until the recovered one runs, or another is recovered.

**Limit.** A recovery that reaches no worker leaves no such witness, and tells the operator to start the recovered coordinator first.
Refusing it would lose the models and users of a cluster whose workers are all gone.
`UnwitnessedRecoveryTest` shows this as an expected failure.
