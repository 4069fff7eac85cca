# Savepoints and REPEATABLE READ

## Problem

Version 0.1.0 refused both. Current clients use them unasked: SQLAlchemy with psycopg 3 sets a savepoint while it
connects, psqlODBC sets one for every statement outside autocommit, and postgres_fdw starts every transaction in REPEATABLE
READ. Accepting the statements without their effect would commit rows that a client had rolled back.

## Savepoints

A transaction is a list of statements plus a buffer of rows for each table, and nothing is visible before its commit. So a
savepoint is a length of the list and the contents of the buffers. None of the rejected options was built.

| Option | Verdict |
|---|---|
| Write the buffers as blocks at each savepoint | Rejected: ODBC would write, replicate and sync one block per row |
| Remember only each buffer's row count | Rejected: DELETE removes rows from a buffer and a read empties it, so a count does not identify the rows |
| Copy a small buffer, and write a large one | Chosen. A copy has at most 64 KiB, and only the first 64 open savepoints copy, which bounds their memory |

Blocks that a rollback discards are in no statement. They become garbage when the transaction ends, as after an abort.

An error used to abort the transaction at once. With a savepoint it cannot, and a cursor then outlives its own error. Its
next fetch could look like the end of its rows, so a failed portal refuses to run.

## REPEATABLE READ

Catalog states are immutable, so the transaction keeps the state of its first query and pins the blocks of all tables.
Appends commute, so they need no check for conflicts. Searches and forecasts read the newest rows and models through their
own path, so they are refused.

DELETE commits a range of keys, which would also remove rows that others added after the snapshot. It was refused until
`load --replace` needed to check rows and then delete them. It now carries the snapshot's table version, and the commit fails
if the table's change log has a later range that overlaps. That log is coarse and bounded, so a conflict can be spurious,
but none is missed.

SERIALIZABLE would need a record of what each transaction read. No client needs it to connect, so it is refused.

## A fetch that fails

A cursor from before a savepoint survives its own error. It was first marked as failed only if reading a row threw. That
missed a cancellation between two rows and an error while sending one, after which the next FETCH skipped the consumed
rows. Now a fetch is unfinished until its end has been read, and a cursor with an unfinished fetch fails with 55000,
whatever the cause. That also covers a FETCH that an Execute message's row limit suspends before its last row, where
PostgreSQL, which materializes the FETCH, would continue after the unread rows.
