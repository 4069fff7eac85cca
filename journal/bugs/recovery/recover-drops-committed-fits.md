# `recover` from an old log dropped committed fits

Case `recover_drops_committed_fits.py`, found by a model that tested the [previous fix](recover-from-full-survivor.md), which caused it.

**Symptom.** A log of release 0.4.0 ended with a DELETE of part of a block, three complete fits and a DROP USER. The workers had seen a later term.
With a damaged `disk-history`, or a log damaged at that term's first entry, `recover` discarded all five. Release 0.5.0 kept them.

**Cause.** Such records have no commit index, such workers have no lineage, and a saved position proves only entries of its own term.
The DELETE was therefore unproven, and the recovery [ended before it](recover-uncommitted-tail.md).

**Fix.** A leader runs only committed searches, so a fit's outcome proves its submission and all earlier entries (`StoredLog.removeEarlierStates`).

**Second fix, since deleted.** A final deletion was still discarded, with the entries after it, if no later transaction or search had finished.
`StoredLog.findAcknowledgedIndex` added two kinds of evidence. Neither is a proof, so both yielded to a worker's lineage and to a missing block.

| Evidence | When it is wrong |
|---|---|
| The survivor has applied an entry of a later term, and its last readable segment had a successor | Release 0.4.0 left stale entries under a received snapshot, which was then lost |
| A later record shows that the deletion's sender stopped waiting for it, and no abort follows | The sender reported `40003`, a concurrent record overtook its abort, and the log ends between the two |

**What stayed undecidable.** With a damaged `disk-history` and no lineage, a deletion that ended the log was still discarded. A leader that appends such
entries and fails before it replicates them leaves the same log, and workers with the same term and blocks. Keeping them would then remove acknowledged rows.

**Rule.** `recover` no longer guesses. `UncommittedTail.listCandidates` returns every state that the proofs leave possible. If there are several, the report lists the
entries between them, and `--accept-loss` is refused until `--last-index` chooses. The operator has evidence that no disk has: whether the client saw the DELETE succeed.

**Cost.** The two cases that the guesses got right now need the option too.

**Tests.** `CoordinatorProgressTest.fitOutcomeProvesOnlyTheSubmissionOfItsSearch` and `recoveryWithoutCommitIndexOrLineage...`, `UncommittedTailTest`,
`RecoveryTest.undecidableDeletionNeedsTheLastIndex`.
