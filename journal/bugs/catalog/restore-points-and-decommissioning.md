# Decommissioning discarded intact restore points, and waited for lost ones

**Found by** models that tested the operator's tools; the second is `operator_restore_point_blocks_decommission`.

| Symptom | Cause |
|---|---|
| After a power loss during a decommissioning, a point was gone if the workers started 3 s after the election | A block counted as lost as soon as its workers were draining and not live, which all are in a new leader's first round |
| A running worker on a new disk stayed `draining` for 24 hours | A block that a live worker lacks never counted as lost |

**Fix.** A retired block is lost if each of its workers is down and draining, or runs without it and without a disk fault. Its points are discarded, with a warning, only if it keeps a worker draining, and once that has held for 60 s,
after which a draining worker that is down is removed too. The time counts only while all other workers have listed their files, so the coordinators may start any time before the workers.

**Tests.** `RestorePointTest.pointSurvivesARestartDuringADecommissioning` and `pointWithLostRowsDoesNotKeepARunningWorkerDraining`.

**Cost.** Such a decommissioning takes 60 s longer, and waits for any other worker that is down.

## A draining worker that is only down

A point was still discarded if its draining workers stayed down for over 60 s, since the catalog could not tell them from workers that the operator had given up.

**Fix.** From cluster version 3, it records whether a worker was live when it was last decommissioned. Such a worker's replicas never count as lost while it is down
(`RestorePointTest.pointWaitsForADrainingWorkerUntilThatIsDecommissionedWhileDown`). At version 2, a snapshot of release 0.6.0 would drop the field.

**Cost.** A worker that fails for good while it drains, with the last replica of a point's block, stays `draining` until the point expires or the call is repeated.

## A decommissioning that spans the raise

**Found by** a model that tested the previous fix. A worker that was decommissioned at version 2 had no flag, so it counted as lost at version 3 too.

**Fix.** The raise sets the flag of every draining worker. A new field of its record enables this, so stored logs replay as before
(`IdentityTest.raiseMarksDrainingWorkersAsLiveOnlyIfItsRecordHasTheFlag`).

**Cost.** The call must also be repeated for a worker that was decommissioned while down, is still `draining` at the raise, and has the last replica of a point's block.
