# A failed directory listing hid the snapshot

Case: `contracts_open_error_skips_snapshot.py`. Found by a model that tested the contracts with libraries and the operating
system.

**How it showed.** The coordinator spun on a purged entry until it was restarted.

**Cause.** Ratis returns "no snapshot" for an `IOException`.

**Fix.** `RaftStateMachine` lists the directory itself, and fails the start.

**Test.** `StoredLogTest.failureToListOrOpenAFileIsNotTakenForItsAbsence`.

**Cost.** None.
