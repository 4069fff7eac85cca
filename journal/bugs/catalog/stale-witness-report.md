# A survey counted workers that had reported before the commit

Case `stale_witness_report_admits_old_disk.py`, found by a model that tested the catalog.

**Symptom.** A coordinator started on an old disk beside a peer that had been paused. The other coordinator and both witnesses of an acknowledged
commit were down. The two elected a leader, and the commit was lost.

**Cause.** The peer with the latest log [surveys the workers](old-disk-within-witness-lag.md). It counted a worker without an answer if that worker had
ever reported to its process, which admits workers at new addresses. A peer that was only paused had such reports from before the commit.

**First fix.** Only reports to the restarted coordinator counted. [Those can be outdated too](delayed-registration.md), so now no report counts.
The time at which a report reached the peer would not do: a paused process reads old heartbeats from its sockets.

**Sibling.** A peer passes on the reports that it has, and an earlier one replaced a later one of the same witness. `WitnessReports` now keeps the later.

**Tests.** `WitnessedCommitTest.surveyCountsNoWorkerThatHasOnlyReported` and `delayedReportDoesNotReplaceALaterOneOfTheSameWitness`.
