# A decommissioned worker left with the only copies of a table

Case `decommission_drops_unrecorded_copies`, found by a model testing recovery and decommissioning.

**Symptom.** After a recovery, a moved worker directory registered under a new id. Decommissioned within 60 s, it left `arimadb_segments` at once, and the table stayed unreadable.

**Cause.** The catalog listed its blocks under the old id, for which repair was still waiting. `ReplicaManager` removed any draining worker without recorded replicas, and a removed worker's directory is refused.
The surplus copies of a worker that returned while the recorded replicas were down were dropped likewise.

**Fix.** A draining worker stays while it has a file of any block that is not fully replicated. That is the condition under which `FileSweeper` keeps such a file. A worker that cannot be listed counts as having every file until it [has been down for 60 s](decommission-of-unlisted-worker.md).

**Test.** `RepairTest.decommissioningWaitsForTheOnlyCopyEvenIfItIsUnrecorded`.

**Cost.** While any block is under-replicated, removing a worker that is down can take 60 s longer.
