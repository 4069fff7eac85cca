# One commit with an unknown outcome made the cluster unreadable

No case script. A lead of a model that tested the catalog's corrections. It came with 60b20236.

**Symptom.** One of three coordinators and two of three workers were down. After one write had ended with `40003`, every login and read failed
with `57P03` after 30 s, so that nobody could list or decommission the workers. Repairs stopped too.

**Cause.** Every read waited for the confirmation of the last commit, whatever it read.

**Fix.** Each coordinator keeps the states before and after each unconfirmed record (`UnconfirmedChanges`). A read names the part of the state that it
shows, and waits only if such a record has changed that part. The result is then the same whichever of them a rollback undoes. Logins name their user,
queries each table, and fit listings their searches. The views of the cluster and the repairs do not wait, and garbage collection skips its turn.

Decommissioning a worker that is down succeeds without witnesses after 5 s.

**Regression.** With 551b6c8b, forecasts from the newest rows and the diagnostics confirmed only their fit, and then read the table unconfirmed. A model
that tested the fix found this (`analysis_reads_unconfirmed_commit.py`). The caller now confirms the table, and so does the leader when it takes its snapshot.
A waiting read also accepts another coordinator's confirmation, and `/health` no longer waits for any.

**Second regression.** The repairs could now remove such workers, and a quorum never had to be larger than the earlier workers that remained. So new
workers confirmed commits which an old disk, surveying the removed ones, then lost (`decommission_lets_old_disk_lose_commits.py`, by the same model). The
quorum no longer shrinks before the removal is confirmed, so commits wait for the missing coordinator, which may return with an empty disk
(`WitnessedCommitTest.removalOfADownWorkerDoesNotLetNewOnesConfirmCommits`).

**Rejected on paper.** Serving the last confirmed state would keep every table readable. But a coordinator that is down may have confirmed and
acknowledged the commit, so that state can be stale. And a client that checks after `40003` would find its rows missing, and load them twice.

**Tests.** `UnconfirmedCommitTest`, which failed at its first login, and `WitnessedCommitTest.unconfirmedCommitBlocksOnlyTheReadsThatItChanges`.

**Cost.** One old disk can undo such a decommissioning. The worker is then listed again.
