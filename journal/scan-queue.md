# The driver at 50,000 chunks, and the queue of scans

## Problem

A series of 3e10 rows has 50,000 chunks on 1,000 workers, so the driver's work for each chunk and worker is ten times that of the reference cluster.
And 400 searches a minute had a p95 of 11.9 s there, while the median worker was a third idle ([analysts](analysts-under-load.md)).

The question for a cluster was whether that burst waits for the driver, for the queue or for the workers. It had 24 workers, with as many rows each as on the reference cluster.

## The driver

I profiled a build whose default chunk size was 4,096, on 1.2e8 rows in 50,211 chunks, with orders whose roots decay quickly. Chunks of 37,000 rows had failed as a model: the longest summary took minutes on them.
The machine was shared and overloaded, so these are milliseconds of processor time from the samples of four to eight searches. None of the changes in this table alters a bit.

| For each search | Before | After | Change |
|---|---|---|---|
| Opening the series | 115 | 38 | Searches of the same chunks share their descriptions, plan and sequence (`SeriesAssembler`). The key is the list of chunks, so no rule about versions is needed |
| The sequence again, for the end states | 37 | 0 | The same |
| Assigning the chunks, before the first request | 167 | About 50, or none | A short path for a chunk on its primary worker. An assignment is repeated for 3 s (`RecentAssignments`) |
| Maintenance, mostly under the registry's lock, for each second | 160 | 10 to 23 | No scan for outdated chunks while no table changes. The balancer's interval grows with the chunk count |
| Predicting the states of one order, alone on 50,292 chunks | 90 | 57 | Vectors across the state, straight from the chunks' moments |
| The same, the first after a write | 300 | 57 | No transposed copy of 93 MB for each snapshot |

**A wrong guess.** I first replaced streams with loops and cached each chunk's digest. Opening a series took as long as before. Each loop over the chunks costs 20 to 30 ms whatever it does,
apparently in cache misses, since their records take some 75 MB. Only not visiting them helped, and the digests' cache was removed. A scalar prediction over four chunks at a time gained nothing either.

In three alternating runs on a 32-core machine, 20 searches took 0.90, 0.93 and 1.13 s at the median, with the driver on four cores. The earlier code took 1.12 s in one run, with the same sum of log-likelihoods.
Its other two runs hit a timeout while the host withheld the processors, which also slowed the run of 1.13 s. The driver used *more* processor time in these runs, 0.9 to 1.1 s a search against 0.7 s.
I suspect the compiler, which had a quarter of the samples in a later profile of 0.5 s a search, but did not confirm it.

These were found by reading, in traces or in a simulation of 999 workers, and have no timing of their own:

| Cost on 1,000 workers | Change |
|---|---|
| Above 2 MiB of states, chunks form groups. At 50,000 chunks that took in every order with over five state elements. Those lost the [prediction](one-pass.md) of their states, and their pass its preemption | A state of up to 128 bytes is never grouped. This changes last bits, so it begins with cluster version 2 |
| Each preemption and each history from a peer built the set of all workers, and each reply searched all attempts | `WorkerSet` reads a worker at its first use, and `WorkSharing` has an index by holder. The simulated pass has 375 preemptions |
| The balancer listed all workers for each worker, and each build request visited every block | The lists are computed on demand, and a request skips the replica groups whose keys it does not overlap |
| Each worker's history of some 23 KB passed through the driver in every pass | On 1,024 chunks or more, a worker with one or two runs reads it from its peer and caches it |
| The planner summed all intervals at each level of its tree, for 40 ms after a write | Prefix sums |

## The burst

Before, up to eight searches of a table ran, each with its own passes, and the others waited without sharing anything.

| Change | Reason |
|---|---|
| A table runs two scans at once. Those that wait merge, up to 32 evaluations (`ScanQueue`) | One read of the rows and one fan-out serve up to three searches, and the oldest ends first |
| 16 searches of a long table are admitted | Only admitted searches share equal evaluations |
| These passes share one queue on a worker | Two merged passes can hold both threads of a one-core worker for an estimated 20 ms a chunk, while short tasks wait |

