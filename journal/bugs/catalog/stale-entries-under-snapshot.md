# A follower applied entries that were never committed

Case: `consensus_stale_entries_under_snapshot.py`, `consensus_stale_entries_reach_lagging_follower.py`. Found by a model that
tested the consensus of the catalog.

**How it showed.** After kills and pauses alone, coordinators listed different tables and reported health.

**Cause.** Ratis 3.3.0 keeps a segment that extends past an installed snapshot without comparing the term at the snapshot's
index. A former leader so kept its uncommitted entries, and sent them to a lagging follower when it led again.

**Fix.** `SnapshotReceiver` replaces Ratis's installation. It verifies and syncs the file, truncates the log if it contradicts
the snapshot, and restarts the Raft server, whose start deletes a log that ends before the snapshot.

For directories of 0.4.0, `StoredLog` ignores every segment that contradicts the name of a snapshot, even of a damaged one, so
neither a leader nor `recover` replays it. For coordinators that have already diverged, each status carries a hash of the
lineage. `DivergenceGuard` stops a coordinator that a peer contradicts and no majority supports.

**Test.** `FollowerLogTest.snapshotReplacesTheUncommittedEntriesAroundIt`, `StoredLogTest.uncommittedEntries*` and
`DivergenceGuardTest`.

**Cost.** An installation restarts the follower's Raft server, and the leader waits for the snapshot to load. A diverged
coordinator needs an operator to empty its directory.

**Other options.** Restarting after Ratis's own installation was not built: that installation also deletes the log before the
snapshot is durable, and replaces the snapshot directory in two renames.
