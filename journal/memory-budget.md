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

The cursors missed the goal of 1 s; [below](#one-users-threads) is what a profile showed later.

With 400,000 fits stored, `arima_fits WHERE status = 'running'` takes 4.0 s if every fit is decoded. Reading only unfinished
searches gave 15 ms, and 76 ms for 40 polls at once. Also removing the condition, so that DuckDB is not needed, gave 2 ms and
4 ms (maximum 14 ms). No fit was running during these polls.

## Holes in the first version

With 2 GiB coordinators, release 0.2.0 still ran out of heap, or let idle work starve others. Reading the code gave the causes:

| Load | Cause | Change |
|---|---|---|
| 160 cursors over a forecast of 100,000 steps | A function's rows were never reserved, and each step was three objects | 400 bytes a step while it is computed, then 80. Row objects are made as they are read |
| 150 inserts into 1,600 columns | A batch had 1,024 rows, which is 13 MB, before it reached the reserved buffer | A batch has 64 KiB |
| One transaction, 215 tables | A table's buffer waited for memory that the transaction's other buffers held | The largest are written first, and all of them before any wait |
| 20 idle cursors, or three open loads | "Nothing is taken back", above, was wrong. Each user took a third of the rest, which leaves (2/3)^20 | Idle work releases, and optional memory leaves a third of the budget |
| Not observed: 1,000 portals of 4 KiB in each session | Small objects were "bounded by their number", at 32 MB a session | Only a session's first 64 KiB are exempt |
| Not observed: a worker's generator beside its other work | It had a third of the heap outside the budget | It reserves, as do compactions and copies |

### Idle work

| Option | Why not, or why |
|---|---|
| Shrink a reservation to what is in use | Enough for a cursor that has just opened, but one that has read far really holds 96 MiB. Not built |
| Release at the end of each statement | Each FETCH would read every block's page again, and each INSERT would write a block. Not built |
| The session's thread releases at a socket timeout | No locking, but it misses a session that is blocked in a write. Not built |
| A timer for each scan and transaction | Chosen. A scan drops its pages and rewinds each block's offset; a transaction writes its buffers. The timeout is 10 s, and 0.2 s under pressure, so a slow client pays for reading again only when someone gains |

Twenty idle cursors of twenty users now keep 12 MiB reserved. All 343 cursors of one user open, where 221 were refused.

### Finding the next hole

Each process reports its heap after a collection, less the bytes reserved at that moment. After a young collection that includes
old garbage: the wide inserts showed 1,617 MiB before a full collection and 490 after it. So `HeapAuditor` treats the figure as an
upper bound, and forces full collections only when it is over the limit. They pause a loaded coordinator for 0.15 to 0.9 s, which
the other user's times below include.

With 85 forecast cursors open, 633 MiB were live and 648 reserved. An idle coordinator has 22 to 47 MiB outside the budget. A worker
has 165 MiB, most of it presumably the 128 MiB pool of `BufferLease`, and reached 352 MiB after several sorts. Those buffers
are now in the budget, and an idle worker has about 22 MiB outside it.

`MANY_CHUNKS` showed another hole. We stopped it unfinished after seven minutes on a loaded machine, with both processes running.
The coordinator had 544 MiB live and 680 reserved. The worker had 814 MiB live and 282 reserved, which is over the limit. It stored
565,746 blocks, as clustering writes one for each chunk, and a block's entry in `BlockStore` was not reserved.
Such tables are no longer clustered. Each entry is now charged 640 bytes, an estimate from these figures, and the count is limited.

Blocks being encoded or sent, cached plans and steps under 1 MiB are charged without waiting, because each either frees a
reservation or runs for a caller that holds one. A series charges only the peak of its small steps, to stay off the budget's lock.

### One user's threads

We had guessed that the other user's search queued behind scans on the worker. A flight recording of 200 forecasts, 150 wide
inserts and 343 cursors showed waits inside the coordinator instead:

| Wait | Longest | Change |
|---|---|---|
| The monitor of `QueryProcessPool`, which woke all waiting sessions at each release | 4.0 s | Only the head of each user's queue waits there. Afterwards 0.5 s |
| The budget's lock, likewise | 1.1 s | The releasing thread grants the bytes. The lock stayed contended while 150 threads were runnable |
| Calls through the coordinator's own RPC threads, beside thousands of page fetches | 0.6 s | 64 fetches in flight for each user |
| A core, among 150 inserting threads | | One user's appends take at most half of the cores |

The other user's slowest search, with one worker, 2 GiB heaps and JVMs sized for 4 cores. These are single runs on 32 shared cores
with a load of 6 to 80, so the load explains more of the differences than the changes do. The first three changes were not timed alone.

| Scenario | Before | First three changes | All four |
|---|---|---|---|
| `FORECASTS` | 3.1 s, 4.3 s | 3.5 s, 1.0 s | 1.0 s |
| `WIDE_INSERTS` | 1.0 s, 5.0 s | 19 s (load 80), 2.8 s | 1.1 s |
| `CURSORS` | 0.7 s, 2.4 s | 4.4 s (load 80), 2.3 s | 1.8 s |

A last recording of `CURSORS` (2.0 s) had 637 waits of over 0.2 s for the Raft log's fair lock, and one of 1.05 s for an append.
Every catalog read took that lock for the log's last entry, which it does not use, and now takes none. So sharing one read index
among concurrent reads was not built: it would add up to a round trip to each, and the next recording had no such wait.

### Disconnections and the temporary directory

A session's thread does not read its socket while it computes, and Java has no `POLLRDHUP`. So another thread reads ahead, without
consuming, twice a second during a long statement. A killed psql's query was gone 1.5 s later.

A query process's socket stays in the temporary directory, because a socket's path is limited to about 100 bytes and a data
directory's is not. Loopback TCP would need no file, but would need authentication. DuckDB's library could always come from the data
directory, but that would break installations whose data volume is `noexec` or full. So it is the second choice, after a failed
start. On a real `noexec` mount the first query took 2.5 s, and the first after a cleanup 2.1 s, both on a loaded machine.

## All scenarios on an idle machine

One worker and 2 GiB heaps; the cluster and the benchmark's clients shared 8 cores, and other runs shared the disk. The figures are
the other user's slowest search in seconds, one for each run, less the time in which the audit forced collections.

| Scenario | Outcome | One coordinator | Three |
|---|---|---|---|
| `CURSORS` | Finishes in 8 to 18 s | 0.87, **1.24** (1.23 with the log's lock) | **4.08**, **1.08** (2.81 with the lock) |
| `TRANSACTIONS` | Finishes in 22 to 41 s | 0.62, 0.39 | **1.73** |
| `FORECASTS` | Finishes in 7 to 10 s | 0.92, 0.47 (2.12 with the lock) | 0.42 |
| `WIDE_INSERTS` | Finishes in 26 to 38 s | 0.59, 0.41 (0.76 with the lock) | 0.51 |
| `FORECAST_CURSORS` | 85 open, and 75 are refused | 0.85 | 0.42 |
| `MANY_CHUNKS` | Finishes in 89 to 106 s | 0.48, 0.57 | |
| `SEASONAL_SEARCHES`, 4 GiB and 14 cores | Finishes in 121 s | 0.87 | |
| `SHORT_CHUNKS`, 4 GiB | Is refused after 24 s, its table's generation included | 0.49 | |
| The other 15 | Finish, time out or are refused | At most 0.31 | At most 0.31 |

The figures with the lock include forced collections, so they overstate what its removal gains. Polling with 400,000 fits took
at most 8 ms, also for 40 sessions at once.

Three of the four misses were in the first scenario of a cluster that had just started. We guessed that the clients' 343 threads
took the cores, which was wrong: with the clients on other cores, `CURSORS` gave 3.3 s, and 0.43 s when repeated on the same
cluster. In a recording, the slow search overlapped the new connections and the start of a query process, and the coordinator
got under 2 of the 8 cores. [user-isolation.md](user-isolation.md) has the causes that were found later, and their fixes.

`SHORT_CHUNKS` had taken 41 s when summaries ran on tiles. On chunks of 200 rows, each of 100,000 chunks reads 1,311 earlier ones.
Hashing those views took most of the leader's time, which prefix sums removed. The worker's 5e12 products were still unfinished
after seven minutes on ten cores, so the fit is now refused. Summarizing runs of short chunks together would let it finish.

## Two small latencies

`SELECT 1` took five round trips to a query process. Integer literals are now answered without one: 0.11 ms from psql, beside 1.9 ms
for `SELECT 1 + 0`, as medians of 2,000 on a lightly loaded machine. Other queries still pay for the process.

A search's last outcomes waited behind the commit of its first. Outcomes now wait up to 250 ms for their search's end, so a short
search makes two commits instead of three or more. The gain was not timed alone.
