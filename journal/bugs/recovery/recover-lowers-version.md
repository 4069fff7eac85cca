# A recovery lowered the cluster version

**Found by** a model that reviewed the cluster version.

**How it showed.** A recovery from a log before a raise returned to the earlier version, which admits a release that cannot read the files written since.

**Fix.** Workers save the highest version that they have seen in `catalog-summary`. `recover` takes the highest of theirs and of the survivor's `disk-history`, and repeats the raise with its migration.
A release that lacks that version refuses to recover.

**Tests.** `RollingUpgradeTest.recoveryFromACatalogBeforeTheRaiseKeepsTheVersion`, `ClusterVersionTest.recoveryRepeatsALostRaiseWithItsMigration`.

**Cost.** None.

**What remains.** If no worker answers and the survivor never heard of the raise, nothing that `recover` can read shows it. The same holds for a wrong `--last-index`, and for `--accept-worker-loss` with workers that
return: both options exist for the states in which the evidence is missing, and the command refuses those states without them.
