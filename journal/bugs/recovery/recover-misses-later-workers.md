# `recover` reported rows as lost that had moved to a later worker

No case script remains. Found by a model that tested recovery.

**How it showed.** While a coordinator was down, a worker was added and the only other one decommissioned. `recover` on that coordinator
printed "Lost: ... rows of table", and the documents told the operator to delete those rows, which were intact.

**Cause.** The survey asked only the workers in the surviving catalog, and took their answers for complete.

**Fix.** Each worker saves the addresses of all workers in `catalog-summary`, and `WorkerSurveyor` follows them. A worker counts as having
answered only under its own id, so an emptied or unreachable one makes missing rows `Unknown`. `--workers` names a starting point if no
known worker still runs.

| The same mistake elsewhere | Fix |
|---|---|
| `UncommittedTail` took moved blocks for deleted ones, so it could drop an acknowledged insertion or apply an uncommitted DROP. | A missing block proves neither unless every worker has answered. |
| Later workers did not save the recovery, so the other coordinators could start without it. | All that answer save it. |
| A second `recover` took the first one's position for a later leader, which may have discarded entries. | A worker reports the commit before a recovery until the cluster has continued from it. |

**Test.** `RecoveryTest.recoveryFindsBlocksThatMovedToAWorkerThatJoinedLater`, `UncommittedTailTest` and `CatalogWitnessTest`.

**Cost.** One more file on each worker, written after an election or a registration. A worker that was decommissioned and stopped after the
survivor counts as unreachable, so rows that are really lost are then reported as `Unknown`.
