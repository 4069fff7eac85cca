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

**Without a witness.** A recovery that reaches no worker is known only to the recovered coordinator. The others hold what they would hold had it
been destroyed, so they must continue, and refusing such a recovery would lose the models of a cluster whose workers are all gone. The recovery yields
instead. It is admitted only once a majority has answered, and a coordinator with a record that is newer than the recovery does not answer
(`RecoveryGuard`). The operator then empties the recovered directory, or recovers again.

Only clocks could order the two, so such a recovery [now needs empty directories](recover-depends-on-clocks.md).

`UnwitnessedRecoveryTest` expected the others to wait, which is impossible. It now expects their commits to survive, and failed before the fix.
