# No leader was elected while an fsync took 0.4 s

Case: `consensus_slow_fsync_prevents_election.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** Every election timed out, and the term grew without end.

**Cause.** Three fsyncs ran in sequence within the timeout of 0.6 to 1 s.

**Fix.** The candidate syncs its own vote while its requests are under way. A restart of the Raft server with a longer timeout,
after three late votes, was [later replaced](slow-failover-on-slow-disks.md). That entry has the test and the cost.

**Other options.** A longer fixed timeout would slow every failover.
