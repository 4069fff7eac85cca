# A follower on a slow link never caught up

Both cases were found by a model that tested the [resumed transfers](snapshot-part-size.md). No data is lost.

## Entries

Case `slow_link_log_catch_up_without_third.py`. With one coordinator down, a follower that lacks 4 MB of log stores nothing over 250 KB/s, and no statement succeeds.

**Cause.** Ratis sends up to 4 MiB of entries in one request. Keepalives queue behind it, the leader steps down, and the request arrives in a later term.
Entries need requests that adapt to the link, as those of snapshots do. A small fixed limit would cost a round trip and two fsyncs for every 19 KiB.

## Superseded snapshots

Case `writes_restart_snapshot_transfer.py`. If the link breaks more often than one transfer takes, and tables are compacted meanwhile, each transfer starts at byte 0.

**Cause.** One failed request bounds the follower's log. `BlockReleaser` then raises the catch-up index past the partly sent snapshot, which must no longer be installed.

## Failed attempt

Requests of 19 KiB or more used a second connection, an append had at most 512 KiB or one entry, and a follower's log had no bound for 60 s after each new
part of a snapshot. Both cases passed. A model that tested the change then found two faults under which the leader kept its term and committed nothing,
although the other two coordinators were a healthy majority:

- `large_record_blocks_all_writes.py`: the leader's links carry 80 KB/s, and one record has 2.85 MB. gRPC's ping queued behind the record, and its timeout
  closed the second connection every 20 s, so the record was resent without end.
- `stalled_bulk_connection_keeps_leader.py`: each of the leader's connections stalls at its first large write.

In both, keepalives on the first connection counted as responses, however often the request had failed. That is worse than this bug, and the change had also
loosened three tests, so it was reverted. No release has it.

A repair passed all four cases, once each. It added the largest record's transfer time to the second connection's ping timeout, replaced that connection
after a failed request, and sent no keepalives during the retry. It was not merged: its unit tests had not finished, and one slow record still blocked writes for 39 s.

## Fix

No request size suits both a link that slows down and one with a long round trip, as long as only whole requests are signs of life. So a large request now
travels on one stream of the same connection, in parts of 19 KiB (`PartSender`, `PartReceiver`). Each part resets the follower's election timer, and its
acknowledgement the leader's. The follower keeps the bytes under the hash of the entries, which no term changes, so a repeated request resumes.

- `TransferWindow` limits the unacknowledged parts by the rule that used to size snapshot requests. Without it, status calls would queue behind megabytes.
- An append has the entries that fit the window, but at least 256 KiB, since each costs two fsyncs.
- The acknowledgement of the last part is no sign of life. Otherwise a follower that has all bytes and refuses the request would keep its leader in office, as in the failed attempt.
- `SnapshotProgress` removes the bound of a follower's log while its snapshot advances. "Never" would let a follower that died in a transfer retain blocks for ever, so a minute without a new part ends it.

Concurrent unary calls were rejected on paper, since HTTP/2 interleaves them and none would complete early.

One coordinator is down, and another restarts 4.8 MB behind. The table has the time from that restart, which takes about 5 s, until an INSERT succeeds.
Each figure is one run on a loaded machine.

| Link | 0.5.2 | In parts | The bytes alone |
|---|---|---|---|
| 100 KB/s | None in 130 s | 60 s | 48 s |
| 250 KB/s | 44 s | 30 s | 19 s |

**Tests.** The last four of `CatchUpTest`, `TransferWindowTest` and `SnapshotBatcherTest`.

## One snapshot after another

Inferred by a model that reviewed the fix, and then shown on real processes: a catalog of 2.6 MB, a link of 100 KB/s, and a snapshot every 300 records instead of 10,000. Beside one writer, the follower
installed five snapshots in 180 s and never caught up. This needs a majority without that follower, since the log does not grow otherwise.

**Cause.** Each new snapshot purged the entries after the one in transfer.

**Fix.** The count of records starts no snapshot while a follower receives one or lacks committed entries. The limit on the log's bytes still does. The same follower then caught up in 38 s, with one snapshot.

**Tests.** `StoredLogTest.snapshotWaitsForAFollowerThatIsCatchingUp`, `FollowerLinkTest.followerCatchesUpWhileItAnswersAndLacksCommits`.

**Cost.** Meanwhile the leader's log can reach 16 MiB or the size of its snapshot, which a restart replays.
