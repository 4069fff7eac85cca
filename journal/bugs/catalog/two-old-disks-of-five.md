# Two old disks of five coordinators dropped a commit

**Found by** a model that tested the core under faults: `core_two_old_disks_of_five_lose_commit.py`, in one of three attempts.

**How it showed.** One follower was down, and four coordinators acknowledged an INSERT. Two of them returned with earlier disks, formed a majority with the follower, and overwrote the two intact logs.

**Cause.** A commit needed no worker once one coordinator more than a majority had it. That outlasts one old disk. P7 covers a minority, which is two of five.

**Fix.** A commit does without workers only if all coordinators have it (`Quorum.confirmsWithoutWorkers`). Nothing changes for three.

**Tests.** `WitnessedCommitTest.commitOnFourOfFiveCoordinatorsNeedsTheWorker` and `AcknowledgedCommitsTest`.

**Cost.** With one of five coordinators down or slow, each commit waits for a quorum of workers, as with one of three.

## An old coordinator together with its old witnesses

The same model restored a whole machine, coordinator and worker, while a second machine lagged and the third was down (`core_restored_machine_hides_commit.py`). The two served without an acknowledged row,
and the cluster stopped when the third returned.

**Fix for restored files.** The contents of those disks cannot show the loss, but a restored file is a new file. A worker's `catalog-position` holds its own creation time. If that differs at a start, the worker is a copy,
and while a coordinator is missing its answer counts for no survey. It stops being one when a registration, which is a linearizable read, has given it the current position. On real processes, the two machines
then refused to serve, and had the row once the third had returned.

The inode number was rejected on paper, since a restore often gets the same one and some file systems change it. So was the time of the last status change, which a container's `chown` sets at each start.

**Tests.** `CatalogWitnessTest.copyOfTheDirectoryIsReportedUntilItHasACurrentPosition`, `WitnessedCommitTest.copiedDirectoriesOfACoordinatorAndOfTheWitnessLoseNoCommit`.

**Cost.** A cluster whose workers' directories were all moved by copying needs all coordinators for its first start. A new position file takes one more sync.

**Still open: block-level images.** An image keeps the creation time. So does a restore that overwrites the existing file in place, and a file system without that time shows nothing.
The two machines then hold exactly what they would hold had the commit never been made and both merely restarted. *Progress* is promised in that state, since a majority of coordinators and `replication_factor`
workers run, and so is P8's restart without a zone. So no rule can keep both them and the commit. Quorums that share two machines would keep the commit, and stop three machines whenever one restarts while another is down.
A hypervisor's generation id was not tried. `WitnessedCommitTest.oldDisksOfACoordinatorAndOfTheWitnessLoseNoCommit` is expected to fail.

The fix's tester showed that files which 0.6.0 wrote are not detected as copies, since they record no creation time. That lost a commit only when another machine had been down since before the upgrade.
