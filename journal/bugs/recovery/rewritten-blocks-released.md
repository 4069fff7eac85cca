# A recovery lost rows that were only rewritten

Case `operator_recover_after_add_column`, found by a model that tested 0.6.0.

**Symptom.** ADD COLUMN while a coordinator was down took a worker over 80%. After `recover` from that coordinator, all 440,000 rows were lost, although no commit had deleted one.

**Cause.** `TableEditor` retired every block that a tombstone encloses as deleted, and such blocks give way to a full disk. But ADD COLUMN, a large scattered UPDATE or DELETE, and any change to a table
with repeated keys delete whole ranges and write the untouched rows again.

**Fix.** A block is retired as by a compaction if its transaction has rewritten rows in its key range, and so are all blocks that ADD COLUMN replaces. ADD COLUMN also no longer releases the blocks that earlier compactions retired.

**Test.** `RetentionTest.rewrittenBlockStaysUntilEveryCoordinatorKnows`, for ADD COLUMN and for a scattered DELETE.

**Cost.** While a coordinator is down, these blocks stay even on a full disk. Those that ADD COLUMN replaced stay even if the table is then dropped, since they belong to its earlier id. It applies from cluster version 3.
