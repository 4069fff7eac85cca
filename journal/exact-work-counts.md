# Exact counts of work in process tests

`ClusteredSearchTest` requires that a table is sorted once, that each chunk is built once, and that a search of a clustered table moves
no byte. On a loaded machine a healthy worker can pass a hedge delay of 60 ms to 2 s. It is then penalized, its work is repeated
elsewhere, and its share may be rebalanced later. Each of those is correct, and each changes the counts.

| Option | Outcome |
|---|---|
| Allow a margin | Rejected. A second sort of a few ranges is what the test is there to find. |
| Skip the counts if a hedge occurred | Rejected. The test would check nothing on the machines that run it most. |
| A minimum hedge delay, `-Darimadb.minHedgeDelaySeconds` | Chosen. One line in `JobRun` covers every hedge, and the counts stay exact. |

The property is 0 by default. It also delays the reaction to a worker that is down, so it suits only tests without faults during a job.

With it, the test no longer shows that the default delays spare healthy workers. `ColdSearchScenarioTest.defaultHedgeDelaysRepeatNoWorkOfHealthyWorkers`
requires the same exact counts with those delays, in virtual time.

## Placement in the in-process tests

`SeriesClusteringTest` failed once in a full run, with replicas on spares. My guess was a slow fsync, since a replica that ends 0.5 s after another is replaced.
Delaying random fsyncs by 0.6 to 1.5 s did not reproduce it. Repeating the test in one JVM did, in 31 of 60 runs: once compiled, it ends within a heartbeat interval
of the cluster's start, while the earlier workers still lack the addresses of the later ones, and so cannot copy their blocks.

`InProcessCluster` now waits until every worker has every address. Four classes that assert exact placement set the minimum hedge delay, and the others hedge as a real cluster does. No assertion changed.
A real cluster has the same second after a worker joins, and repair moves those replicas. Pushing each address at once would cost half a million messages when 1,000 workers start.
