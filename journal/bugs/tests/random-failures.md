# Tests that could fail at random, or pass without testing

A model that reviewed 0.6.0 found these by reading. None was seen to fail. The repetitions ran on 32 cores at a load of 100 to 180.

| Cause | Fix | Check |
|---|---|---|
| Four benchmark scripts and `create-fixture` signaled pids of processes that might have exited | They signal only running jobs of their shell, or a process whose arguments name their cluster's directory | shellcheck, and 20 runs of `signals.bash` on stopped and killed jobs. The scripts themselves were not run |
| A job read the minimum hedge delay at its start, so it could keep 120 s after a test had paused a worker | `JobRun` reads the property at each check | `SchedulerTest.runningJobIsHedgedOnceTheMinimumDelayIsCleared`, 20 times |
| `InProcessCluster` did not hedge, so no test met a hedge's surplus replicas | It hedges, except in four classes that assert exact placement | The 159 executions of the 19 classes with several workers or with maintenance passed once with a hundredth of the hedge delays, those four included |
| `InProcessCluster.startWorker` returned before the coordinator's channel had reconnected | It waits for a response, unless the worker is paused | Two tests of `RepairTest`, 20 times each |
| `BlockSenderTest` gave healthy writes 4 s | The test controls the sender's clock. The queue lasts 10 timeouts instead of 1.25 | 20 times |
| `BlockReceiverTest` gave the healthy writer a lease of 1 s | Only the paused sender's lease is short | 20 times |
| `ManySeriesFaultTest` and `LikelihoodSearchTest` passed if the call ended before the kill | They repeat the call until a kill hits it, and check the models each time | 20 times |
| The driver in `DriverFaultTest` could be the leader | The search is repeated until a follower drives it, and the models are checked each time | 20 executions, each with a follower at the first attempt |
| `CatchUpTest` and `DiskStallTest` assert an unchanged term, so a scheduling delay of 0.3 s could fail them. `CatchUpTest` also took a delayed poll for a large request | In those two tests, the election timeout and the fault last three times as long. A delay of over 0.9 s can still cause an election. The poll allows for what the link carried during its delay | Five runs of the earlier `CatchUpTest` at a load of 70 had no failure, so the cause is inferred |
| `black_box_check` accepted any `23505` of an upsert transaction or of `load --replace` | Every `23505` needs an explanation. Four new corruptions are false ones | One run, below |
| `black_box_check` upgraded from cluster version 1, which no longer exists | It upgrades from fd542058, and uses all features while the releases are mixed | The same run |

The black-box run (seed 1, to 0f198f0d) was shortened to 20,000 long rows, the upgrade, one kill of workers and the final crash. It passed, with 35 errors `23505` and all 19 corruptions detected.

The product's cost is one lookup of a system property in each check for stragglers, which was not timed.

## Review of the longer election timeouts

A model that did not write those changes planted a fault for each test, and ran it once.

| Test | Planted fault | Result |
|---|---|---|
| `CatchUpTest`, a link that slows down | A part's acknowledgement is no sign of life | Fails with a later term |
| `CatchUpTest`, the size of requests | An append has all entries | Fails with 19 records in one poll, where 3 are allowed |
| `DiskStallTest`, a stalled follower | The leader yields to a stalled peer | Fails with a later term |
| The same | No pre-vote | Passes, as does the test of 0.6.0 |

The faults scale with the timeouts, but the heartbeat interval that sizes a burst does not. So the two tests with longer timeouts miss a fixed pause of the leader between 1 and 1.8 s, which the earlier ones noticed.

## Later

| Cause | Fix | Check |
|---|---|---|
| `DriverFaults` could choose a follower that drove nothing | It chooses among the leader and the coordinators that have started a search in that round. It still continues after 5 s without a held call, since a leader that is the only driver commits without one | One run of `DriverFaultRunTest` |
| `MixedReleasesTest` accepted a fit that failed in its repetition too, which hid any failure that does not depend on the upgrade | With an explicit gap policy, a fit of any version may fail only where the sequential fit does | `HistoryCheckerTest.detectsFitThatFailsWhereSequentialFitSucceeds`, and one run of `MixedReleasesTest` |

`BlockReplicationTest.stalledDiskAcceptsALimitedNumberOfAbandonedCalls` failed once in a full run under load: JUnit could not delete its directory, most likely because an abandoned write was still queued.
The test now renames that directory at its end, so a late write finds none. Tests also repeat a request for metrics until it is answered (`ProcessNode.waitForMetric`).
