# A purge of shared blocks freed no space while a coordinator was down

**Found by** a model that reviewed restore points.

**Symptom.** While a coordinator was down, dropping and purging a table and its restored copy freed nothing, even on a full disk.

**Cause.** The last table of a shared block retired it as needed for a recovery, because the catalog did not know whether another table had compacted it.

**Fix.** From cluster version 3, the catalog records that beside the number of tables. A snapshot without the field means that it may have been compacted.

**Tests.** `RetentionTest.sharedBlockHasTheLimitsOfADeletedOneOnceItsTableIsDropped`, and `sharedBlockThatAnotherTableCompactedStaysForTheStoppedCoordinator` for the opposite case.

**Cost.** Two bytes of a snapshot for each shared block. One that a table has compacted still waits for the coordinator, even after all its tables are dropped.
