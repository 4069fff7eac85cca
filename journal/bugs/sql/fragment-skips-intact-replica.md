# A task alternated between two failing replicas

Found by a model that tested the development version: `core_fragment_skips_only_intact_replica`.

**How it showed.** Two replicas could not write their spools, and the third failed once. The statement failed after 10 s, although the third had recovered.

**Cause.** `FragmentJob` excluded only the worker of a task's last failure, and broke ties by the order of the replicas.

**Fix.** A task goes to a candidate on which it has not failed, or else to the one whose failure is the oldest.

**Test.** `FragmentRecoveryTest.triesAllReplicasInTurnOnceEachHasFailed`.

**Cost.** None.
