# An empty peer admitted a damaged log as a voter

Case: `consensus_empty_peer_admits_damaged_log.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** With an empty coordinator at the stopped leader's address, a truncated log and a lagging one elected a
leader, and a commit was lost. `LogDamageTest` had failed once in this way, probably because `CatalogCluster` left the ports of
stopped nodes to other processes.

**Cause.** `Admission` admitted an untrusted disk once all peers had answered with no later log, whoever answered and whatever
they had lost.

**Fix.** That rule now needs a majority of peers whose logs are neither empty nor known to have lost entries, unless all logs
are empty. A call names the intended coordinator. `CatalogCluster` binds a new port at each start, and its links lead nowhere
while a node is stopped.

**Test.** `AdmissionTest.emptyPeerDoesNotAdmitALogThatMayBeTruncated`. The fixed sleeps of `LogDamageTest`, `RejoinTest` and
`RollbackTest` now wait until Ratis has tried to send its messages.

**Cost.** With one disk empty and another untrusted, three coordinators wait for `recover`.
