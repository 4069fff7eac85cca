# A new cluster's first leader never caught up after a pause

Case: `consensus_first_leader_never_rejoins.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** It was listed as a follower with commit index 0, and served nothing.

**Cause.** Ratis takes a missing previous entry for entry 0, so a heartbeat committed the stale entry 0.

**Fix.** `RaftEndpoint` limits the commit index of such a request to the entries that it carries.

**Test.** `FollowerLogTest.heartbeatWithoutAPreviousEntryCommitsNothing`.

**Cost.** None.
