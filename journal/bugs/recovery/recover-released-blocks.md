# A recovery after a long outage, or with a full worker, lacked rows

No script; the documents admitted it, and contradicted each other. Found by a model that reviewed them.

**Symptom.** If a coordinator was down for 7 days, or a worker was 80% full, the blocks that its catalog lists were deleted. A later
`recover` from it lost rows that nobody had deleted.

**Cause.** Both limits ended the retention of every retired block, also of one whose rows a compaction had only moved.

**Fix.** The catalog records whether a compaction retired a block (catalog format 5). Such a block stays until every coordinator has
committed its retirement, without a limit. So that these blocks do not fill the disks, no compaction starts while a worker is 80% full
and a coordinator lacks the last one.

The limits remain for a block whose rows a user has deleted. Otherwise no DELETE could free a full disk while one coordinator is down.
The recovery lists the time ranges of such blocks, and repeating the deletion makes the table readable.

**Test.** `RetentionTest.compactedBlockStaysUntilEveryCoordinatorKnows` and the test after it.

**Cost.** While a coordinator is down, retained blocks can take a worker to 80% and stay, so loads can run out of space sooner, and
tables then stay unclustered. Restarting the coordinator, also on an empty disk, frees them. Blocks that a snapshot of an earlier
format lists as retired keep the old limits.
