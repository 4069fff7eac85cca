# One memory budget, shared fairly

## Problem

Each session's memory was bounded, and their sum was not. With a 4 GB heap, 80 concurrent INSERTs of 3.4 MB ended the
coordinator of 0.1.0 with `OutOfMemoryError` after 32 s. 127 open transactions and 343 ordered cursors had been reported to do
the same. In `arimadb bench overload` those two survived on 0.1.0, at 6.8 and 6.1 GiB resident: its rows are narrow, and its
cursors fetch only 30,000 rows.

## Options

| Rule | Why not, or why |
|---|---|
| One semaphore | One user takes all of it, and everyone else queues behind idle cursors. Not built |
| A fixed quota for each user | A fortieth of the budget is less than one large INSERT needs. Not built |
| A share of what the others have left | Chosen. One user alone gets two thirds, and each further user still finds a third of what the previous one found. Nothing is taken back, so nothing has to be abortable |

Buffers that only add speed use `tryResize`, which stops at half of a share. Otherwise idle write buffers would leave their own
user's next statement no room.

## What failed

- **A fixed timeout.** Reserving 100 bytes for each token admitted 10 INSERTs at once. 69 of 80 were then refused, and another
  user's search took up to 2.0 s, which we put down to garbage collection without a GC log. With 300 bytes, a 15 s timeout that
  restarts when the queue advances, and the next change, all 80 finish.
- **Charging an idle connection for its last syntax tree.** A driver leaves its unnamed statement behind, and 80 of them would
  fill the share. The tree is now a soft reference, and only the text is charged.
- **Admission up to the last byte** would let admitted statements time out on their own write buffers. A statement is admitted
  only if half as much again is free. This was reasoned, not observed.

## Result

`arimadb bench overload`, one worker, 4 GB heaps, single runs on a shared machine with a load of 15 to 55 on 32 cores. The last
column is the slowest of another user's searches on 20,000 rows, whose median is about 40 ms.

| Load | 0.1.0 | Now | Other user, 0.1.0 and now |
|---|---|---|---|
| 127 transactions of 1e6 rows | Finish in 7 s | Finish in 18 s (31 s in another run) | 0.87 s, 0.31 s (0.53 s) |
| 80 INSERTs | Coordinator exits | Finish in 13 s (18 s) | Fails, 0.28 s (0.77 s) |
| 343 ordered cursors | Open in 5 s | 122 open and 221 are refused, in 6 s | 0.96 s, 1.19 s (1.16 and 2.73 s) |
| 500 connections | Administrator locked out | 449 connect, and so do others | 0.10 s, 0.17 s |

The cursors miss the goal of 1 s. The cause is not established; the budget bounds their memory, but not their concurrent scans
on the one worker.

With 400,000 fits stored, `arima_fits WHERE status = 'running'` takes 4.0 s if every fit is decoded. Reading only unfinished
searches gave 15 ms, and 76 ms for 40 polls at once. Also removing the condition, so that DuckDB is not needed, gave 2 ms and
4 ms (maximum 14 ms). No fit was running during these polls.
