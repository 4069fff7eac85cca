# A follower on a slow link never caught up

Both cases were found by a model that tested the [resumed transfers](bug-snapshot-part-size.md). No data was lost.

## Entries

Case `slow_link_log_catch_up_without_third.py`. With one coordinator down, a follower that lacked 4 MB of log stored nothing over 250 KB/s, and no statement succeeded.

**Cause.** Ratis sends up to 4 MiB of entries in one request. Keepalives queued behind it in the socket's buffer, the leader stepped down, and the request
arrived in a later term. A part of a snapshot did the same when its link slowed down.

**Fix.** Requests of 19 KiB or more use a second connection (`PeerClient`). An append also has at most 512 KiB, or one entry, so that a broken link loses little.
The case now takes 35 s, and 88 s at 66 KB/s (one run each, on a loaded machine). Its proxy throttles each connection separately. That of
`snapshot_restarts_on_varying_link.py`, which passes too, shares one rate among them.

**Rejected on paper.** Appends that adapt to their duration, as snapshot parts do. An append includes the follower's fsyncs, so a slow disk would shrink them
to 19 KiB. No size helps with one large entry either.

**Tests.** `CatchUpTest.leaderThatNeedsTheFollowerKeepsItsTermWhileALargeRequestIsDelayed` and `RaftTransportTest`. The former replaces two expected failures, which
required that every request end within the election timeout. It delays a request without limit, and requires that the leader keep its term.

**Cost.** One more connection from the leader to each follower, and a round trip with its fsyncs for each 512 KiB of a backlog.

## Superseded snapshots

Case `writes_restart_snapshot_transfer.py`. If the link broke more often than one transfer took, and tables were compacted meanwhile, each transfer started at byte 0.

**Cause.** One failed request bounded the follower's log. `BlockReleaser` then raised the catch-up index past the partly sent snapshot, which could no longer be installed.

**Fix.** The leader reports no bound for 60 s after each new part (`SnapshotProgress`). That is safe, since without a bound it only retains more blocks.
A repeated part does not count, so a follower that cannot install the snapshot gets its bound back.

**Tests.** `CatchUpTest.interruptedSnapshotTransferDoesNotBoundTheLogOfTheFollower` and `SnapshotProgressTest`.

**Cost.** If a follower dies during a transfer, compacted blocks stay up to 60 s longer.
