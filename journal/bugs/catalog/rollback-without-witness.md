# A rollback that no known worker had witnessed went unnoticed

What remained of `consensus_old_disk_within_witness_lag.py`. Models found these by reading, while and after
[that case was fixed](old-disk-within-witness-lag.md). Each row has a test in `WitnessedCommitTest`.

**How it showed.** A coordinator started on an old copy of its disk, and served without commits that clients had seen.

| Cause | Fix | Cost |
|---|---|---|
| The old disk listed no worker, so its survey was complete at once. | Such a survey is never complete. We had thought this impossible, since it gives up the tolerance of one failure, but progress is promised only with workers. | Without workers, a restart needs the missing coordinator. |
| Only workers that joined after the copy had saved the position. | Until a change of the workers is confirmed, a commit needs a quorum of the earlier workers too. The coordinator with the latest log does the survey. | While a coordinator is down, new workers cannot replace the old ones if fewer than W of those run. |
| Workers saved a position just after the old disk had surveyed them. | A majority must still have the commit after the workers have saved it. | One more round trip while a coordinator is down. |
| A commit was readable before it was witnessed, for example to a client that checks after `40003`. | A read confirms the last client commit first. Coordinators exchange and save the last confirmed index (`disk-history` format 3). | One status message to each peer per commit. While a commit cannot be confirmed, [reads of what it changes](unconfirmed-commit-blocks-logins.md) fail too. |
| A fit's outcome was readable before it was witnessed. After a rollback, the fit was running again, and could fail. | A read confirms it like a commit, and every coordinator does so in the background. | One more round trip before a fit is reported, or two fsyncs on workers if a coordinator is down or there is only one. |
| A single coordinator's commits did not wait for workers. | They wait for `replication_factor` workers, or for all that answer. | Two fsyncs on those workers per commit, and 5 s when one stops answering. |
| A single coordinator waited at most 5 s for its workers at a start. | Its commits wait for all but `replication_factor` - 1. | If more are gone for good, they must be decommissioned after a restart. |

**A single coordinator's restored directory (the check is since deleted).** It answered reads while its witnesses were unreachable. `disk-history` now holds its own creation time,
which no copy of the file has. A coordinator on a copy serves nothing until the survey is complete, or a recovery accepts the loss. The cost is that
a directory that was merely moved to another file system needs the same.

A model that tested this found two copies that escaped (`restored_copy_skips_survey.py`). One was taken directly after a recovery,
which waived the survey for every copy. `recover` now renews the creation time, and only an original is exempt. The other was taken before the upgrade, and
has no creation time. It now counts as a copy if its `lock` file was created after its last commit, or if `disk-history` was created after its
modification time, as by `rsync -a`, which keeps the `lock` (`backup_restored_in_place.py`). Taking every such file for a copy was rejected on paper:
an upgraded coordinator would not become healthy before its workers start.

**A single coordinator on a volume's old snapshot, whose witnesses are all unreachable.** Such a disk is identical to one after a crash, so it served the old
catalog: an acknowledged row was absent, a dropped user logged in, and `/health` was `ok`. We had once built a start that refused all statements, and withdrew it
because an operator could then neither list nor decommission the dead workers.

The rule is now that start with one exception. Until the survey is complete, `/health` fails, and only an administrator's login, the views of the cluster and
decommissioning are served. It covers copies too, so the creation times are deleted, and so is the exemption after a recovery, which a backup could inherit.
The costs are that stored models are unreadable after a restart until enough workers answer, and that an administrator whom the lost commits dropped can still
see and decommission workers. `CrashLoopTest` now keeps its search waiting with a running worker that lacks its blocks. The tests are
`WitnessedCommitTest.singleCoordinatorAnswersNoReadFromAnOldDisk` and `MissingWorkersTest`.

One case seemed to have no fix. It is [fixed now](single-coordinator-quorum.md), at a cost in availability:

- A commit made while fewer than `replication_factor` workers ran can escape the survey. Take workers X and Y and two replicas. While Y is down, a search
  must be accepted, and only X can witness it. The coordinator then starts on an old disk, with X down and Y up. It and Y hold what they would hold had
  the search never been submitted, and then they must serve, since one lost worker is tolerated. No write of rows is such a commit.

**Changed tests.** The test without workers expected a commit on coordinators that cannot have it. It now expects no leader, and the commit once
its holder returns. The Raft tests' cluster has a worker that reports no position, so that they still restart a majority and stage unnoticed rollbacks.
