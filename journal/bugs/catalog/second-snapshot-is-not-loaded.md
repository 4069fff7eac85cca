# A follower lost a snapshot that arrived while it loaded another

Case: `consensus_second_snapshot_is_not_loaded.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** The follower showed the leader's commit index and served nothing.

**Cause.** The end of the first load overwrote Ratis's request for the second.

**Fix.** The reply to a snapshot's last part follows its load ([details](stale-entries-under-snapshot.md)). Each local
snapshot writer also has a temporary file of its own, since that of a stopped server may still run.

**Test.** `FollowerLogTest.eachSnapshotIsSyncedUnderItsTemporaryNameAndLoadedBeforeTheReply` and
`StoredLogTest.snapshotWritersUseDifferentFiles`.

**Cost.** None.
