# A purge of shared blocks freed no space while a coordinator was down

**Found by** a model that reviewed restore points.

**Symptom.** While a coordinator was down, dropping and purging a table and its restored copy freed nothing, even on a full disk.

**Cause.** The last table of a shared block retired it as needed for a recovery, because the catalog did not know whether another table had compacted it.

**Fix.** From cluster version 3, the catalog records that beside the number of tables. A snapshot without the field means that it may have been compacted.

**Tests.** `RetentionTest.sharedBlockHasTheLimitsOfADeletedOneOnceItsTableIsDropped`, and `sharedBlockThatAnotherTableCompactedStaysForTheStoppedCoordinator` for the opposite case.

**Cost.** Two bytes of a snapshot for each shared block.

## A shared block that a table has compacted

It still waited for the coordinator after all its tables were dropped, because the catalog did not know which of them had moved its rows.

**Fix.** From cluster version 3, the catalog keeps their ids, also once the block is retired, and DROP and TRUNCATE remove theirs (`RetentionTest.compactedSharedBlockHasTheLimitsOfADeletedOneOnceAllItsTablesAreDropped`).
For a block that was shared earlier they are unknown, so it waits as before.

**Cost.** A few bytes for each such block. DROP and TRUNCATE scan the shared blocks, as they do the retired ones.
