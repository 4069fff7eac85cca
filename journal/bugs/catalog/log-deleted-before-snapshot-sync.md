# Power loss left a follower with neither log nor snapshot

Case: `consensus_log_deleted_before_snapshot_sync.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** The follower counted as damaged, and the cluster waited for `recover`.

**Cause.** Ratis deleted the log and the old snapshot before the new snapshot was synced.

**Fix.** `SnapshotReceiver` syncs the file and its rename before anything is deleted
([details](stale-entries-under-snapshot.md)).

**Test.** `FollowerLogTest.eachSnapshotIsSyncedUnderItsTemporaryNameAndLoadedBeforeTheReply`.

**Cost.** None.
