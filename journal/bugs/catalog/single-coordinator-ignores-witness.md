# A rolled-back single coordinator acknowledged writes

Case: `consensus_single_coordinator_ignores_witness.py`. Found by a model that tested the consensus of the catalog.

**How it showed.** Up to three statements succeeded on the old catalog before the running worker had reconnected.

**Cause.** Ratis elects a single member without a vote request, which is where witnesses are checked.

**Fix.** Before its first statement, a single coordinator asks every registered worker for its position.

**Test.** `WitnessedCommitTest.singleCoordinatorAsksTheWorkerBeforeItServes`.

**Cost.** A paused or cut-off worker delays the start by 5 s. One that does not answer is not waited for.
