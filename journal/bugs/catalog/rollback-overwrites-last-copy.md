# An election overwrote the only copy of rolled-back commits

Case: `consensus_rollback_overwrites_last_copy.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** After "the catalog was rolled back", stopping the leader first made the next one truncate the log that had
the commits.

**Cause.** Only the leader checked for such a follower, and only once it was ready, which took that follower's acknowledgement.

**Fix.** The follower refuses an append or a snapshot that would remove the commit at its own saved position, unless the
snapshot includes it or comes from a later recovery.

**Test.** `FollowerLogTest.leaderOfARolledBackHistoryOverwritesNoCommit`.

**Cost.** None.
