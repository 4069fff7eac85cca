# A rollback that no worker has witnessed goes unnoticed

Open. What remains of `consensus_old_disk_within_witness_lag.py`, which passes; found by a model while it
[fixed that case](bug-old-disk-within-witness-lag.md).

**How it shows.** A coordinator starts on an old copy of its disk, and serves without the latest acknowledged commits, in three
situations.

| Situation | Cause | Attempts |
|---|---|---|
| The cluster has no worker, and the coordinator with the commit is down | The two others hold exactly what they would hold had the third been destroyed before the commit, and then they must continue. Such a cluster has no rows, so only users and empty tables are at stake. | No fix keeps the tolerance of one failure. |
| Only workers that joined after the disk was copied have saved the position, and none reaches a coordinator before the election | The old disk does not know that it must wait for them. | Not attempted. |
| A single coordinator, whose workers are unreachable at its start or up to a second behind | Its commits do not wait for workers, and its start waits at most 5 s. | Not attempted. Witnessing would make every commit and every start depend on the workers. |

**Test.** `WitnessedCommitTest.oldDiskLosesNoCommitInAClusterWithoutWorkers` and `singleCoordinatorHasEachCommitWitnessed`, which are
expected to fail. The second situation has no test.
