# The cluster version

## Problem

Release 0.5.2 could be upgraded only by stopping every process. Reading the code showed two causes. `RpcProtocol` required equal versions. And each record
carried the format of its binary, so the first record of an upgraded coordinator stopped every other replica. Four planned features each change a format.

## Decision

One integer in the catalog gates everything that a node writes for another: records, snapshots, messages and files. The catalog format is that number plus 7,
and the RPC header is the sender's range.

| Option | Why not |
|---|---|
| A version for each format, or a set of feature flags | Each combination is a state to test, and the operator must know which belong together |
| Raise the version as soon as all nodes support it | The last restart would end the chance to go back, which is when a fault of the new release shows |
| Check the ranges of the live heartbeats | A worker that is down is not asked, and the check is not atomic with the raise |
| Stamp the raise with the new format | A refused raise would stop the coordinator because of which it was refused |

These were compared on paper. No choice here affects speed.

The ranges are catalog state. A coordinator reports in the record that starts its session, and a worker when it joins with another range than the stored one. The state machine
never refuses a report. The node compares its range with the version once its report is applied, so in a race either the raise or the node is refused.
A heartbeat repeats the range, so a worker reports again if a recovery has lost the record.

A coordinator that was down during the raise and returns with the earlier release must not receive records that it cannot apply. `disk-history` therefore carries
the highest version that any coordinator has applied, and peers exchange it before any Raft message. That is only a lower bound, so a release that is too new is
refused later, after its first linearizable read.

A catalog without a version gets the latest version of the release that first opens it. That upgrade needs a full stop and cannot be undone, so staying at version 1 would
protect nothing and would refuse new statements. The format of the first `StartSession` record with a range decides, so a log in which a release of version 1 wrote that record replays to version 1.

## Adding a version

Add a constant to `ClusterVersion`, and extend `VersionRange.SUPPORTED`. Write the new format only where `isAtLeast` holds: a coordinator asks `CatalogState`, the
state machine the record's format, and a worker its `WorkerMembership`. Refuse a statement that needs it with `checkAtLeast`. Read the new format unconditionally, since nodes
learn of a raise at different times. A change of numerical results on workers needs a version too, or a fit's bits would depend on which worker ran a chunk.

## Tests and limits

`ClusterVersionTest` covers the state machine. `RollingUpgradeTest` restarts real processes with injected ranges, back and forth. `MixedReleasesTest` builds the previous
release from the git history, and upgrades it zone by zone under the checked workload. Each mixture must give that release's bits for every kind of fit; add a new kind to its `mixed_queries.sql`, and move its commit
forward with each new version. A recovery from a log before the raise [repeats it](bugs/recovery/recover-lowers-version.md).

## The estimator version

A search copies an `EstimatorVersion` from the cluster version when it is submitted, and keeps it in its stored definition, so a replay after a raise gives the same bits.
`arima_fit_each` does so when it starts. The estimator reads it from `FitOptions`. Only a driver has those options: a chunk task whose arithmetic changes needs a
field of its own, which is then part of its cache key too. `arimadb fit --sequential` asks the cluster for its version: with the latest one, about one fit in 300 ended at another minimum than a cluster of version 1.
