# `recover` from an old log dropped committed fits (partly open)

Case `recover_drops_committed_fits.py`, found by a model that tested the [previous fix](recover-from-full-survivor.md), which caused it.

**Symptom.** A log of release 0.4.0 ended with a DELETE of part of a block, three complete fits and a DROP USER. The workers had seen a later term.
With a damaged `disk-history`, or a log damaged at that term's first entry, `recover` discarded all five. Release 0.5.0 kept them.

**Cause.** Such records have no commit index, such workers have no lineage, and a saved position proves only entries of its own term.
The DELETE was therefore unproven, and the recovery [ended before it](recover-uncommitted-tail.md).

**Fix.** A leader runs only committed searches, so a fit's outcome proves its submission and all earlier entries (`StoredLog.removeEarlierStates`).

**Second fix.** A final deletion was still discarded, with the entries after it, if no later transaction or search had finished.
`StoredLog.findAcknowledgedIndex` adds two kinds of evidence. Neither is a proof, so both yield to a worker's lineage and to a missing block.

| Evidence | When it is wrong |
|---|---|
| The survivor has applied an entry of a later term, and its last readable segment had a successor | Release 0.4.0 left stale entries under a received snapshot, which was then lost |
| A later record shows that the deletion's sender stopped waiting for it, and no abort follows | The sender reported `40003`, a concurrent record overtook its abort, and the log ends between the two |

**Tests.** `CoordinatorProgressTest.fitOutcomeProvesOnlyTheSubmissionOfItsSearch` and `recoveryWithoutCommitIndexOrLineage...`, `StoredLogTest`, `UncommittedTailTest`.

**Open, and undecidable.** With a damaged `disk-history` and no lineage, a deletion is discarded if its coordinator sent no later record and no later
transaction or search has finished. So are the entries after it, which follow the time on the report's `Kept` line. A leader that appends these
entries and fails before it replicates them leaves the same log, and workers with the same term and blocks. Keeping them would then remove acknowledged rows.
`recoveryWithoutCommitIndexOrLineageKeepsACommittedDeletionThatEndsTheLog` is expected to fail.
