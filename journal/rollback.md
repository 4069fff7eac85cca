# A catalog that goes back in time

After a recovery from a stopped follower, the catalog issued the same transaction ids and table versions again. The first
write failed with "block exists with different contents", fits completed on the lost history's cached chunks (mean 468.5
where the rows gave -5.3), and rows from before any fault were gone: the lost history had compacted them and deleted the
sources, and the new one swept the result. An old disk beside a lagging peer did the same without an operator.

## Identity

| Option | Verdict |
|---|---|
| A content checksum in the manifest and in every request | Detects a collision but does not avoid it, says nothing about what is garbage, and changes every message. Not built. |
| A new id at each recovery | Misses the rollback that nobody notices. Not built. |
| A wider block id | Changes file names and headers, so stored blocks need a migration. Not built. |
| A random incarnation for each Raft term | Chosen. Histories can diverge only at an election. |

The term number is not enough, since both histories can elect the same one. Nor is anything that the sender puts in a record,
since it resends the record to the next leader. The leader draws the nonce when it appends. Records of format version 1
have none, so they replay to the ids that they had.

An incarnation skips 2^32 plus a 40-bit random number of transaction ids. Ids still increase, which pins rely on, and a block
id stays 96 bits. Two histories of n transactions overlap with probability about 2n / 2^40, and 2^63 ids last for 1.6e7
terms. Skipped ranges are remembered, so a lost history's blocks are never garbage.

A first idea for chunks was the incarnation alone. It fails when the survivor stopped in the middle of a term: the chunk's
incarnation is then known, but its version is not. A chunk id therefore has the log index too. Plans and summaries live in
one leader's heap for one term, and pass results are not stored, so they need nothing more.

## Witnesses

Checking a worker's position only after the election detects the rollback, but by then the returning leader's log is
truncated to match the new one, and the only copy of the commits is gone. So a witnessed position first bounds the vote,
which is safe because a committed entry is in every rightful leader's log. If the report comes too late, a linearizable read
decides: it must include whatever was reported before it began. A leader also sends nothing to a follower whose own position it
lacks. Waiting for a quorum of workers before each election would close the remaining gap, but the catalog would then be down
whenever they are. Not built.

## Keeping the rows

Sparing the compacted block does not help the survivor, whose manifest lists the sources. Rebuilding them from that block
needs the lost records. Retired blocks are instead kept until every coordinator has committed their retirement. Without
bounds, one dead coordinator would fill the disks, hence the limits of 7 days and 80% of a worker's budget.

## One command

The manual procedure copied the survivor's directory. A leader that returned later with a snapshot hung, since Raft never
truncates committed entries. We considered a recovery counter that makes such a node discard its log, but its in-memory
state, the workers' directory versions and the disk histories all assume growing indexes. `recover` instead writes a snapshot
whose term and index exceed all earlier ones, and Raft's own snapshot installation does the rest. Ratis ignores the votes of
empty logs, which would keep the survivor from being elected by new disks, so the transport hides that detail of a vote.
