# A follower never received the snapshot that it needed

Cases `slow_link_snapshot_never_arrives.py` and `snapshot_parts_never_catch_up.py`, found by models that tested the catalog's corrections.

**Symptom.** On a slow link, a leader that needed the follower stepped down during a part of 1 MiB, and began again without end.
[More frequent snapshots](../recovery/recover-during-catch-up.md) made this common.

**Cause.** The leader hears nothing during a part. Keepalives did not help, since they queue behind it.

**Failed attempt.** 99b8af00 sent parts of 19 KiB, which the slowest link carries in one heartbeat interval. Each costs a round trip. We measured that on an
idle cluster and took it for a mere cost. But with a round trip of 80 ms and 400 KB of log a second, the leader purged its log before each transfer ended.

**Fix.** `SnapshotBatcher` joins parts, up to 1 MiB, while a request takes less than a heartbeat interval. Each transfer starts with one part and grows by
an eighth per request, so that the burst of a throttled link does not lead to a large one.

| Snapshot of 17 MB (`high_latency_snapshot.py`, one run each) | 1 MiB | 19 KiB | Joined |
|---|---|---|---|
| Round trip of 200 ms | 11 s | 184 s | 17 s |
| 100 KB/s after a burst of 1 MB | Not run | Not run | 173 s |

**Tests.** `CatchUpTest` for the slow link, and `SnapshotBatcherTest`, which fails if requests do not grow.

**Second regression.** With a round trip of 300 ms, no request took less than a heartbeat interval, so none grew (`snapshot_batch_never_grows.py`). A request
may now always take 100 ms longer than the fastest one.

**A link that keeps slowing down.** If it alternates between 1 MB/s and 100 KB/s, a grown request can outlast the election timeout. A leader that needed
this follower then stepped down and began again, as in release 0.5.0 (`snapshot_restarts_on_varying_link.py`). No request size suits both that link and one with
a long round trip, so a transfer now resumes. The follower keeps what it has of the same leader's snapshot, and the leader skips those parts.
Each slowdown could still cost an election, until [each part was acknowledged](catch-up-on-slow-links.md#fix). The sizes are now those of `TransferWindow`.
The test is `CatchUpTest.snapshotTransferResumesAfterTheLeaderHasSteppedDown`.

A model that tested this found that an installed snapshot was sent again in full, followed by up to 4 MiB of entries that the follower only had to refuse
(`installed_snapshot_sent_again.py`). The follower now asks for no part of such a snapshot (`FollowerLogTest`), and the leader sends one entry.
