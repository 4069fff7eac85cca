# The plan cache kept dropped tables

Case: `stress_plan_cache_keeps_dropped_tables`. Found by a model testing the system under load.

**How it showed.** The leader's heap grew by 7 MiB for each dropped table that had 80,000 tombstones, until it ran out.

**Cause.** An entry of `PlanCache` referenced the whole snapshot, was weighed as 16 KiB, and was never removed.

**Fix.** An entry keeps the snapshot without blocks and tombstones, and is weighed with its change log, columns and grants. It is removed
with its table's chunks or at the next new plan, and work that waits for memory evicts the plans.

**Test.** `PlanCacheTest`.

**Cost.** After an eviction, the keys of unclustered blocks are counted again.
