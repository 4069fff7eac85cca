# A leader with a full disk blocked a follower whose disk was replaced

Case `full_leader_blocks_emptied_peer.py`, found by a model that tested the catalog. The [saved log bounds](../storage/election-retains-later-blocks.md) caused it.

**Symptom.** A follower's directory was emptied, and the leader's disk filled before it started again. The follower did not join, as it had in release 0.5.0.
Once the leader's preallocated log was full, no write succeeded, although two coordinators had working disks.

**Cause.** The leader needed two new files before it could send anything: a `disk-history` without the peer's bound, and a
[snapshot](../recovery/recover-during-catch-up.md). It could not withdraw, since the emptied follower is no voter until it has caught up.

**Fix.** If `disk-history` cannot be replaced, the bound is removed in place, and padding keeps the file's size (format 5). The failed save still shows in `/health`.
A snapshot that cannot be written is sent from memory (`SnapshotSource`).

**Failed attempt.** At first the leader no longer withdrew once it had removed the bound. If its snapshot file was damaged, it could not replace that, and blocked
the peer again (`full_leader_with_damaged_snapshot.py`, by a model that tested this fix). It withdraws as before, once the others are a healthy majority.

**Rejected on paper.** Sending without the save would leave a bound that is too low after a restart. Blocks that the follower's log lists could then be deleted.

**Tests.** `DiskStallTest.fullLeaderSendsASnapshotOfSeveralPartsToAnEmptiedFollower`,
`CoordinatorProgressTest.boundIsRemovedDurablyWithoutWritingANewFile`, `StoredLogTest.snapshotThatCannotBeWrittenIsSentFromMemory`.

**Cost.** While its snapshots fail, a coordinator keeps the encoded catalog in its heap, as it otherwise does only during the write.
