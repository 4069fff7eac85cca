# After ROLLBACK TO, the conflict of an upsert was a unique violation

**Found by** a model that tested the fix of duplicate primary keys.

**Symptom.** A transaction upserted a new key and rolled back to a later savepoint. Once another had committed that key, it failed with `23505` instead of `40001`, although a retry would succeed.

**Cause.** The rows that a savepoint restores are checked again, like those of a plain INSERT.

**Fix.** That check reports `40001` if the key was upserted and another transaction has committed it since (`UniqueKeys.isInsertedAfterUpsert`).

**Test.** `PrimaryKeyTest.keyThatWasUpsertedBeforeARollbackToASavepointConflicts`.

**Cost.** One more probe before such an error.
