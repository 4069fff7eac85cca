# Small writes stopped while one of three coordinators was down

Case: `core_retention_reaches_block_limit`. Found by a model testing the core.

Merged blocks were retained for the absent coordinator until a worker reached its limit of blocks, with an almost empty disk. Writes then
failed with `53100`, even after DROP TABLE.

**Cause.** Only a shortage of bytes ended the retention.

**First fix.** Workers report how full their index is, and the retention ends at 80% of that limit too
(`RetentionTest.retentionEndsBeforeWorkerReachesItsLimitOfBlocks`).

**Regression.** f6b208e4 retained all compacted blocks until the coordinator returned, since a recovery from that coordinator would
otherwise lose their rows. Merges paused at 80%, and unmerged blocks filled the rest. A model testing that change saw `53100` after 17,024
one-row INSERTs with a 64 MiB worker heap. The pause also stopped the rewrites that free deleted rows.

**Fix.** Only a block that the absent coordinator's log can list needs that guarantee. Its known commit index is no bound of its log, since
a request without a reply may have arrived. After such a request, the leader sends only keepalives until one is answered. (Ratis 3.3.0 repeats
an unanswered request with entries anyway, so no test shows this.) The highest index that it has sent then bounds the log, and with it the transactions whose
blocks the log lists. A compacted block of a later transaction gets the limits of a deleted one, and such blocks are merged and rewritten
however full a worker is. A new leader must assume that its predecessors sent everything, so each verdict is logged (catalog format 6).
Otherwise every election would make all retained blocks permanent.

**Second regression.** A coordinator that caught up passed through [states that list the released blocks](../recovery/recover-during-catch-up.md).

**Tests.** `RetentionTest.smallBlocksAreMergedNearTheLimitOfBlocksWhileACoordinatorIsDown` and the two after it;
`CoordinatorProgressTest`.

**Cost.** One round trip after each failed Raft request. The deleted rows of a partly deleted block that the absent coordinator lists keep
their space until it returns: the block's other rows exist nowhere else in that coordinator's catalog.
