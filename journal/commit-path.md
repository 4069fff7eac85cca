# The commit path

## Problem

A one-row commit took 22 to 50 ms although an fsync takes 0.3 ms, and 64 clients reached a few hundred commits a second. A search paid the
same price twice. The goals were 8 ms and 3,000 commits a second.

The profile was flat: no method had 10% of the samples. What stood out was the count of calls and of changes of thread. One commit on
the leader made 17 calls between nodes:

| Step | Calls before | Calls now |
|---|---|---|
| Read barrier, for the table's schema | 2 | 1, shared by concurrent statements |
| Begin record: entries, then the commit index | 4 | 0 |
| Block on three workers | 3 | 3, shared by the batch |
| Commit record: entries, then the commit index | 4 | 4, shared by the batch |
| Confirmation: ask both peers, then tell both | 4 | 0 |

**The floor of this design** is three round trips in sequence and four fsyncs: the block's file and directory, then the log and `synced-index`.
Ratis and gRPC change threads about 25 times along it. At 0.1 to 0.15 ms each, as a `SELECT 1` suggests on these virtual machines, that is 4 to 5 ms before any code runs.

## What was built

- **Batches** (`GroupCommitter`). Small appends of one user to one table are concatenated, so they share the block's three files and the record, and
  compaction sees one block for each batch. The first transaction's thread does the work, so a lone commit changes no thread. One user and one table
  give all members the same outcome, which needs no new record type. The next batch writes its block while the previous record is replicated.
- **Spare transactions.** A block's id comes from a transaction that the log has begun, and garbage collection, retention and recovery rest on that.
  So the commit record begins the next transaction, and no invariant changed. A spare expires after 0.5 s, since an open transaction delays a decommissioning.
- **Confirmation from acknowledgements** (`AcknowledgedCommits`). The replies to AppendEntries already tell the leader that all coordinators have synced an entry.
  Only entries of its own term count, as in Raft's commit rule. The confirmed index travels in the next AppendEntries. With a coordinator down, the witnesses
  are asked as before, once for all waiting commits.
- **Read barriers** are shared, ask only the peers that sufficed last time, and are answered on the network thread.
- **`UnaryDispatcher`.** With an executor, gRPC starts a call there, returns to the network thread for the request, and comes back for the handler. Now only the handler moves.
- **Earlier compilation** on coordinators. Batching made the JIT compiler slower: 2,000 commits a second invoke most methods only 100 times, and C2 waited for 50,000.
- **The change log** holds 4,096 ranges, so a batch joins those after the table's last key.

## Measurements

`pgbench` on one coordinator of three, with three workers and TLS, on an otherwise idle 32-core virtual machine. Each run starts a cluster, and then has 1 client, 64
clients for 10 s, and 1 client again. The ranges are of three runs; the last two rows were timed in turn, and one disturbed run is left out.

| Version | First commits, ms | Last 4 s of 64 clients, commits/s | One client afterwards, ms |
|---|---|---|---|
| Release 0.5.2 | 70 to 117 | 440 to 730 | 22 to 39 |
| Batches, spares, acknowledgements, shared barriers and the dispatcher | 45 to 49 | 1,290 to 1,420 | 20 to 21 |
| Also two batches in flight, and one call for a barrier | 49 to 53 | 1,480 to 1,600 | 18 to 21 |
| Also earlier compilation, on workers too | 51 to 58 | 1,880 to 2,020 | 13.5 to 14.6 |

The changes of the second row were not timed one by one. The release's rate of 64 clients warms its code ten times faster, which flatters its last column.

`arimadb bench commits --clients 64,64,64,64,64,1` spreads the clients over all coordinators, and runs for longer. In one run on a shared machine with a load average of 45, its steps of 10 s
gave 426, 952, 1,841, 3,733 and 3,763 commits a second, and then 9.5 ms for one client. Compaction kept up: the table had at most 139 blocks after a step. So the rate meets its goal after
30 s of compilation, and the latency misses it. With `--tables 21`, almost no two transactions share a batch, and the third step of 8 s reached 1,433 a second: each commit then costs three files.

## What failed, and wrong guesses

- **The first guess was that removing calls would give the latency.** It halved the first commits, but 20 ms remained, most of it code that was still interpreted or profiled.
- **Lower thresholds on workers** cost a fifth more processor time, and the first 64 searches ran at 33 to 39 a second, against 47 to 48. Only coordinators have them.
- **Calling Ratis's division directly** would save a change of thread, but Ratis closes its server if the appending thread is interrupted, as a canceled session's is. Not tried.
- **Skipping the read barrier** of an INSERT or a submission would save a round trip. But an isolated coordinator would then answer `40003`, where it now proves that nothing changed.
- **Batches in tables with a primary key** were left out. A duplicate must fail only its own transaction, and each later INSERT would probe every uncompacted batch, whose
  block spans many series. [They came later](series-keys.md#small-commits).
- **Folding the change log's old entries,** instead of dropping them, would keep chunks valid under any stream of commits. It changes which commits conflict, and so needs a new record format.
- **The statement was not the cost of a search.** `SELECT * FROM arima_fit(...)` bypasses DuckDB and has a cached plan. Its session thread had a fifth of its coordinator's samples, and gRPC's
  network threads a third. A text that is not cached adds about 5 ms of processor time. Estimating the catalog's size took a tenth of the session thread, and is now ten times rarer.
- **No slowdown of CREATE TABLE AS** from reserved block writes showed: 3e6 rows took 0.76 to 1.43 s in release 0.5.2, and 0.78 to 1.08 s with them.

## Draining

On SIGTERM a coordinator ends each session between transactions, with `57P03`. PostgreSQL sends `57P01`, which it also uses in mid-statement, so a client could not tell that
nothing ran. The leader then uses Ratis's transfer, whose election passes the same admission checks as any other. It hands over last, and only to a peer that is not stopping, so
stopping a whole cluster causes no election.

With six writers and two searching clients that reconnect, on a machine with a load average of 145, the longest commit was 0.13 s without a fault. It was 0.46 and 1.21 s when the leader was
terminated, 3.4 s when it was killed, and 0.17 s when one of four workers was terminated. All 940 searches returned the same bits.
