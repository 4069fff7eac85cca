# Wrong lists of coordinators were stored or kept

**Found by** a model that tested the catalog on real processes. Each bug stopped some coordinators or a worker, and none lost data.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `consensus_override_is_not_stored.py` | A coordinator with an empty disk stored a peer's overridden addresses. `arimadb_set_coordinators` compared its argument with those, and logged nothing | The call compares with the log, and the logged set replaces the stored one once it is applied | `CoordinatorChangeTest.coordinatorWithAnEmptyDiskLogsTheOverriddenAddresses` |
| `consensus_change_accepts_wrong_own_address.py` | The session's coordinator did not call its own Raft address | It does, unless peers already use that address | `CoordinatorChangeTest.refusesAWrongRaftAddressOfTheCallingCoordinator` |
| `consensus_recover_from_removed_coordinator.py` | The recovered catalog had a set without the survivor | It has the set that the directory last joined, and `recover` says when that undoes a change | `CoordinatorChangeTest.recoveryFromARemovedCoordinatorUndoesTheChange` |
| `consensus_workers_keep_list_after_recovery.py` | Workers ordered lists by generation, which a recovery can lower | They order them by recovery first. While no current coordinator replies, they also call all earlier ones | `CoordinatorListTest`, `CoordinatorDiscoveryTest` |
| `consensus_worker_never_saves_coordinators.py` | A failed save was not repeated | It is repeated until it succeeds | `CoordinatorDiscoveryTest` |

A restarted worker also took the first list that it received, even one older than its file. The file now counts in the order.

A coordinator sends its recovery only after it has joined the cluster. Otherwise a recovery that the other coordinators refuse would make the workers ignore their lists for good.

The case of the removed coordinator ends as soon as `recover` prints another instruction, so only the test starts the recovered cluster.

**Cost.** A single coordinator must be able to reach its own advertised Raft address to grow. A recovery from a member that stopped between the record of a change and its start undoes that change too.
Workers of release 0.6.0 keep their order.
