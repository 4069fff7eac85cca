# Small writes stopped while one of three coordinators was down

Case: `core_retention_reaches_block_limit`. Found by a model testing the core.

Merged blocks were retained for the absent coordinator until a worker reached its limit of blocks, with an almost empty disk. Writes then
failed with `53100`, even after DROP TABLE.

**Cause.** Only a shortage of bytes ended the retention.

**Fix.** Workers report how full their index is, and the retention ends at 80% of that limit too.

**Test.** `RetentionTest.retentionEndsBeforeWorkerReachesItsLimitOfBlocks`.
