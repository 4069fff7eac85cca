# `recover` without workers applied an uncommitted compaction

Case `recover_without_workers_applies_tail.py`, found by a model that tested the operator's tools.

**Symptom.** Only a stopped leader's log had a compaction's commit record, and the others had deleted its output. A recovery from that leader, while
the workers were stopped, lost all 400,000 rows.

**Cause.** [`UncommittedTail`](recover-uncommitted-tail.md) took a survey without answers for proof that no later leader had existed.

**Fix.** That proof needs answers from all but W - 1 workers. Otherwise the recovery ends before the first entry that removes rows and is not known to
be committed.

That alone would have lost rows in the opposite case. A coordinator reports a commit up to a second before it saves it, so the leader could release the
sources of a compaction that the recovery then leaves out. Coordinators now also report the commit index that they have saved (`disk-history`
format 4), and only that one ends the retention.

**Tests.** `UncommittedTailTest.keepsNoUnprovenRemovalUnlessEnoughWorkersRuleOutALaterLeader`, `CoordinatorProgressTest.savedCommitIndexIsOneThatARecoveryKeeps`.

**Cost.** Ending early [gave up acknowledged rows](recover-from-full-survivor.md), so this rule now applies only to workers whose disks are lost.
