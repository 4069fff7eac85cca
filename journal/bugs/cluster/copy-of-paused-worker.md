# A copy of a worker's directory took the id of a paused original

Known from journal/worker-identity.md, with no case. A model reading the code also found that two workers with one advertised address
take one id from each other.

## How it showed

The original did not answer the probe, so the copy counted as a move. The rows that only the original held were unreadable until it
returned as a new worker.

## Cause

The probe took silence for absence. An unknown disk at a registered address was not probed at all.

## Fix

When the probe gets no response, the coordinator connects to the address and ends its output. The kernel accepts that connection for a
paused process, but only a running process closes it. So a connection that stays open for 3 s means a paused original, and the copy is
refused. A proxy without a backend, or another program on the port, closes it, and does not block a move. The same probe now refuses a
new disk at the address of a running worker.

An original whose whole machine is paused or cut off cannot be told from a destroyed one: neither sends a packet. Refusing that too
would refuse every move from a dead machine. For it, and once a paused process's queue of connections is full, the earlier safety net
remains: the original returns as a new worker, and no row is lost.

## Tests

`MembershipTest.copyOfAPausedWorkerIsRefusedUntilTheOriginalHasEnded` and `addressOfARunningWorkerIsRefused`.
`WorkerCopyTest` shows that no row is lost if the copy takes the id. That is no bug, so the promise of identity now says "reachable".

## Cost

A move from an address that does not answer at all takes 13 s instead of 10 s. A hung original must be ended before its directory can
move.
