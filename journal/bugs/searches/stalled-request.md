# Waits for workers ignored their timeouts

Cases: `caches_stalled_disk_no_timeout`, `review_diagnostic_waits_for_workers`. Found by models testing the caches of fits and reviewing the design.

**How it showed.** A search whose only worker had a stalled disk stayed in `redistributing` long past `--fit-wait-timeout`. Without workers,
a forecast or diagnostic blocked silently for 600 s instead of the documented 30 s.

**Cause.** Only a failed attempt started the timeout, and an attempt that never ends does not fail. An analysis was given the fits' timeout.

**Fix.** `JobRun` has a timer that counts from the last activity. A finished task is activity, and so is a change of the processor time
that the worker reports for the search's queue, or for the work ahead of it. A plain timer was not used, since it would fail a long
request that is still computing. Activity does not end an outage, or attempts that compute and then fail would repeat for ever. An
analysis waits at most 30 s.

**Tests.** `StallTest`, `AnalysisTimeoutTest`, `FairExecutorTest.processorTimeOfABlockedKeyStaysTheSame`.

**Cost.** One small call every 5 s for each attempt that runs that long. A forecast now fails in an outage of over 30 s that it used to outlast.

A request that blocks outside the worker's executor while other searches compute there is still ended only by its deadline of 30 minutes.
