# The catalog on Raft

All figures: one 32-core VM shared with other builds (load average 15 to 45), loopback, Temurin 25, Ratis 3.3.0. They are
single runs, so differences under 30% are noise.

## State: persistent maps

A search pins a manifest of up to 1e4 blocks while small commits keep arriving, and 400 searches can be unfinished.
Copying a manifest per commit or per pin is linear in the table. Keeping versions inside one mutable table needs locks and
makes snapshots stop the log. We use persistent trees (PCollections): a pin is a reference, and a snapshot is written from
an immutable state on another thread. The two alternatives were not built.

Measured on the state machine alone, with 10 tables of 1e4 blocks and 200,000 fits:

| Operation | Result |
|---|---|
| Begin and commit one block | 0.014 ms |
| Commit a range deletion (scans the manifest) | 0.58 ms |
| List one fit by id | 0.13 ms |
| List all fits, with ranks | 1.1 s |
| Heap | 26 MiB for the blocks, 101 MiB for the fits |
| Snapshot | 67 MB; 0.19 s to encode, 0.32 s to decode |

Pinned manifests are stored as deltas, since 400 full copies would be about 160 MB and would lose their sharing on load.

## Reads: not Ratis's

The plan was Ratis's `LINEARIZABLE` option. Its source shows that `ReadIndexHeartbeats.addAppendEntriesListener` skips the
leadership check once a commit index has been confirmed before. An idle leader that is cut off or paused, then replaced,
therefore answers from stale state until it notices. We did not reproduce this; we avoided it. A read now asks all
coordinators for term and commit index, which is one round trip from any of them.

## Commands: the outcome is read from the local state

Ratis's retry cache lasts 60 s and is not in snapshots, and its client waits out a timeout on a paused leader. Instead,
the state machine keeps each boot's unacknowledged outcomes, and the sender resends to whoever leads until the outcome is
in its own state. The fencing epoch is the term of the log entry, so a new leader needs no extra commit. A search costs
one commit to submit and one per batch of finished fits, and no read unless it takes over 0.5 s.

## Transport: our gRPC instead of ratis-grpc

Admission ([rejoin.md](rejoin.md)) must hold back votes in both directions, for which Ratis has no hook, so its messages go
through our own transport. That brings in Ratis's simple one-request-at-a-time appender, which needed three additions:
an immediate heartbeat after a commit (or followers learn of it up to 300 ms later), keepalives while a follower syncs
(or a slow disk looks like a lost majority), and lowering the match index of a follower that lost its disk.

Three processes, one client pausing 5 ms between calls, p50:

| | First 100 calls | After 19,000 commits |
|---|---|---|
| Commit on the leader / on a follower | 16 / 21 ms | 7 / 11 ms |
| Read on the leader / on a follower | 6 / 6 ms | 3.4 / 4.1 ms |
| 64 clients | 3,000 commits/s | 4,200 commits/s |

One bug cost a while: Ratis does not create the snapshot directory, so snapshots failed, the log was never purged, and the
only sign was a warning from a logger that we silence. The test that waits for a purged log found it.

## Election timeout

Seconds from the signal to the next commit through a follower; three processes, 8 runs each. The last column pins all
three to one core together with 16 busy loops, and writes for 40 s.

| Timeout | SIGKILL, median / maximum | SIGSTOP, median / maximum | Elections under load |
|---|---|---|---|
| 300-500 ms | 0.68 / 1.04 | 0.56 / 0.94 | 0 |
| **600-1,000 ms** | 1.03 / 1.56 | 1.04 / 1.29 | 0 |
| 1,000-2,000 ms | 1.50 / 3.10 | 2.43 / 2.72 | 0 |

We expected the shortest setting to flap on one core, and it did not. We took the longest one that stays within 2 s, to
leave slack for garbage collection. While the three JVMs were starting on one core, both shorter settings reached term 3
before settling. Raft has its own port and platform threads, so busy virtual threads cannot delay a heartbeat.

## The search queue

Capacity is counted in running fits, per size class of the table. Counting searches would let a few slow orders hold
every slot, and one shared queue would put short series behind a long sort; neither was built, and the limits are untuned.

Three coordinators and two workers, each limited to 4 processors, through SQL: 400 searches of twelve orders from 40 users,
evenly spread over 60 s, on warm tables. All completed within 60.6 s, with no election. This load is too light to fill the queue,
which only `FitServiceTest` does.

| Rows | Searches | p50 / p95 / maximum, s |
|---|---|---|
| 5e4 | 283 | 0.07 / 0.14 / 0.21 |
| 3e6 | 96 | 0.17 / 0.42 / 0.54 |
| 3e7 | 21 | 1.27 / 2.07 / 2.23 |

With the leader hit 60 ms into a 0.2 s search, the search took 1.38, 1.84 and 2.22 s after SIGKILL, and 1.37, 1.80 and
3.12 s after SIGSTOP.
