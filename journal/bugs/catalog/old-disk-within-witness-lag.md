# One old disk lost the commits of the last seconds

Case: `consensus_old_disk_within_witness_lag.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** A and B committed while C was down. B returned with an old disk, B and C elected a leader, and the commit was
gone without an error.

**Cause.** Witnesses learned a position up to a second after its acknowledgement, and an election did not wait for them.

**Fix.** Two quorums now intersect. A client's commit is acknowledged once one coordinator more than a majority has applied it,
or else W of the N workers have synced its position (`CommitConfirmation`). A restarted coordinator votes once a majority of
intact peers has answered, or else N - W + 1 workers (`Admission`). The bound on a candidate's log, which a survey sets, also
expires only after that many workers have answered.

W is the lesser of the replication factor and half the workers, rounded up. So a commit needs no more workers than a write of
rows does, and its cost does not grow with the cluster.

**Test.** `WitnessedCommitTest`, `AdmissionTest.restartWithoutAllPeersNeedsTheWitnesses` and
`laterLogOfAPeerThatHasDiedBindsUntilTheWitnessesAnswer`.

**Cost.** A commit takes one more round trip, and waits up to 50 ms for the slowest of three coordinators. While one is down, it
takes two fsyncs on a worker, and fails with 40003 if fewer than W workers answer. A coordinator that restarts while another is
down waits for N - W + 1 workers, dead ones that were never decommissioned included. The added
latency was not measured. [Further gaps](rollback-without-witness.md) were closed later.

**Other options.** A majority of workers on both sides tolerates more dead workers at a restart, but needs 500 fsyncs per commit
with 1,000 workers, and stops commits that `replication_factor` workers should allow. Requiring all coordinators gives up the
tolerance of one failure. Neither was built.

**Changed test.** `DiskStallTest` stalled a follower and the only worker together, and expected a commit, which now needs a worker
with a working disk. It has a second worker, and another test expects 40003 while a follower and every worker are stalled. A longer
election timeout was tried against elections on a busy machine, and removed since it weakened the check.
