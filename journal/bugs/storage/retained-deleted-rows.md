# Deleted rows keep their space while a coordinator is down (fixed for dropped and truncated tables)

No case script. Noticed by a model reading the garbage collection.

**Symptom.** While a coordinator is down, a `DELETE` of part of an earlier block frees nothing, even on a full worker. If such a block had been
compacted, `DROP TABLE` and `TRUNCATE` did not free it either. No row is lost.

**Cause.** A recovery from that coordinator needs the block: its catalog lists the block's remaining rows nowhere else.

**Fix.** Dropping or truncating a table gives its compacted blocks the limits of deleted ones, since a user has then deleted all their rows
(`RetentionTest.compactedBlockHasTheLimitsOfADeletedOneOnceItsTableIsEmptied`).

**Cost.** Each such commit visits all retired blocks. A recovery from that coordinator reports those rows as lost once the limits are reached, as for the table's other blocks.

**Kept.** The deleted part of a block whose other rows remain stays until the coordinator returns (`RetentionTest.deletedRowsOfAListedBlockLeaveOnceTheCoordinatorReturns`).
Releasing it was the behaviour before f6b208e4, and [lost rows in a recovery](../recovery/recover-released-blocks.md). Both would need the workers to store
which blocks replaced it, which is a new format and was not built. Starting the coordinator, if need be on an empty disk, frees the space.

**Failed attempt.** Shrinking the retained file to its remaining rows, under the same id, needs no new format. In a test that replaced the file, a catalog from before the DELETE counted and scanned 600 of
its 10,000 rows without an error. A recovery would so apply the DELETE of a correction without its INSERT, and report nothing. That is worse than a full disk.
