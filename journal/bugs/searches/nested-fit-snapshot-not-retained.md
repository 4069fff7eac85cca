# The snapshot of a nested fit lost its blocks

Case: `nested_fit_snapshot_not_retained`. Found by a model testing the fix in `journal/bugs/sql/function-snapshot.md`.

A statement fitted a table after a concurrent `INSERT`, forecast from the fit, waited, and computed the fit's correlogram. If another session reloaded the table during the wait,
the correlogram did not return its result. The forecast opened the fit's later snapshot but read no rows, and `StatementScope.pinAllTables` covered only the statement's snapshot.
The correlogram therefore pinned the table after garbage collection had deleted its blocks.

`StatementScope.getTablesForFit` now pins the later snapshot as it opens it, if the statement's snapshot pins all tables.

Test: `snapshotOfANestedFitIsPinnedBeforeItsFirstRead` in `StatementSnapshotTest`.

Cost: each later snapshot keeps the blocks of all tables until the statement ends.
