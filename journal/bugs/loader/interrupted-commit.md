# A signal during COMMIT printed nothing

Found by a model that tested 0.6.0. Case: `loader_interrupted_commit_is_silent`. The rows were stored, the exit status was 130, and a repetition stored them twice.

Cause: only a failed connection was reported as an unknown outcome. Fix: `InterruptionReport` prints the same text from a shutdown hook while the COMMIT of `load`
runs, and during `restore` and `fit --output-table`, which commit within their statements.

Test: `CommandOutcomeTest.signalDuringCommitReportsUnknownOutcome` and `signalDuringRestoreReportsUnknownOutcome`. Cost: none.
