# REPEATABLE READ did not see a later GRANT

**Found** by a model, and listed as a known issue.

**Symptom.** A transaction's write failed with `42501` although the privilege had been granted since its first query.

**Cause.** The check, and the replay of the transaction's statements, read the grants of its snapshot.

**Fix.** At the first use of a privilege, the snapshot's table also receives the latest grants. Revocations are checked on the latest state, as before. A later `SUPERUSER` still needs a new transaction.

**Test.** `GrantTest.repeatableReadSeesALaterGrantButNoLaterRows`.

**Cost.** One comparison of two sets for each table and privilege of a transaction, which was not timed.
