# A corrupt segment on the leader blocked a follower

Case: `contracts_corrupt_segment_on_leader.py`. Found by a model that tested the contracts with libraries and the operating
system.

**How it showed.** The follower stayed behind, and the leader logged nothing.

**Cause.** Ratis replaces an appender that cannot load an entry, without end and without a callback.

**Fix.** A second appender for one follower in one term makes the leader write a snapshot from memory and purge its log.

**Test.** `CatchUpTest.leaderReplacesACorruptSegmentThatItNoLongerCaches`.

**Cost.** The leader applies no record while it writes that snapshot.

**Other options.** Restarting the leader's Raft server would make it a damaged disk, which cannot vote beside the lagging
follower.
