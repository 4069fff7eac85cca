# A transaction of many small UPDATEs exceeded the catalog record

**Found by** a model that tested [exact tombstones](tombstone-spans-future-times.md), before their release.

**Symptom.** One transaction of 170 whole-table UPDATEs on 2,000 series failed with `54000`. Release 0.6.0 commits it.

**Cause.** Each statement took 2,000 tombstones instead of one. Only statements of over 2,048 could be logged in fragments, so these counted towards the 4 MB of one record.

**Fix.** Any UPDATE, DELETE or upsert of several runs may be logged in fragments, so only the user's memory bounds them. Once a transaction's statements take half of that,
its later statements join the series that have no row between them, as in 0.6.0.

The same review found that `LargeKeyMatcher` required only one selected row to be stored. Now each must be. A join may still select a row several times.

**Tests.** In `RowEditorTest`: `tombstonesOfSmallStatementsMayExceedOneRecord`, `transactionNearItsMemoryLimitJoinsAdjacentSeries` and `selectedRowOfALargeKeyMustBeStored`.

**Cost.** The joined tombstones conflict with later readings of their partition.

## Repeated UPDATEs were slow

The 170 UPDATEs then took 110 s instead of the 30 s of release 0.6.0. Each statement previews its transaction three times, and each preview sorted and merged the 2,000 ranges of every earlier statement.

A preview now skips a delete whose ranges a later one of the same table encloses, which leaves the same blocks and tombstones (`SupersededDeletesTest`). The commit still applies all of them.
Caching a preview between statements was rejected: any catalog record invalidates it, and it would retain memory while the transaction is idle.

One run each on four cores of a heavily loaded machine, with heaps of 256 MiB. The processor times include JIT compilation.

| Build | Coordinator's processor time | Of that, previews | Workers' processor time | Elapsed |
|---|---|---|---|---|
| 0.6.0 | 42 s | | 20 s | 49 s |
| Before | 213 s | 57 s, and much of 51 s of garbage collection | | 370 s, under a higher load |
| After | 79 s | 5 s | 87 s | 88 s |

The workers still read the blocks of the earlier UPDATEs: exact tombstones hide all their rows, but enclose none of them. Joining the tombstones would bring back the conflicts with later readings
(`RowEditorTest.laterStatementsReadNoBlockWhoseRowsTheirTransactionHasDeleted` is expected to fail).
