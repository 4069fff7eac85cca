# One damaged disk kept the intact coordinators from electing a leader

Case: `consensus_damaged_disk_blocks_majority.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** After a power loss emptied one term file and segment, no leader was elected.

**Cause.** The substitute term is the clock's milliseconds. The others surveyed it and refused all lower terms, but their own
terms grew by one per election.

**Fix.** An admitted coordinator raises its Raft term to the surveyed one, and lets Ratis tell a leader of an earlier term to
step down.

**Test.** `LogDamageTest.damagedTermFileAndLogOfOneCoordinatorDoNotStopTheOthers`.

**Cost.** At most one election.

**Other options.** Ignoring the term of a peer that does not vote is unsafe: it may be the candidate for which the local disk
has forgotten its vote.
