# A coordinator returns with an empty, old or corrupt disk

Raft assumes that a disk forgets nothing. Let A and B commit a write while C is down, and let B lose it. If B and C then
form a majority, the write is gone. Ratis ignores the votes of empty logs, but only if the candidate knows of a commit,
and it has nothing for an old disk.

## Options

| Option | Verdict |
|---|---|
| Remove and re-add the member by reconfiguration | Needs someone to know that the disk is bad, and the node can vote until then. Not built. |
| Every boot waits to catch up from a leader | Safe, but after power loss on all nodes there is no leader. Not built. |
| Every boot waits for all peers, then votes only for the latest log among them | Safe without detecting anything, but two intact nodes never restart once the third is destroyed. |
| Peers record each node's boot count and commit index, and a disk that is behind the record may not vote | Always live, but blind when no reachable peer has the record. |

We combine the last two. A boot asks all peers for their term, last entry and records. If all answer, it votes only in
later terms and, for 5 s, only for a log as late as theirs. If some do not answer within 5 s, it trusts its disk unless a
record contradicts it. A contradicted, empty or unreadable disk follows only a leader that the other nodes confirm, since
it might otherwise help a leader that its own forgotten vote had deposed.

With the disk check switched off, `RejoinTest` loses the acknowledged write in all three cases: empty, old and corrupt.

## Cost

A restart of all nodes pays one extra round trip. A restart while a peer is down pays 5 s. Each coordinator exchanges one
status a second with each peer, and syncs one small file a second while the log grows.

## What remains undetectable

B's disk is rolled back, every peer that saw B's later state is down for more than 5 s, and a lagging peer is up. B and C
then hold exactly what they would hold if A had been destroyed before the write, and in that case they must proceed.
The workers now tell the two cases apart ([rollback.md](rollback.md)). Records are up to a second old, except that a new boot is saved as soon as a peer hears of it.

## Details that were wrong at first

- A boot count that grows at every start lets an old disk reach the recorded count by restarting a few times. It grows
  only on admission, and the verdict "outdated" is saved.
- Peers could learn a new boot count before its owner had saved it, so a crash at that moment made an intact disk look old.
- The bound on the candidate's log has to expire. Otherwise a peer that reports an uncommitted entry and then dies blocks
  all elections.
- The leader keeps the old match index of a wiped follower, so with no new writes it never sends the missing entries.
- Any checksum failure discarded the log. But power loss can tear the last entry on every node at once, which would have
  left no intact majority. The log is now cut at the damage, and discarded only if that loses a recorded commit.
  That record was too old to be safe: see [log-damage.md](log-damage.md).
- The saved cluster id was compared on loading but not restored, so after a restart a disk accepted any cluster's messages
  until it had applied an entry.

## A full disk

We assumed that Ratis stops when a write fails. With a 10-byte file size limit on a running process, it instead stayed up
and refused all writes for good, and its "atomic" term file was renamed into place truncated. On a shared full disk, that
would have hit all coordinators at once. A coordinator now restarts Ratis after a failed write, and replaces a truncated
term file with a higher term.

Ratis also closes its log after a failed write while the server reports itself alive, which reached clients as an internal
error. A closed log now counts as a stopped server.

## An election on a full disk

A single coordinator on a 200 MiB file system was given a file that filled it. The log write failed, the Raft server was
restarted, and its election could not save the new term. Ratis ends such an election and starts no other, so the coordinator
stayed down after the space was freed, and clients were told only that no leader was reachable. The earlier test had missed
this because it failed one coordinator of three, which the other two brought back.

A candidate whose term stays unsaved for 10 s is now restarted, once a probe shows that the directory accepts writes. The
same probe supplies the client's error message. Restarting every long-lived candidate was rejected, since a partitioned one
is healthy.

## A snapshot whose digest file is corrupt

The test that corrupts a snapshot hung in one of seven runs of the whole suite. The node's updater thread was spinning on a
log entry that had been purged, so it had started without its snapshot. Ratis reports "no snapshot" when the MD5 file beside
it does not parse, and whether a damaged digest still parses varies with the digest. A snapshot has its own checksum, so
startup now verifies that and rewrites a damaged digest. The test also covers an unreadable digest directly.
