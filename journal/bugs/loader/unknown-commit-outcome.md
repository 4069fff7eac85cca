# A committed load was reported as a plain failure

Case: `loader_unknown_commit_outcome`. Found by a model testing the loader.

A connection that ended during COMMIT gave only the driver's I/O error, so a retry stored every row twice.

**Fix.** `Client.describeOutcome` says that the outcome is unknown after a connection error, `40003` or `57P01`. `load`, `restore`
and `fit` use it for their committing statement.

**Test.** `ConcurrentLoadTest.lostReplyToCommitIsReportedAsUnknown`.
