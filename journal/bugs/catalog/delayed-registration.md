# A survey counted a registration that was created before the commit

Case `delayed_registration_admits_old_disk.py`. A model that read [an earlier fix](stale-witness-report.md) suspected it, and another reproduced it.

**Symptom.** A restarted worker called a paused coordinator first, and meanwhile witnessed a commit. Its hedged call reached a coordinator that had
since started on an old disk, and the worker stopped. That coordinator and the resumed one elected a leader without the commit.

**Cause.** A worker's report counted as an answer to the survey, and all hedged calls carry the position from before the first one.

**Fix.** Only an answer to the survey's own call counts. A report merely gives a further address at which the survey asks that worker.
The request for a peer's survey now carries those addresses, so the protocol is at version 3.

**Rejected on paper.** Reading the position for each call. A pause or a slow connection can still delay the call past a commit.

**Regression that this also ends.** Since the earlier fix, a lagging coordinator served after 31 s instead of 10 if all workers had new addresses
(`moved_workers_delay_admission.py`, found by a model that tested that fix). Their registrations waited at the other coordinator for a leader, until
`WorkerMembership.JOIN_TIMEOUT`. An address is safe to use whoever received it, so a peer's survey uses both coordinators' addresses.
A coordinator whose own survey is incomplete also asks a peer with the same log. The case takes 10 s again.

**Tests.** `WitnessedCommitTest.surveyCountsNoWorkerThatHasOnlyReported`, `peerSurveyAsksAWorkerAtTheAddressThatItHasReported` and
`workerAtANewAddressAdmitsARestartedMajority`. Two earlier tests expected that a report from an unreachable address admits a coordinator, which was this bug.

**Cost.** A worker that can call a coordinator, but cannot be called, no longer counts.
