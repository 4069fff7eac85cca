# Concurrent Raft messages

## Problem

Ratis 3.3.0 checks an AppendEntries request under the server's lock, releases the lock, and then hands the entries to another
thread (`RaftServerImpl.appendEntriesAsync`, RATIS-2644). Its reply carries the term from before the write. Our endpoint passed
every message on at once, from a thread pool. The fault tests never hit this, since it needs two messages of different terms
within one fsync.

`ConcurrentMessagesTest` sends such pairs to a real endpoint, 100 rounds each, on a loaded machine:

| Pair | Violation | Before | After |
|---|---|---|---|
| Append, and a vote request of the next term | The follower acknowledges the entry and votes for a log without it | 49 | 0 |
| Appends of two terms at one index | The follower acknowledges the newer entry and keeps the older | 67 | 0 |

The second was found by reading the source. `NavigableIndices.alreadyExists` takes an append for a duplicate of one in
progress if their first indexes are equal, whatever their terms, and returns the other's future.

## Options

| Option | Verdict |
|---|---|
| Compare the term again before replying | The first guess. It does nothing for the second pair, whose wrong acknowledgement has the current term. It also needs Ratis's lock, because a vote compares logs before it raises the term |
| Turn off `raft.server.log.append-entries.compose.enabled` | The write still follows the release of the lock. A resent append is then acknowledged from the cache, before its fsync |
| Patch Ratis | A fork to maintain |
| One message at a time, until its effects are durable | Chosen. The leader has one append in flight per follower anyway, so the lock is contended only during elections and retries |

Only the chosen option was built; the others were rejected from the source.

## Which messages wait

| Message | Waits | Reason |
|---|---|---|
| Vote, append with entries | yes | The races above |
| Heartbeat | yes | One of a newer term could commit an entry that the pending append then truncates |
| Snapshot part | yes | Installation discards queued writes, and our fsync of the snapshot follows Ratis's reply |
| Keepalive of the current term | no | It has no entry, previous entry or commit index, and exists to overtake a slow fsync |
| Pre-vote | no | It changes no state, and the vote that follows compares the logs again |
| Leadership transfer | | The transport refuses to send it, and the endpoint has no such method |

The follower's own candidacy needs no lock: Ratis holds its election timer while an append is outstanding.
