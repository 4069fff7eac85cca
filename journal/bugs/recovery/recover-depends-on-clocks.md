# Unsynchronized clocks could misorder a recovery

No case script. Found by models that read the code of [the start order](recover-start-order.md).

**Symptom.** If the recovered machine's clock was ahead, a recovery that had reached no worker overwrote commits that followed it. If it was behind, a
valid recovery was refused. And of two recoveries, the earlier one won if its machine's clock was ahead.

**Cause.** Times of different machines were compared, directly or as the term that a recovery takes from its clock.

**First fix, since deleted.** Coordinators exchanged ages: how long ago the recovery was made, and how long ago each applied its last record (`disk-history` format 4). A
recovery's term also exceeds that of any recovery that a worker has saved.

**What remained.** A clock that was set between the event and the next start still distorted its age.

**Rule.** No message orders a recovery that the workers have not saved, so it is not ordered at all. It starts as a new cluster does, once all other coordinators
are up and empty (`RecoveryGuard`). A coordinator with an earlier log does not answer it. The ages are deleted.

The ages had also covered two cases in which some worker did save the recovery, so deleting them needed two more changes:

- The others' survey could miss the few workers that had saved it. A recovery now counts as witnessed only if every survey meets one of them.
- Four of five coordinators started without any survey. They now need one unless their peers already vote.

**Rejected on paper.** A majority of empty directories is not enough: the third coordinator may hold later commits, whose other copy was on a disk that has since been replaced.
Admitting logs up to the term that the workers had seen needs no clock either, but would refuse the usual recovery after a rollback, whose other logs have later terms.

**Tests.** `UnwitnessedRecoveryTest`, `AdmissionTest.startOfFourOfFive...`, `RecoveryTest.recoveryFollowsAnEarlierOneWhoseClockWasAhead`.

**Cost.** After such a recovery, the operator empties the other directories, and all coordinators must be up. With one of five coordinators missing, a start of the other four needs the workers.
