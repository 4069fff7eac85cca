# Two old disks of five coordinators dropped a commit

**Found by** a model that tested the core under faults: `core_two_old_disks_of_five_lose_commit.py`, in one of three attempts.

**How it showed.** One follower was down, and four coordinators acknowledged an INSERT. Two of them returned with earlier disks, formed a majority with the follower, and overwrote the two intact logs.

**Cause.** A commit needed no worker once one coordinator more than a majority had it. That outlasts one old disk. P7 covers a minority, which is two of five.

**Fix.** A commit does without workers only if all coordinators have it (`Quorum.confirmsWithoutWorkers`). Nothing changes for three.

**Tests.** `WitnessedCommitTest.commitOnFourOfFiveCoordinatorsNeedsTheWorker` and `AcknowledgedCommitsTest`.

**Cost.** With one of five coordinators down or slow, each commit waits for a quorum of workers, as with one of three.

## Still open: an old coordinator together with its old witnesses

The same model restored a whole machine, coordinator and worker, while a second machine lagged and the third was down (`core_restored_machine_hides_commit.py`). The two served without an acknowledged row,
and the cluster stopped when the third returned.

Those two machines hold exactly what they would hold had the commit never been made and one of them merely restarted. Progress is promised in that state, since a majority of coordinators and `replication_factor`
workers run. So no rule on what the disks hold can keep both promises. Requiring quorums that share `replication_factor` workers would keep P7, and stop three machines whenever one restarts while another is down.
Evidence from outside the disks, such as a hypervisor's generation id, was not tried. `WitnessedCommitTest.oldDisksOfACoordinatorAndOfTheWitnessLoseNoCommit` is expected to fail.
