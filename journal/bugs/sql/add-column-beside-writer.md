# ADD COLUMN failed beside any writer

A known issue of 0.6.0. The statement copies a snapshot, and its commit conflicts with every later write, so it never succeeded on a table whose copy takes longer than the pause between two loads.

**Fix.** `SuccessorTable` copies in rounds. Each takes a new snapshot, deletes from the copy the keys that the change log has after the previous one, or their times if those have fewer rows, and copies them again.
The first round that finds no change replaces the table, and so does the hundredth. The copy always has the rows of the snapshot against which the commit is checked, so no format or conflict rule changes.

**Test.** `SuccessorTableTest`. On real processes, one session inserted, updated and deleted rows of 1,000 series while another added columns. The table equaled the writer's record in all 12 runs.

| Writer | Rows | Successes before | After |
|---|---|---|---|
| Pauses of 0 to 1 s, with 40% updates and deletes | 2e6 | 2 of 18 | 18 of 18 |
| Pauses of 0.1 s, or none with a few updates | 2e5 | | 30 of 32 |
| Only inserts, 1 ms apart | 2e5 | | 3 of 16 |

The table is of a first version, which always copied by time. A model that tested it found that single-row UPDATEs of a table of 100,000 series filled the disk, which discarded restore points: deleting a time from all
series rewrote the copy once its tombstones were many. Counting the written rows after each round still reached 5.8 times the table. A round now counts its rows first, never deletes so many by time that they
cause a rewrite, and fails with `40001` rather than exceed a quarter of the table in all. That version succeeded in 29 of 36 statements beside writers that paused for 0 to 0.3 s, on an overloaded machine.

**Cost.** The rounds write up to a quarter of the table's rows again, or 262,144. Without a writer, one more read of the catalog. Beside a writer that never pauses, the statement fails after up to 10 s instead of at once. The changed rows pass through the coordinator.

**Open.** A commit after the last round still conflicts (`AlterTableTest.addsAColumnWhileARowIsCommitted` is expected to fail). PostgreSQL locks the table. Here, writers on other coordinators could wait only for a
lock in the catalog, which needs a new record and its release after a crash. A lookup table has no times to copy, the transaction's own writes hide the committed version, and a NOT NULL column can take no later row, so these copy once.
