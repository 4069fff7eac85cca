# A coordinator refused a statement just after its stall had ended

Found by CI: `DiskStallTest.stalledLeaderIsReplacedAndRejoins` failed once.

**Symptom.** The disk had returned and `/health` was `ok`. The next query failed with `disk stalled`.

**Cause.** `DiskMonitor` has a delay for each check, and they start up to a second apart. The probe's reached 5 s first, and was reset as soon as its fsync returned.
That of the log was then just below 5 s. It is polled, and reached 5 s before its next poll. The coordinator's log shows 9 ms between the two stalls.

**Fix.** A stall lasts until every delay is below 2 s, which is also what peers count as healthy.

**Test.** `DiskMonitorTest`.

**Cost.** A coordinator may rejoin one poll, or 250 ms, later.
