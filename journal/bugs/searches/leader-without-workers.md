# A leader that was cut off from the workers stayed the leader

Case: `history_leader_without_workers.py`. Found by a model that checked clients' histories under faults.

**How it showed.** Every search failed with "the cluster has 0 live workers", while the followers saw all three.

**Cause.** Fits and repairs run on the leader, and nothing compared its view of the workers with that of its peers.

**Fix.** Each status has the number of live workers. A leader that has had too few for 5 s, while a peer has more, sends no Raft
message for 5 s (`WorkerReachGuard`). It still votes and follows, so the others elect a leader.

**Test.** `RaftCatalogTest.leaderWithoutWorkersIsReplacedByACoordinatorThatHasThem`.

**Cost.** One election. If only its own log can win, the cluster has no leader for those 5 s.

**Other options.** Withdrawing from Raft as for a stalled disk would cost the majority while another coordinator is down.
