# A worker that had just returned was removed with the only copies of a table

Case `decommission_of_unlisted_worker.py`. A model that read [an earlier fix](decommission-drops-unrecorded-copies.md) suspected it, and another reproduced it.

**Symptom.** A worker was down until its replicas had been recreated, and those were then destroyed. It returned and sent heartbeats, but the leader
could not reach it yet. Decommissioned, it left at once, and the table stayed unreadable.

**Cause.** The check for required copies skipped *failed* workers. A worker is failed until its first listing, even if it is live.

**Fix.** The check skips only a worker that has sent no heartbeat for 60 s.

**Test.** `RepairTest.decommissioningWaitsForTheListingOfAFailedWorkerThatHasReturned`.

**Cost.** While any block is under-replicated, a live worker that cannot be listed stays until it has been stopped for 60 s.

**Rejected on paper.** Skipping no worker at all. One that is gone for good would keep counting as a witness, and could block the DELETE of the lost rows for which it waits.
