# A leader that was cut off from the workers stayed the leader

Case: `history_leader_without_workers.py`. Found by a model that checked clients' histories under faults.

**How it showed.** Every search failed with "the cluster has 0 live workers", while the followers saw all three.

**Cause.** Fits and repairs run on the leader, and nothing compared its view of the workers with that of its peers.

**Fix.** Each status has the number of live workers. A leader that has had too few for 5 s, while a peer has more, sends no Raft
message for 5 s (`WorkerReachGuard`). It still votes and follows, so the others elect a leader.

**Test.** `RaftCatalogTest.leaderWithoutWorkersIsReplacedByACoordinatorThatHasThem`.

**Cost.** One election. If only its own log can win, the cluster has no leader for those 5 s.

**Large clusters.** With 999 overloaded emulated workers, some peer always saw `replication_factor` more of them, and the leader resigned every 6 s. The leader now counts every worker that was live
at any time in those 5 s, so the same workers must stay down. With 4% of 1,000 workers late at any time, each for 4 s, it never resigns, and with 3 unreachable ones it does after 5 s (`WorkerReachGuardTest`).
A timeout that grew as the missing share shrank came first, and broke the promise: it was 170 s for 3 of 1,000. Neither rule was run on a large cluster. A leader at which `replication_factor` more workers
than at a peer send no heartbeat for 11 s still resigns, whatever the cause.

**Other options.** Withdrawing from Raft as for a stalled disk would cost the majority while another coordinator is down.
