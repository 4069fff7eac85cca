# Telling a torn end from damage to an acknowledged entry

Follower C was killed, six transactions committed, and A and B were killed at once. After one bit of B's first new entry was
flipped, B and C elected a leader and all three lost the six. Recovery cut the log at its damage and compared the rest with a
commit index that is saved once a second. Refusing every damaged log is no answer, since a power loss can tear the last write
on all nodes, and they must restart unattended.

## Options

| Option | Verdict |
|---|---|
| Damage before a valid entry is corruption, and damage at the end is torn | Wrong both ways. One flush has many entries, whose sectors can land in any order, and the last entry may have been acknowledged. Not built. |
| A node with any damage waits for all peers | Needs no extra write, but a single coordinator cannot decide, a truncated file shows no damage, and a power loss that also destroys one node blocks the other two. Not built. |
| Write the index to another file together with the log | The two writes can complete in either order, so the last flush stays ambiguous. Not built. |
| Write it after the log, without a sync | Survives a kill, but not a power loss followed by damage. Not built. |
| Write and sync it after the log, before the entries count as flushed | Chosen: an entry up to that index was durable, and a later one was never acknowledged. |

Ratis has no hook after its fsync. Acknowledgements leave by three paths (the follower's reply, the leader's commit index and
the applied state), and guarding each would race with truncations. But with `statemachine.data.sync` off, the log thread waits
for the state machine's flush future between its fsync and the advance of its flush index, so that future does the work when
it is waited for. `LogSyncTest` records the real fsync calls, and fails if a Ratis release changes their order.

The same hook syncs the directory when its list of segments has changed. Ratis syncs neither new nor renamed segments, nor the
rename of a candidate's own vote.

The log is checked before Ratis opens it. Ratis truncates files while it loads them, and a single coordinator elects itself
within 200 ms and appends an entry, which would hide the loss of one.

## Cost

One more fdatasync per flush, on the leader and the followers in parallel. It took 0.12 ms on the test machine, and will take
as long as the log's own on a disk without a protected cache. The measurements below ran beside other builds on 32 cores, at
a load average near 100, with the versions alternating.

| Median, ms | Before | After |
|---|---|---|
| One commit on the leader, three coordinators in one JVM; the last 700 of 2,800, three runs | 4.8, 7.4, 6.7 | 8.0, 10.6, 6.7 |
| `CREATE TABLE` (two commits) through psql, three processes; the last three of five rounds of 300 | 20.7, 17.6, 13.8 | 38.3, 26.9, 28.0 |
| The same, alternating every 40 statements, on a follower before and on the leader after; the last three of five groups of 240 | 31.5, 30.0, 31.5 | 27.9, 29.7, 30.2 |

The second row does not control for whether psql's coordinator was the leader, and the third favours the new version. Load and
placement outweigh the fdatasync in all three, so the cost still has to be measured on an idle machine.
