# A leader with a full disk blocks a follower whose disk was replaced (open)

Case `full_leader_blocks_emptied_peer.py`, found by a model that tested the catalog. The [saved log bounds](bug-election-retains-later-blocks.md) caused it.

**Symptom.** A follower's directory is emptied, and the leader's disk fills before it starts again. The follower does not join, as it did in release 0.5.0.
Once the leader's preallocated log is full, no write succeeds, although two coordinators have working disks.

**Cause.** `PeerLogBounds.removeBound` must save `disk-history` before the leader sends entries, and that needs a new file. `StallGuard` withdraws a leader
only in favor of a healthy majority of voters, and the emptied follower is no voter until it has caught up. The leader resumes sending once the save succeeds.

**Rejected on paper.** Sending without the save would leave a bound that is too low after a restart. Blocks that the follower's log lists could then be deleted.
A fix has to remove the bound durably in preallocated space, which is a new file format. None was tried.

**Test.** `CoordinatorProgressTest.boundIsRemovedDurablyWithoutWritingANewFile` is expected to fail.
