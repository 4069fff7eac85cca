# Restore points were discarded for memory that they shared

Case `operator_undo_counts_shared_ids`, found by a model that tested 0.6.0.

**Symptom.** With a new meter between deletions, 4 of 10 points were left, although together they held little more than the table's own ids.

**Cause.** `CatalogSize.listExcessPoints` compared whole dictionaries and whole tombstone lists by identity. One added id or tombstone made a point count all of them again.
A snapshot file also stored the points apart from their tables, so after a restart the memory really was separate.

**Fix.** `TableFootprint` counts each segment of a dictionary once, and of a tombstone list only the references and the tombstones that the nearest counted version lacks.
From cluster version 3, a snapshot stores each segment once, and the points as deltas of their table, so the sharing survives a restart.

**Tests.** `SharedCatalogMemoryTest.pointsShareTheIdsOfTheirTableAlsoAfterARestart` and `pointsShareTheTombstonesOfTheirTable`.

**Cost.** One linear comparison for each pair of neighboring tombstone lists, whose result is cached. At cluster version 2, a restart still doubles the ids of a table that has points.
