# `recover` from a coordinator whose disk had been full dropped acknowledged rows

Case `full_survivor_recovery_drops_commits.py`, found by a model that tested the catalog's corrections. A regression of 6ffd8ca9.

**Symptom.** The survivor's log had 24 acknowledged INSERTs. A recovery while the workers were stopped kept 9.

**Cause.** Only `disk-history` said which entries were committed, and on a full disk it stood still while the preallocated log grew.
The recovery [ended before the first compaction](recover-without-workers.md) after it.

**Failed attempt.** [Withdrawing the full coordinator](../catalog/full-leader-blocks-peer.md) does not help while the majority needs it.

**Fix.** The leader writes its commit index into each record, so a log proves all but its last entries. The field does not affect the state, and the
catalog's format stays the same. If those last entries change rows, the recovery [needs the workers](recover-keeps-aborted-insert.md).

**Sibling.** With a damaged `disk-history`, every entry counted as committed, and an aborted TRUNCATE removed a table's rows (`recover_without_disk_history.py`,
by a model that tested this fix). The same held if the file had the position of another coordinator's recovery. A saved position now proves only entries of its
own term. In a log of an earlier release, a commit record proves the start of its transaction.

**Tests.** `CoordinatorProgressTest.logProvesCommitsThatTheDiskHistoryLacks` and `commitRecordProvesTheStartOfItsTransaction`.

**Cost.** Up to 11 bytes per record.
