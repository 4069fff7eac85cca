# Rows of a canceled INSERT were committed after ROLLBACK TO

**Found by** a model that tested 0.6.0: `history_canceled_insert_commits_rows`.

**Symptom.** An `INSERT ... SELECT` on the workers was canceled and rolled back to a savepoint. Rarely, one of its blocks was in the table after COMMIT.

**Cause.** The scheduler's event thread added each block to the transaction. A canceled job does not wait for its running event, which could finish after the rollback.

**Fix.** `BlockOutputs` hands each result to the statement's thread, which runs it while it waits for the job (`WaitingThread`). That covers new series too, and CREATE TABLE AS,
ADD COLUMN and upserts, which share the path. Collecting the results until the job ends was rejected: tasks need their series' ordinals while it runs, and repair
learns of an uncommitted block only when it is added.

**Test.** `CanceledInsertTest` cancels the statement inside `addBlock`, and delays any other thread there until after the rollback.

**Cost.** Two thread switches for each task's result. Copying 5 million rows took a median of 0.44 s against 0.48 s before (13 alternating runs on a busy machine).
