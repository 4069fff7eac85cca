# Decommissioning discarded intact restore points, and waited for lost ones

**Found by** models that tested the operator's tools; the second is `operator_restore_point_blocks_decommission`.

| Symptom | Cause |
|---|---|
| After a power loss during a decommissioning, a point was gone if the workers started 3 s after the election | A block counted as lost as soon as its workers were draining and not live, which all are in a new leader's first round |
| A running worker on a new disk stayed `draining` for 24 hours | A block that a live worker lacks never counted as lost |

**Fix.** A retired block is lost if each of its workers is down and draining, or runs without it and without a disk fault. Its points are discarded, with a warning, only if it keeps a worker draining, and once that has held for 60 s,
after which a draining worker that is down is removed too. The time counts only while all other workers have listed their files, so the coordinators may start any time before the workers.

**Tests.** `RestorePointTest.pointSurvivesARestartDuringADecommissioning` and `pointWithLostRowsDoesNotKeepARunningWorkerDraining`.

**Cost.** Such a decommissioning takes 60 s longer, and waits for any other worker that is down. The catalog does not record whether a worker was down when it was decommissioned, so the points are still discarded if only the draining
workers stay down for over 60 s.