The queue alone was tried on 24 Zen 4 workers, with 200 searches in 30 s. Each column is one run, in this order, so the second had more compiled code.

| | With the queue | Without |
|---|---|---|
| Passes over the largest series / their evaluations, of about 900 requested | 44 / 597 | 95 / 581 |
| The median pass, s | 1.2 | 2.7 |
| The workers' idle time, % | 6 to 21 | 9 to 29 |
| p95 of all searches / of the shortest, s | 7.7 / 0.90 | 8.2 / 0.51 |

So it halved the passes, but searches still waited for admission, and short ones got slower. That led to the other two changes, which were timed only together with the rest.
That test had 18 workers pinned to one virtual core each of one machine, with 1.8e7 rows each: `bench analysts --scale 0.11 --runs 2 --searches 110 --window 16`. The two versions alternated three times, and no request or check failed.

| p95, s | Before | After |
|---|---|---|
| The first window, while the code is compiled | 16.1, 9.0, 6.2 | 7.9, 6.6, 3.4 |
| The second window | 3.8, 2.5, 2.3 | 1.5, 1.6, 1.6 |
| Of those, the largest series | 4.3, 2.6, 2.6 | 1.7, 1.8, 1.7 |
| Series of 1e6 to 3e7 rows, before scaling | 1.4, 1.3, 0.81 | 0.45, 0.57, 0.38 |
| Shorter series | 0.36, 0.40, 0.38 | 0.44, 0.35, 0.38 |

The first figure of each "before" cell followed the loads, and the other runs a restart, so it overstates the gain.

The tests' series are too short for the queue and the repeated assignments. So `arimadb check --seed 8 --duration 150 --workers 4 --faults crash,driver,clustering,delete` ran once on a build without those thresholds
and that of the shared descriptions. It compared 1,566 models, with no violation.

## Not built

| Idea | Why not |
|---|---|
| Sharing the explorations of concurrent searches | They take 0.1 s of the driver's processor time a search, and it used 1.2 of its 4 cores. Under steady load they would be a cache of nearly finished models |
| Sharing evaluations between snapshots | A write changes the last bits of every start |
| Predicting states on the workers | It would remove the largest remaining cost for each chunk. A slow root needs the moments of many earlier chunks, which are on other workers |

## What limits each goal

| Goal | Limit, and its measurement |
|---|---|
| 400 searches a minute, p95 3 s | The workers' processors. In the run with the queue they were 79 to 94% busy or stolen. Of two workers' samples, 51% were generated loops, 9% reading and differencing, 9% compensated passes of other series and 5% the compiler. On Zen 4, 2.6 searches a second of 0.4 s each need all of a worker's time before any other table. Sharing saves a third, and only while searches overlap. A write every 3 s leaves eight searches a snapshot, which bounds it at 43% |
| Short series then, p95 0.3 s | 0.35 to 0.44 s, with a median of 0.16 s. The longer ones take about eight round trips, and each shares a core with a scan. Not profiled further |
| Orders with many passes | In that run, orders such as `(0,0,1)` with the Hessian and the compensated `(4..5,0,3)` took 49 passes of 0.2 s on the series of one driver, and single searches up to 7.7 s. Their pass count is the estimator's, and is unchanged |
| Warm, 0.3 s on 100 workers | Unchanged from [the warm search](warm-search.md#what-limits-each-goal): the mean Zen 5 worker computes for 0.24 s, and the pass ends after 0.44 s. The changes above concern only the 40 ms of opening and placing at 5,000 chunks |
| Warm, 0.5 s on 1,000 workers | The same pass, after the driver's starts. At 50,000 chunks each order with a slow root adds 57 ms of prediction on one thread, and one whose root outlasts a chunk two scans of 80 ms in double-double arithmetic. After a write, the series is assembled again, for about 0.1 s |
