# A follower's full disk was reported as stalled

No case script. Found by a model that read the catalog's code.

**Symptom.** `/health` and statements said `disk stalled`, which sends the operator after the wrong fault.

**Cause.** After a failed write the log makes no progress, which is all that the stall check sees.

**Fix.** A failed write of the log is reported at once, with the file system's message, and replaces the report of a stall.

**Test.** `DiskStallTest.fullDiskIsNotReportedAsStalled`.

**Cost.** None.
