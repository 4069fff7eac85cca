# A recovery lowered the cluster version

**Found by** a model that reviewed the cluster version.

**How it showed.** A recovery from a log before a raise returned to the earlier version, which admits a release that cannot read the files written since.

**Fix.** Workers save the highest version that they have seen in `catalog-summary`. `recover` takes the highest of theirs and of the survivor's `disk-history`, and repeats the raise with its migration.
A release that lacks that version refuses to recover.

**Tests.** `RollingUpgradeTest.recoveryFromACatalogBeforeTheRaiseKeepsTheVersion`, `ClusterVersionTest.recoveryRepeatsALostRaiseWithItsMigration`.

**Without workers.** If too few workers answer and the survivor never heard of the raise, nothing that `recover` can read shows it. So it refuses a catalog below the release's latest version in that state,
unless `--accept-worker-loss` says that the disks with the later formats are gone (`UncommittedTailTest.onlyAQuorumOfWorkersRulesOutARaiseOfTheClusterVersion`).

**Cost.** A recovery at cluster version 2 needs N - W + 1 workers, or that option.

**What remains.** A wrong `--last-index` inside the listed range, and `--accept-worker-loss` for workers that return, cannot be detected: both options exist for the states in which the evidence is missing,
and the command refuses those states without them. `UncommittedTailTest` has an expected failure for each.
