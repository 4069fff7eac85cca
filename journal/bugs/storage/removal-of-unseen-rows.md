# DELETE, TRUNCATE and DROP removed rows that they could not see

Case: `known_delete_removes_unseen_rows`, `sql_repeatable_read_truncate`. Found by a model testing SQL.

## Symptom

A transaction copied a table to an archive and emptied it. A row that another session inserted before the COMMIT was acknowledged,
and ended up in neither table.

## Cause

A removal takes effect at its commit. Only a DELETE in REPEATABLE READ carried the version that it had read, so no other removal
was checked against later writes.

## Fix

`Removals` records the version that each removal read, and the commit record carries it in every isolation level. The catalog
refuses the commit if the change log has one of the removed keys after that version; TRUNCATE and DROP cover all keys. That is
catalog format 5. Older records carry no such version, and replay as before.

The change log merges nearby ranges and keeps 4,096 of them, so it also reports appends outside the range. After a refusal the
coordinator therefore compares the rows of both versions, by count and then by a sum of 128-bit row hashes, and sends the commit
again if they are equal, at most 20 times.

A removal that is alone in its implicit transaction counts as executed at its commit, since the client has seen nothing yet. It is
not checked. `CommitObserver` finds the version to which the commit applied, and the rows are counted again if they may differ.
The extended protocol knows that the statement is alone because Sync is the next message.

A model that tested this fix found, with `sql_second_delete_is_not_pinned`, that only the first removal of a table pinned its blocks.
A pin does not keep later blocks, so the comparison of a second DELETE could fail with 40001. Each version that has new blocks in a
removal's range now gets a pin (`TransactionTest.eachDeleteKeepsTheBlocksThatItHasRead`).

## Test

`ConcurrentRemovalTest`, `TransactionTest.singleDeleteCountsTheRowsThatItsCommitRemoves`,
`ProtocolTest.checksADeleteAtSyncOnceTheClientHasItsRowCount`.

The history checker runs `OverlappingWrites` beside its other clients, under the same faults. That adds a client, and leaves the
others' operations and seeds as they were.

## Cost

A transaction of several statements can now fail with 40001 in READ COMMITTED. It keeps the disk space of the version that it read
until it ends. A commit that meets nearby writes scans the affected keys twice. If the workers fail between the commit of a single
DELETE and its second count, the client gets 40003 with a message that the DELETE has committed.

## Failed or rejected attempts

Rejected on paper: a tombstone with the commit order of the snapshot would let later rows survive, as in PostgreSQL, but
compaction merges rows from both sides of that order into one block. Retrying a single DELETE on the server can starve, because
each attempt takes a count and an fsync, and steady inserts into the range always arrive in between.
