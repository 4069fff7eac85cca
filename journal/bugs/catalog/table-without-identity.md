# Another table or fit was used, or the same one was not recognized

Cases `operator_undo_restores_other_table`, `review_restore_returns_other_table`, `operator_restored_madlib_model`, `operator_restore_breaks_resume`, `history_resume_after_add_column`,
`review_add_column_blocks_resume` and `history_request_id_after_rename`, found by models that tested 0.6.0, and `clients_madlib_forecast_reads_replaced_table`, found by a model later.

**Symptom.** After a swap by two RENAMEs, undo restored the other table, and a repeated submission failed with `42710`. After ADD COLUMN or a full restore, `resume` was refused and forecasts warned of a change.
A MADlib model table that was restored into another cluster forecast with an unrelated fit.

**Cause.** Restore points and `request_id` knew a table by its name, and tables of models by its id, which ADD COLUMN and a restore must change because it keys blocks and caches. A fit id means something in one cluster only.

**Fix.** Each table has a `TableIdentity`, and each search an identity, which the catalog draws from the random fields of the record. Existing ones get theirs in the record that makes the cluster version 3, or in the restore of an older backup.

| User | Now |
|---|---|
| Undo | `NameHistory` says which table had a name at `as_of`. It is bounded, so each point also stores when its table got its name: a forgotten RENAME gives `42704`, never another table |
| Tables of models, `resume` | A model stores its table's identity. Older models have only an id, so an upgraded table keeps the id that it had then, and the digest of `resume` keeps its value |
| `request_id` | A search keeps the table name of its submission |
| MADlib | The model table's definition has the identity of its search. The forecast also compares the coefficients, which covers older backups and cluster version 2. It is refused if another table has taken the name `input_table` |

**Rejected on paper.** The fit's identity as the model table's hidden key: `_row_id` is documented as the fit id. Restarting a point's coverage at each RENAME: the rows of the swapped-out table could then not be restored by time.
Keeping the identity in `restore --table`: the copy starts at version 1, and the original may still exist.

**Still open.** A model table of order (0,d,0) without a mean, restored alone from a backup of format 8 or earlier, has neither an identity nor a coefficient, and so accepts a fit with its id that has no coefficient either.
A RENAME or ADD COLUMN before cluster version 3 left no record, so its effects remain.

**Tests.** `UndoHistoryTest`, `catalog.IdentityTest`, `TableIdentityTest`, and `MadlibFunctionsTest.modelTableOfAnotherClusterIsRefused`.

**Cost.** Catalog format 10 and backup format 9. A `model_state` is about 14 characters longer. A MADlib forecast reads its model table's row, and is refused after an UPDATE of the coefficients, which it used to ignore.
