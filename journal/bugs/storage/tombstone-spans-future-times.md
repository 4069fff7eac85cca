# An UPDATE of 32 or more series conflicted with their later readings

**Found by** a model that tested 0.6.0: `keys_update_conflicts_with_later_reading`.

**Symptom.** A correction of all readings of 100 meters failed with `40001` if one later reading arrived. Beside a steady writer it failed after 100 attempts.

**Cause.** `RangeRewriter` gave 32 or more runs with no row between them one tombstone, even if each could have had its own. That covers the future times of the series in between.

**Fix.** Runs stay exact while the catalog can hold them. Beyond that, the statement used to keep its oldest runs exact and join the newest, which are the ones that matter. It now
[joins the older partitions first](../../../docs/storage.md#changing-rows), then the runs of each series, and the series of the newest partition last. A lookup table has no future times, and is joined as before.
So that the additional tombstones refuse no transaction, a commit that exceeds one record is logged in fragments if a statement has over 2,048 of them, instead of 300,000.

**Tests.** `PrimaryKeyTest.updateOfManyAdjacentSeriesDoesNotConflictWithALaterReading` and `RowEditorTest.scatteredDeletionSpansNoFutureTimeOfTheNewestPartition`.

**Cost.** A statement that changes whole partitions takes up to 262,144 tombstones instead of a few, and its old blocks are freed by the next compaction instead of its commit.

`history_interleaving_checker` rejects a right behavior, also before this change: it does not expect a SELECT to fail with `40001` or `23505` after a conflicting commit. With those errors accepted, it passes.
