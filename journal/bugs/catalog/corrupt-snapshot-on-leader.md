# A corrupt snapshot on the leader blocked a follower and filled its disk

Case: `consensus_corrupt_snapshot_on_leader.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** The follower kept 98 refused copies in 30 s.

**Cause.** The leader never verified its file, and nothing deleted Ratis's temporary directory.

**Fix.** After a refusal the leader verifies the file, and writes a new snapshot from memory if it is corrupt, shortened or
missing. The follower has one temporary file, which it deletes after a refusal and at a start.

**Test.** `CatchUpTest.leaderReplacesItsCorruptSnapshot` and `FollowerLogTest.corruptSnapshotIsRefusedAndNotKept`.

**Cost.** The leader applies no record while it writes that snapshot.
