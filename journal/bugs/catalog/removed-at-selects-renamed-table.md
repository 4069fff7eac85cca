# A `removed_at` restored another table at cluster version 2

**Found by** a model that tested the operator's tools.

**How it showed.** A table was dropped, an older one was renamed to its name, and rows were deleted from that. A restore with the `removed_at` of the DROP returned the rows of the renamed table.

**Cause.** Before version 3 the points of one name can overlap, and the log selects the lowest table id, as release 0.6.0 must on its replicas.

**Fix.** The session's coordinator refuses the call with `55000` if `as_of` is the `removed_at` of a point that the log would not select. After the raise, the same call restores that point
(`IdentityTest.removedAtThatWouldSelectAnotherTableIsRefusedUntilTheRaise`).

**Cost.** One more linearizable read for each restore. A session on release 0.6.0 has no such check, and a removal between the check and the record is not seen.
