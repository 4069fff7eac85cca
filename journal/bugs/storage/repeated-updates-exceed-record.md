# A transaction of many small UPDATEs exceeded the catalog record

**Found by** a model that tested [exact tombstones](tombstone-spans-future-times.md), before their release.

**Symptom.** One transaction of 170 whole-table UPDATEs on 2,000 series failed with `54000`. Release 0.6.0 commits it.

**Cause.** Each statement took 2,000 tombstones instead of one. Only statements of over 2,048 could be logged in fragments, so these counted towards the 4 MB of one record.

**Fix.** Any UPDATE, DELETE or upsert of several runs may be logged in fragments, so only the user's memory bounds them. Once a transaction's statements take half of that,
its later statements join the series that have no row between them, as in 0.6.0.

The same review found that `LargeKeyMatcher` required only one selected row to be stored. Now each must be. A join may still select a row several times.

**Tests.** In `RowEditorTest`: `tombstonesOfSmallStatementsMayExceedOneRecord`, `transactionNearItsMemoryLimitJoinsAdjacentSeries` and `selectedRowOfALargeKeyMustBeStored`.

**Cost.** The joined tombstones conflict with later readings of their partition. Each statement replays the earlier tombstones of its transaction, so the 170 UPDATEs take 110 s instead of 30 s, on a loaded machine with heaps of 256 MiB.
