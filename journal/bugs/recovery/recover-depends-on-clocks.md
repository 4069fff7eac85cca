# Unsynchronized clocks could misorder a recovery

No case script. Found by models that read the code of [the start order](recover-start-order.md).

**Symptom.** If the recovered machine's clock was ahead, a recovery that had reached no worker overwrote commits that followed it. If it was behind, a
valid recovery was refused. And of two recoveries, the earlier one won if its machine's clock was ahead.

**Cause.** Times of different machines were compared, directly or as the term that a recovery takes from its clock.

**Fix.** Coordinators exchange ages: how long ago the recovery was made, and how long ago each applied its last record (`disk-history` format 4). A
recovery's term also exceeds that of any recovery that a worker has saved.

**What remains.** No message orders a recovery that reaches no worker, so something must measure time. A clock that is set between the event and the
next start still distorts its age. Entries of a coordinator's last second are judged by the clock that wrote them. Two such recoveries are still ordered by
their clocks, unless the directory of the first is emptied. Refusing every later disk would need no clock, but would refuse the recovery from an older one.

**Tests.** `UnwitnessedRecoveryTest`, `RecoveryTest.recoveryFollowsAnEarlierOneWhoseClockWasAhead`.

**Cost.** None.
