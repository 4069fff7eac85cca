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
