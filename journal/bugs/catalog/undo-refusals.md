# Undo refused lookup tables, and times before a cluster's first commit

Cases `operator_undo_refuses_lookup_table`, `review_lookup_table_cannot_be_restored` and `operator_undo_as_of_after_restore`, found by models that tested 0.6.0.

**Symptom.** Restore and purge failed with `22000` for a lookup table that still existed. After a full restore or an upgrade from 0.5.2, an `as_of` before the first commit failed with `42704`.

**Causes.** Both functions declared a source table, which later came to require a time column. The history of removals began only with the first commit.

**Fix.** The functions check only that the transaction has not changed the table. The record of a restore starts its tables' history, and the record that makes the cluster version 3 starts the cluster's.

**Tests.** `UndoFunctionsTest.lookupTableIsRestoredAndPurgedWhileItExists` and `catalog.IdentityTest.fullRestoreKeepsTheModelsOfATableAndStartsItsUndoHistory`.

**Cost.** None. The second fix applies from cluster version 3.
