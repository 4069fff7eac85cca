# A follower on a slow link may never catch up (open)

Both cases were found by a model that tested the [resumed transfers](bug-snapshot-part-size.md). No data is lost. No fix was tried.

## Entries

Case `slow_link_log_catch_up_without_third.py`. With one coordinator down, a follower that lacks 4 MB of log stores nothing over 250 KB/s, and no statement succeeds.

**Probable cause.** Ratis sends up to 4 MiB of entries in one request. Keepalives queue behind it, the leader steps down, and the request arrives in a later term.
Entries need requests that adapt to the link, as those of snapshots do. A small fixed limit would cost a round trip and two fsyncs for every 19 KiB.

**Test.** `CatchUpTest.entriesArriveInRequestsThatASlowLinkCarriesWithinTheElectionTimeout` is expected to fail.

## Superseded snapshots

Case `writes_restart_snapshot_transfer.py`. If the link breaks more often than one transfer takes, and tables are compacted meanwhile, each transfer starts at byte 0.

**Cause.** One failed request bounds the follower's log. `BlockReleaser` then raises the catch-up index past the partly sent snapshot, which must no longer be installed.

**Test.** `CatchUpTest.interruptedSnapshotTransferDoesNotBoundTheLogOfTheFollower` is expected to fail.
