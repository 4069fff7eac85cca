# A single coordinator served nothing after a crash, although two of three workers ran

**Found by** a model that rechecked [the quorum of a single coordinator](single-coordinator-quorum.md): `recheckops_restart_forgets_new_workers.py`, in one of two runs. No release had the bug.

**How it showed.** A third worker joined, a commit was acknowledged, and the coordinator and the first worker were killed. After the restart every statement failed with `57P03`, "needs answers from 2 workers, but has 1".

**Cause.** The survey must also be complete among the workers of the last confirmed commit. That commit was saved only once a second, so after a crash it still had two workers.

**Fix.** A single coordinator saves the confirmed commit as soon as it has new workers, and before it acknowledges a commit. A crash before the first confirmation after a join still needs the earlier workers, as a commit does then.

**Test.** `WitnessedCommitTest.singleCoordinatorCountsNewWorkersAfterACrashThatFollowsTheirFirstCommit`.

**Cost.** At most one synced file for the first commit after a worker joins.
