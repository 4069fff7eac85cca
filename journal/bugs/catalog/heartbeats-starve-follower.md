# A deposed leader never caught up while the catalog was idle

Case `consensus_heartbeat_loop_starves_follower.py`, found by a model that tested the consensus of the catalog.

**Symptom.** A coordinator that was paused just after its election accepted no connection until the next write on another coordinator.

**Cause.** Its log was as long as the new leader's, but ended in an entry of its own term. The reply to a heartbeat gives the end of the follower's log,
which `FollowerLink` took for acknowledged. It therefore triggered another heartbeat after each reply, to propagate the commit index, and Ratis never sent the entry.

**Fix.** A heartbeat acknowledges only the entries up to its previous one.

**Test.** `FollowerLinkTest`.

**Cost.** None.
