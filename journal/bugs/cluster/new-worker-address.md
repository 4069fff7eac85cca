# Blocks went to substitutes for a second after a worker joined

**Found by** two random failures of the test suite, after which only the tests were changed, and shown on processes by a model: `consensus_new_worker_address_is_unknown.py`.

**How it showed.** `the address of worker 6 is unknown`, and replicas outside their replica set until repair moved them.

**Cause.** Requests name workers by id, and a worker learned a new address only with the reply to its next heartbeat, up to a second after the coordinator began to use it.

**Fix.** A worker that is asked to call an unknown id sends its heartbeats at once, and waits for the reply. The coordinator that sent the request has the address, so this takes one round trip. It is in
`WorkerDirectory.getChannel`, and so covers writes, copies, exchanges, redistribution and relays.

| Other option | Why not |
|---|---|
| Addresses in each request | Six kinds of message, each with up to 1,000 addresses, and no help from a coordinator of 0.6.0 |
| Push each change to all workers | Shortens the race, but a request on another connection can still arrive first |

A worker that moves to another address is still called at the old one until the next heartbeat. It has just been down, so its blocks go to substitutes around that time anyway.

**Tests.** `MembershipTest.workerReachesAPeerAsSoonAsThatIsRegistered`. `InProcessCluster` no longer waits for the addresses, so every test that places blocks after a join covers it.

**Cost.** A call for an id that no coordinator knows fails after 6 s instead of at once.
