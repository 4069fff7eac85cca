# Small writes stop while one of three coordinators is down (open)

Case: `core_retention_reaches_block_limit`. Found by a model testing the core.

Merged blocks were retained for the absent coordinator until a worker reached its limit of blocks, with an almost empty disk. Writes then
failed with `53100`, even after DROP TABLE.

**Cause.** Only a shortage of bytes ended the retention.

**First fix.** Workers report how full their index is, and the retention ends at 80% of that limit too
(`RetentionTest.retentionEndsBeforeWorkerReachesItsLimitOfBlocks`). It still holds for dropped and deleted blocks, so DROP TABLE helps.

**Why it is open again.** f6b208e4 retains compacted blocks until the coordinator returns, since a recovery from that coordinator would
otherwise lose their rows. Merges pause at 80%, and unmerged blocks fill the rest. A model testing that change saw `53100` after 17,024
one-row INSERTs with a 64 MiB worker heap, in one run without a control. That is about 280,000 for each GiB. The change stays, because a
refused write is better than lost rows.

**Not attempted.** Only the blocks that the absent coordinator's log can list need retaining. One that was both written and compacted after
that coordinator's last entry could be released at once, if the leader knew an upper bound of that entry.

**Test.** `RetentionTest.smallBlocksAreMergedNearTheLimitOfBlocksWhileACoordinatorIsDown`, which is expected to fail.
