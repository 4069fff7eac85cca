# A driver's failed SAVEPOINT lost acknowledged rows

Case: `clients_failed_savepoint_drops_rows`, `clients_savepoint_limit_drops_row`. Found by a model testing the clients.

## Symptom

With a worker down, psqlODBC reported an INSERT and its commit as successful, and no row was stored. pgJDBC with `autosave=always`
lost the row before a failed INSERT, and likewise at the limit of 10,000 savepoints.

## Cause

SAVEPOINT writes the buffered rows of earlier statements, and so could fail, which drivers do not expect. psqlODBC ignores that
failure and takes COMMIT's tag ROLLBACK for success. pgJDBC rolls back to its previous savepoint of the same name.

## Fix

SAVEPOINT no longer reports a write failure. The transaction keeps it, and every later read, write and COMMIT fails with 40001,
until a rollback undoes the statements whose rows were lost. If SAVEPOINT fails for another reason, ROLLBACK TO that name fails
too, and COMMIT gives an error instead of the tag ROLLBACK.

## Test

`WorkerFailureTest.savepointDefersAWriteFailureUntilTheLostRowsAreRolledBack`,
`SavepointTest.failedSavepointDoesNotExposeAnEarlierOneOfItsName`.

## Cost

A transaction that meets either failure must be repeated as a whole. With `autosave=always` and without `cleanupSavepoints`, that
limits a transaction to 10,000 statements.

## Failed or rejected attempts

None.
