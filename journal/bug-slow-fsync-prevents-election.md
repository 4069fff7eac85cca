# No leader was elected while an fsync took 0.4 s

Case: `consensus_slow_fsync_prevents_election.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** Every election timed out, and the term grew without end.

**Cause.** Three fsyncs ran in sequence within the timeout of 0.6 to 1 s.

**Fix.** The candidate syncs its own vote while its requests are under way. After three late votes without a leader,
`ElectionTimeout` restarts the Raft server with a longest timeout of four times the delay. A follower returns to the default
after 10 minutes.

**Test.** `ElectionTimeoutTest`, which covers the rule; only the case has slow disks.

**Cost.** Failovers are slower during those 10 minutes. A vote still has a deadline of 5 s, so an fsync must take under 2.5 s.

**Other options.** A longer fixed timeout would slow every failover.
