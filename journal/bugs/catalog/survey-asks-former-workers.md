# A lagging coordinator waited for workers that had moved

Case: `consensus_survey_asks_former_workers.py`. Found by a model that tested the fixes of the catalog. No release had it.

**How it showed.** With two intact coordinators and all workers up, the restarted one was never admitted.

**Cause.** [Its survey](old-disk-within-witness-lag.md) took the workers from its own, older log, and it accepts no entry
before its admission.

**Fix.** If its own survey is incomplete, it has a peer with a later log survey the workers in that log. The reply carries the
latest position that they reported.

**Test.** `WitnessedCommitTest.laggingCoordinatorIsAdmittedAlthoughItsOnlyWorkerHasMoved`.

**Cost.** None.
