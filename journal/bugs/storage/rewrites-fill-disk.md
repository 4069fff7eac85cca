# The rewrites after a DELETE filled the disk

**Found by** a model that tested 0.6.0: `stress_delete_fills_disk_for_other_writers`.

**Symptom.** After a DELETE of old readings on disks that were 79% full, 7 of another user's 40 INSERTs failed with `53100`.

**Cause.** A rewrite of a block without its deleted rows may use the disk reserve, and its source stays for at least 10 s. The rewrites ran back to back, and took the 44 MB that were free in 4 s.

**Fix.** The leader's `MergeLedger` counts, for each worker and over all tables, the merged blocks whose sources are not released yet. A rewrite starts only if they stay within half of the free space, or if there are none.
A fixed limit on the worker, such as 90%, was rejected: a disk above it would never get space back.

**Test.** `CompactionSizeTest.rewritesAfterADeletionLeaveHalfOfTheFreeSpaceToWrites`.

**Cost.** On a nearly full disk, space returns in steps of about 10 s, and a query that pins one table's replaced blocks delays the rewrites of the others. A new leader starts with an empty ledger, and so can take half of what is left.
