# A primary key was committed twice, and another session's row was lost

**Found by** three models that tested 0.6.0: `keys_duplicate_primary_key_committed`, `keys_duplicate_key_in_rewritten_range`, `keys_duplicate_key_in_own_snapshot`,
`keys_committed_row_hidden_in_transaction`, `history_update_commits_duplicate_key` and `review_transaction_commits_duplicate_key`.

**Symptom.** In READ COMMITTED, A inserts a key, B commits the same key, and A runs one more statement. A's SELECT returned both rows. Its UPDATE committed
both, and its DELETE of its own row removed B's. A SELECT after a DELETE missed the rows that B had since committed in the deleted range. The restore of a
backup with a duplicate key restored no table.

**Cause.** Each statement replays the transaction's writes on the latest state, but only COMMIT compared those writes with the later commits. By then the
transaction's own tombstone, taken on the newer state, hid B's row from the comparison.

**Fix.** `BlockTransaction.readCheckedSnapshot` runs the commit's two checks before a statement reads or removes rows of a newer version. It includes buffered
rows, which the commit's check never met. TRUNCATE and DROP use it too: otherwise the check would pass under their tombstone, and ROLLBACK TO would bring the
duplicate back. They check only their own table, so that the two halves of `TRUNCATE t, u` do not conflict.

The probe of an INSERT's new keys advances only the removals. It runs in batches, whose keys are in no statement yet, so advancing the key check there would skip them.

**Tables that already have duplicates.**

| Operation | Change |
|---|---|
| Restore | It checks no keys |
| DELETE, UPDATE | On meeting a key with several rows, the statement runs again and identifies rows by all their values, as without a key. Doing so always would spool every old row. An UPDATE then checks its new keys |
| DO UPDATE that reads the stored row | `23505` with the key, instead of `XX000` |
| INSERT ... SELECT on the workers | The search for repeated keys took a duplicate among the stored rows for a violation. It now falls back to probing the added keys |

Clustering and range rewrites assert nothing about keys, since they must keep such rows.

**One flag for all upserts.** After any upsert, a plain INSERT's duplicate gave `40001`. The keys that upserts insert are now kept for each table, in at most 1,024
ranges. A key in a closed gap of those ranges, or one whose upsert was rolled back to a savepoint, still gives `40001`, and the repetition then `23505`.

**Tests.** `InterleavedTransactionsTest` (a model; its first version wrongly dated a write by an earlier statement that had only covered the key),
`StoredDuplicateKeyTest`, three tests of `PrimaryKeyTest`, and `ConcurrentRemovalTest.queryFailsInsteadOfHidingACommittedRow`.

**Cost.** A conflict now fails the next statement that reads tables, even a SELECT of another table, instead of the COMMIT. No format changes. A transaction of 300
upserts took 1.5 to 2.6 s against 1.6 to 2.8 s before, and 2.1 to 3.5 s against 2.5 to 3.6 s beside a writer of the same partition (three alternating runs on a busy machine).

**Checked on processes.** Duplicates that 0.6.0 committed in tables of one series, of many, and a lookup table survived the upgrade, a large UPDATE, merging, backup and restore,
and a DELETE then removed one row of each. A fit reported the duplicate time. The error of ADD COLUMN names the right key, but its internal copy of the table.
