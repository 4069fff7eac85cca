# A worker of release 0.5.1 joined and drew other values

Case `operator_previous_release_worker_joins.py`, found by a model that tested the operator's tools. No release had it.

**Symptom.** If an upgrade missed one worker, fits of series with gaps differed from the sequential fit.

**Cause.** The draws and two messages had changed, but the [protocol version](old-release-worker.md) was still 2.

**Fix.** It is now 3, followed by `GapSampler.VERSION`, so a change of the draws changes it too.

**Test.** `NodeIdentityTest.callOfANodeThatDrawsOtherValuesIsRefused`.

The protocol version has since been replaced by the range of [cluster versions](../../cluster-version.md).
