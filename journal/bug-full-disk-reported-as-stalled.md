# A follower's full disk was reported as stalled

No case script. Found by a model that read the catalog's code.

**Symptom.** `/health` and statements said `disk stalled`, which sends the operator after the wrong fault.

**Cause.** After a failed write the log makes no progress, which is all that the stall check sees.

**Fix.** A failed write of the log is reported at once, with the file system's message, and replaces the report of a stall.

**Sibling.** The log is preallocated, so a full disk may at first refuse only `disk-history`. Such a coordinator reported `ok`, kept leading, and sent
nothing to a peer that returned (`full_leader_blocks_returning_coordinator.py`). Its saved commit also fell behind, so a recovery without workers gave up
more than a second (`full_survivor_recovery_drops_commits.py`). A model that tested the corrections found both. A failed save is now reported too, and after
5 s the coordinator withdraws like a stalled one, if the others are a healthy majority (`RaftCatalogTest.leaderThatCannotSaveItsDiskHistoryIsReplacedAndRejoins`).

**Test.** `DiskStallTest.fullDiskIsNotReportedAsStalled`.

**Cost.** None.
