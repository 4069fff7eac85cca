# `recover` applied entries that the cluster had discarded

Case `operator_recover_uncommitted_compaction.py`, found by a model that tested the operator's tools.

**Symptom.** Only a stopped leader's log had a compaction's commit record. The others aborted that compaction and deleted its output.
A later `recover` from the old leader lost all 400,000 rows, and garbage collection then deleted their retained source blocks.
An aborted DELETE and INSERT in the same position lost 500 rows.

**Cause.** `recover` replayed the whole log, committed or not.

**Fix.** `UncommittedTail` examines the entries after the last commit that `disk-history` has saved. If no worker has seen a later term,
no leader can have discarded them, and all are kept. Otherwise the recovery ends before an entry that replaces stored rows by missing
blocks. It also leaves out final entries that nothing proves: insertions of missing blocks, and deletions whose blocks still exist.

The first attempt took the state with the fewest missing blocks. `RecoveryTest` showed that this is wrong for an old backup: a committed
block that was later compacted is missing too, and the stored insertions after it were lost.

Two other designs were rejected without being built. Stopping at the saved commit would lose a follower's last second of acknowledged
loads. Retaining aborted blocks would keep the tables readable, but would apply a DROP that never happened, and then delete its blocks.

Missing blocks alone cannot tell an aborted replacement from one that was committed and later compacted, so a recovery from an old backup
dropped up to a second of acknowledged commits. A model found this by reading. Workers now save where each incarnation ended, which
decides the question, and the rules above remain for workers that lack it.

**Test.** `UncommittedTailTest`.

**Cost.** If the cluster went on without the survivor and no worker has the lineage, a deletion of the survivor's last second may have to be repeated. It is after the
time on the report's `Kept` line.
