# `recover` from an old log dropped committed fits (partly open)

Case `recover_drops_committed_fits.py`, found by a model that tested the [previous fix](bug-recover-from-full-survivor.md), which caused it.

**Symptom.** A log of release 0.4.0 ended with a DELETE of part of a block, three complete fits and a DROP USER. The workers had seen a later term.
With a damaged `disk-history`, or a log damaged at that term's first entry, `recover` discarded all five. Release 0.5.0 kept them.

**Cause.** Such records have no commit index, such workers have no lineage, and a saved position proves only entries of its own term.
The DELETE was therefore unproven, and the recovery [ended before it](bug-recover-uncommitted-tail.md).

**Fix.** A leader runs only committed searches, so a fit's outcome proves its submission and all earlier entries (`StoredLog.removeEarlierStates`).

**Test.** `CoordinatorProgressTest.fitOutcomeProvesOnlyTheSubmissionOfItsSearch`.

**Open.** Under the same conditions, a final deletion is still discarded if no later transaction or search has finished. So are the entries after it:
user changes, unfinished searches, and outcomes of searches that were submitted before it. They are after the time on the report's `Kept` line.
The log of an aborted deletion looks the same, and keeping it would remove acknowledged rows. `recoveryWithoutCommitIndexOrLineageKeepsACommittedDeletionAndALaterUser`
in the same class is expected to fail.
