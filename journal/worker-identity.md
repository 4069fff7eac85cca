# Which worker a data directory is

## Problem

Two faults were reproduced with real processes.

- A directory whose `identity` file was corrupt counted as a new disk and kept its blocks. If it came from another cluster,
  a block with a colliding id served scans: a table that held the value 1 returned 999.
- A copy of a directory was refused only while the coordinator had a recent heartbeat of the original. Just after a
  coordinator's restart, or while the original was paused, the copy took the worker's id. The original was then refused as
  the copy, and rows that only it held were unreadable.

## A lost identity file

| Option | Outcome |
|---|---|
| Refuse every directory with blocks and no identity | Rejected. One flipped bit would need an operator. |
| Set its blocks aside and join empty | Rejected. They can be the last copies, and another cluster's directory would be altered. |
| A checksummed second copy in each segment | Rejected. The fault tests damage half of all files, so with two segments all three copies go in one case of eight. |
| The cluster's id in the name of an empty file in each segment | Chosen. It is as durable as the names of the blocks, and it also exposes one foreign segment. |

Only a directory with neither source is refused, which in practice is one that release 0.1.0 left with a damaged file.

## Moves and copies

A moved directory and a copy whose original is unreachable send the same request. No check can separate them, so a wrong
guess has to be harmless.

| Option | Outcome |
|---|---|
| Wait for heartbeats for some seconds after a coordinator starts | Rejected. It misses a paused coordinator, and delays every real move. |
| Ask the registered address for its disk id | Chosen as the check. A real move gets a refused connection at once. It missed a paused original; see journal/bugs/cluster/copy-of-paused-worker.md. |
| A new worker id for every new address | Rejected. When all addresses change, every table is unavailable until repair has recorded the files again. |
| A new disk id for every new address | Chosen as the safety net. The returning original is an unknown disk, so it becomes a new worker, and repair already uses such files as sources. |

The new disk id is a hash of the old one and the address. A random one would be lost with a lost reply. The change also
settles two copies that register at once: the first replaces the disk id, and the second is unknown.

With the original paused for 25 s and one replica of each block, the copy became worker 1, the original returned as worker
2, and the row was readable when it was next queried, 10 s later. Before the change it stayed unreadable.
